package regioncheck;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Weighs a verdict that is true, fresh and wanted, together with the subject's device. */
final class Weighing {
  private static final long MAX_DEVICE_AGE_SECONDS = 120;

  private Weighing() {}

  static Location weigh(Claims claims, Want want, double nearKm, Device given) {
    Device device = given == null ? askedDevice(claims) : given;
    List<String> doubts = doubtsOf(claims, want, nearKm, device);
    String first = doubts.isEmpty() ? null : doubts.get(0);
    if (!"CONFIRMED".equals(claims.outcome())) {
      return new Location(first == null ? Decision.NEAR : Decision.NEITHER, first, doubts, claims);
    }
    if (first != null && List.of("other_address", "unmeasured", "in_zone").contains(first)) {
      return new Location(Decision.NEITHER, first, doubts, claims);
    }
    String against = want.doubtAgainstConfirmed(claims, device);
    if (against != null) {
      return new Location(Decision.NEITHER, against, doubts, claims);
    }
    if (!doubts.contains("zones_unproven")) {
      return new Location(Decision.CONFIRMED, first, doubts, claims);
    }
    // An earlier rule signed the first doubt, though that may be one which stops no CONFIRMED.
    return new Location(Decision.NEITHER, claims.rule() >= 7 ? "zones_unproven" : first, doubts, claims);
  }

  /** It leaves out a doubt that is only the result of another: a verdict that has no place for the key contradicts no device. */
  private static List<String> doubtsOf(Claims claims, Want want, double nearKm, Device device) {
    double boundKm = "CONFIRMED".equals(claims.outcome()) ? 0 : want.boundKm(claims);
    boolean inZone = claims.zones() != null && "inside".equals(claims.zones().status());
    Map<String, Boolean> holds = measured(claims, want.atAddress(claims), boundKm, nearKm);
    holds.put("in_zone", inZone);
    holds.putAll(stated(claims));
    holds.put("no_device", device == null);
    if (device != null && device.kmInside() <= 0) {
      holds.put("device_outside", true);
    } else if (device != null) {
      holds.put("device_vague", device.kmInside() < device.accuracyKm());
      holds.put("device_contradicted", (claims.within() != null || Double.isFinite(boundKm)) && contradiction(claims, device) != null);
    }
    holds.put("zones_unproven", !inZone && !want.clearOfZones(claims));
    return holds.keySet().stream().filter(holds::get).toList();
  }

  private static Map<String, Boolean> measured(Claims claims, boolean atAddress, double boundKm, double nearKm) {
    boolean mismatch = "address_mismatch".equals(claims.reason());
    boolean seen = !claims.addresses().isEmpty();
    Map<String, Boolean> holds = new LinkedHashMap<>();
    holds.put("other_address", mismatch || !atAddress && seen);
    holds.put("unmeasured", !mismatch && (Double.isInfinite(boundKm) || !atAddress && !seen));
    holds.put("too_far", Double.isFinite(boundKm) && boundKm > nearKm);
    holds.put("tcp_gap", hasTcpGap(claims) && (claims.tcpGapMs() != null || Double.isFinite(boundKm)));
    return holds;
  }

  /** Says whether the ask had a limit on the gap that is not shown to be met. A key that is proven inside has no need to. */
  static boolean hasTcpGap(Claims claims) {
    boolean limited = claims.maxTcpGapMs() != 0 && !"CONFIRMED".equals(claims.outcome());
    return limited && (claims.tcpGapMs() == null || claims.tcpGapMs() > claims.maxTcpGapMs());
  }

  private static Map<String, Boolean> stated(Claims claims) {
    Claims.StatedDevice asked = claims.device();
    Map<String, Boolean> holds = new LinkedHashMap<>();
    holds.put("impossible_travel", claims.travel() != null && claims.travel().impossible());
    holds.put("device_flagged", asked != null && !asked.flags().isEmpty());
    holds.put("device_stale", asked != null && Math.abs(asked.ageSeconds()) > MAX_DEVICE_AGE_SECONDS);
    return holds;
  }

  /** A doubt from the ask stands even if the gate is given another device. */
  static String statedDoubt(Claims claims, List<String> except) {
    Map<String, Boolean> holds = stated(claims);
    return holds.keySet().stream().filter(doubt -> holds.get(doubt) && !except.contains(doubt)).findFirst().orElse(null);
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

  /** It holds for any device once the discs have excluded the ask's: a gate has no discs to test another against. */
  private static String contradiction(Claims claims, Device device) {
    Claims.Circle within = claims.within();
    boolean overlaps = within != null && device.position().kmTo(within.centre()) <= within.radiusKm() + device.accuracyKm();
    boolean excluded = claims.device() != null && claims.device().excluded();
    return overlaps && !excluded && !"REJECTED".equals(claims.outcome()) ? null : "device_contradicted";
  }
}
