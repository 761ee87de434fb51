package regioncheck;

/** Estimates a coordinator's standing queue, by the same rules as the Go client, whose backlog.go has the reasons. */
final class Backlog {
  /** A span lasts at least this long, and has at least so many asks. */
  private static final int SPAN_MS = 50;
  private static final int SPAN_ASKS = 8;
  private static final int HALF_LIFE_MS = 1000;

  /** The least that any ask of a span has waited beyond the round trip. It falls gradually. */
  double waitMs;
  private double began;
  private int asks;
  private double leastMs;

  void note(double waitedMs, double now) {
    if (asks++ == 0) {
      began = now;
      leastMs = waitedMs;
    }
    leastMs = Math.min(leastMs, waitedMs);
    if (now - began >= SPAN_MS && asks >= SPAN_ASKS) {
      waitMs = Math.max(leastMs, waitMs * Math.pow(2, (began - now) / HALF_LIFE_MS));
      asks = 0;
    }
  }
}
