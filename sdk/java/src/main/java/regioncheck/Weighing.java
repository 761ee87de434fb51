package regioncheck;

import java.util.List;
import java.util.Objects;

/** Weighs a verdict that is true, fresh and wanted, together with the subject's device. */
final class Weighing {
  private static final long MAX_DEVICE_AGE_SECONDS = 120;

  private Weighing() {}

  static Location weigh(Claims claims, Want want, double nearKm, Device given) {
    Device device = given == null ? askedDevice(claims) : given;
    boolean confirmed = "CONFIRMED".equals(claims.outcome());
    String decisive = decisiveDoubt(claims, want.atAddress(claims), confirmed ? 0 : want.boundKm(claims), nearKm);
    if (decisive == null && confirmed) {
      decisive = want.doubtAgainstConfirmed(claims, device);
    }
    if (decisive != null) {
      return new Location(Decision.NEITHER, decisive, claims);
    }
    String doubt = statedDoubt(claims, List.of());
    if (doubt == null) {
      doubt = deviceDoubt(claims, device);
    }
    if (!want.clearOfZones(claims)) {
      return new Location(Decision.NEITHER, Objects.requireNonNullElse(doubt, "zones_unproven"), claims);
    }
    if (confirmed) {
      return new Location(Decision.CONFIRMED, doubt, claims);
    }
    return new Location(doubt == null ? Decision.NEAR : Decision.NEITHER, doubt, claims);
  }

  /** Returns a doubt from the address, the distance or a zone, or null. */
  private static String decisiveDoubt(Claims claims, boolean atAddress, double boundKm, double nearKm) {
    if ("address_mismatch".equals(claims.reason()) || !atAddress && !claims.addresses().isEmpty()) {
      return "other_address";
    }
    if (!atAddress || Double.isInfinite(boundKm)) {
      return "unmeasured";
    }
    if (boundKm > nearKm) {
      return "too_far";
    }
    return claims.zones() != null && "inside".equals(claims.zones().status()) ? "in_zone" : null;
  }

  /** A doubt from the ask stands even if the gate is given another device. */
  static String statedDoubt(Claims claims, List<String> except) {
    if (claims.travel() != null && claims.travel().impossible() && !except.contains("impossible_travel")) {
      return "impossible_travel";
    }
    if (claims.device() == null) {
      return null;
    }
    if (!claims.device().flags().isEmpty() && !except.contains("device_flagged")) {
      return "device_flagged";
    }
    return Math.abs(claims.device().ageSeconds()) > MAX_DEVICE_AGE_SECONDS && !except.contains("device_stale") ? "device_stale" : null;
  }

  /** Returns the first doubt that stops a CONFIRMED, or null. It goes by the facts, so that no doubt hides another. */
  static String confirmedDoubt(Claims claims, Device device, List<String> except) {
    String stated = statedDoubt(claims, except);
    if (stated != null || device == null) {
      return stated;
    }
    String doubt = device.kmInside() <= 0 ? "device_outside" : contradiction(claims, device);
    return doubt == null || except.contains(doubt) ? null : doubt;
  }

  static Device askedDevice(Claims claims) {
    Claims.StatedDevice stated = claims.device();
    return stated == null ? null : new Device(stated.position(), stated.accuracyKm(), stated.kmInside());
  }

  private static String deviceDoubt(Claims claims, Device device) {
    if (device == null) {
      return "no_device";
    }
    if (device.kmInside() <= 0) {
      return "device_outside";
    }
    return device.kmInside() < device.accuracyKm() ? "device_vague" : contradiction(claims, device);
  }

  /** It holds for any device once the discs have excluded the ask's: a gate has no discs to test another against. */
  private static String contradiction(Claims claims, Device device) {
    Claims.Circle within = claims.within();
    boolean overlaps = within != null && device.position().kmTo(within.centre()) <= within.radiusKm() + device.accuracyKm();
    boolean excluded = claims.device() != null && claims.device().excluded();
    return overlaps && !excluded && !"REJECTED".equals(claims.outcome()) ? null : "device_contradicted";
  }
}
