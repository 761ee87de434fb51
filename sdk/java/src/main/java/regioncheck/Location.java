package regioncheck;

/**
 * A gate's answer for a true, fresh verdict.
 *
 * @param doubt the cause of NEITHER, and null with NEAR. With CONFIRMED it can only be about the device or travel.
 */
public record Location(Decision result, String doubt, Claims claims) {}
