package regioncheck;

/** A position in degrees. */
public record Point(double lat, double lon) {
  private static final double EARTH_RADIUS_KM = 6371.0088;

  double kmTo(Point other) {
    double h = haversine(other.lat - lat) + Math.cos(Math.toRadians(lat)) * Math.cos(Math.toRadians(other.lat)) * haversine(other.lon - lon);
    return 2 * EARTH_RADIUS_KM * Math.asin(Math.min(1, Math.sqrt(h)));
  }

  private static double haversine(double degrees) {
    return Math.pow(Math.sin(Math.toRadians(degrees) / 2), 2);
  }
}
