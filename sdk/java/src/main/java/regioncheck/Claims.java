package regioncheck;

import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** The signed contents of a verdict, which api/openapi.yaml describes. What a verdict lacks is null, or an empty list. */
public record Claims(
    String iss, String tenant, String sub, String subjectKey, String context, String challenge, long seq,
    String region, String regionHash, String data, Policy policy, int rule, double speed, int counted,
    String outcome, String reason, Circle within, Double maxKmOutside, Double minKmInside, List<String> addresses,
    StatedDevice device, Zones zones, Travel travel, Trigger trigger, String network, int maxTcpGapMs, Double tcpGapMs,
    long iat, long exp, Long lifeSeconds) {

  /** Everywhere within a radius of a centre. */
  public record Circle(Point centre, double radiusKm) {}

  /** The ask's device, which the service did not measure. It is excluded if the discs of two valid reports each miss it. */
  public record StatedDevice(Point position, double accuracyKm, double kmInside, long ageSeconds, List<String> flags, boolean excluded) {
    public StatedDevice {
      flags = Json.orEmpty(flags);
    }
  }

  /** What is known of the subject and the region's exclusion zones. */
  public record Zones(String hash, String status, String name, double kmClear) {}

  /** The least distance from the previous verdict, the most time since, and the Unix second at which that stops being impossible. */
  public record Travel(double km, long seconds, boolean impossible, Long clearsAt) {}

  public Claims {
    addresses = Json.orEmpty(addresses);
    policy = Objects.requireNonNullElse(policy, Policy.DEFAULT);
  }

  /** Returns when the verdict stops being fresh. */
  public Instant freshUntil() {
    return Instant.ofEpochSecond(lifeSeconds == null ? exp : iat + lifeSeconds);
  }
}
