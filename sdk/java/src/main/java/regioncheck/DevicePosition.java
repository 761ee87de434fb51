package regioncheck;

import java.util.List;

/**
 * What the subject's own location check says, as an ask takes it.
 *
 * @param measuredAt a time as {@code Instant.toString} writes it, or null
 * @param flags what the platform knows against the position, such as "mocked"
 */
public record DevicePosition(Point position, double accuracyKm, String measuredAt, List<String> flags) {}
