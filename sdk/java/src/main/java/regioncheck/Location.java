package regioncheck;

import java.util.List;

/**
 * A gate's answer for a true, fresh verdict.
 *
 * @param doubt the cause of NEITHER, and null with NEAR. With CONFIRMED it is no_device, device_vague or one of {@link Want#confirmedDespite}.
 * @param doubts all that hold, in their order
 */
public record Location(Decision result, String doubt, List<String> doubts, Claims claims) {}
