package regioncheck;

/** What the subject's own location check says, as a gate takes it. kmInside is zero or less outside the region. */
public record Device(Point position, double accuracyKm, double kmInside) {
  boolean valid() {
    return position != null && Math.abs(position.lat()) <= 90 && Math.abs(position.lon()) <= 180
        && accuracyKm > 0 && Double.isFinite(accuracyKm) && Double.isFinite(kmInside);
  }
}
