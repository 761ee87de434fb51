package regioncheck;

import java.util.List;
import java.util.Objects;

/** Weighs a verdict that is true, fresh and wanted, together with the subject's device. */
final class Weighing {
  private static final long MAX_DEVICE_AGE_SECONDS = 120;

  private Weighing() {}

  static Location weigh(Claims claims, Want want, double nearKm, Device device) {
    boolean confirmed = "CONFIRMED".equals(claims.outcome());
    String decisive = decisiveDoubt(claims, want.atAddress(claims), confirmed ? 0 : want.boundKm(claims), nearKm);
    if (decisive != null) {
      return new Location(Decision.NEITHER, decisive, claims);
    }
    String doubt = statedDoubt(claims, List.of());
    if (doubt == null) {
      doubt = deviceDoubt(claims, device == null ? askedDevice(claims.device()) : device);
    }
    if (!want.clearOfZones(claims)) {
      return new Location(Decision.NEITHER, Objects.requireNonNullElse(doubt, "zones_unproven"), claims);
    }
    if (confirmed) {
      return new Location(Decision.CONFIRMED, doubt, claims);
    }
    return new Location(doubt == null ? Decision.NEAR : Decision.NEITHER, doubt, claims);
  }

  /** Returns a doubt that even CONFIRMED does not outweigh, or null. */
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

  private static Device askedDevice(Claims.StatedDevice stated) {
    return stated == null ? null : new Device(stated.position(), stated.accuracyKm(), stated.kmInside());
  }

  private static String deviceDoubt(Claims claims, Device device) {
    if (device == null) {
      return "no_device";
    }
    if (device.kmInside() <= 0) {
      return "device_outside";
    }
    if (device.kmInside() < device.accuracyKm()) {
      return "device_vague";
    }
    Claims.Circle within = claims.within();
    boolean overlaps = within != null && device.position().kmTo(within.centre()) <= within.radiusKm() + device.accuracyKm();
    return overlaps && !"REJECTED".equals(claims.outcome()) ? null : "device_contradicted";
  }
}
