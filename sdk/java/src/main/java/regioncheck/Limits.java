package regioncheck;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * How near to its region a {@link Session} needs the key.
 *
 * @param networkOf says what kind of network an address is on, or null if that is not known. Each ask names it.
 * @param nearKmOn lowers nearKm for some kinds of network
 */
public record Limits(double nearKm, UnaryOperator<String> networkOf, Map<String, Double> nearKmOn) {
  private static final List<String> NETWORKS = List.of("fibre", "cable", "mobile", "satellite", "business", "hosting");

  public Limits {
    Objects.requireNonNull(networkOf);
    nearKmOn = Map.copyOf(nearKmOn);
    if (!NETWORKS.containsAll(nearKmOn.keySet()) || !nearKmOn.values().stream().allMatch(km -> km >= 0 && km <= nearKm)) {
      throw new IllegalArgumentException("nearKmOn takes " + NETWORKS + ", each with a distance of at most nearKm");
    }
  }

  /** One limit for every network. */
  public Limits(double nearKm) {
    this(nearKm, address -> null, Map.of());
  }

  double kmOn(String network) {
    return network == null ? nearKm : nearKmOn.getOrDefault(network, nearKm);
  }
}
