package regioncheck;

import java.util.Map;
import java.util.WeakHashMap;

/**
 * Decides which calls of one kind also go to a second coordinator, and which coordinators are slow at that kind. It follows the Go
 * client's hedger.go, which has the reasons. Times are in milliseconds.
 */
final class Hedger {
  /** A call is hedged after a round trip and three times what such calls usually take, within these bounds. */
  private static final int LEAST_DELAY_MS = 100;
  private static final int MOST_DELAY_MS = 300;
  /** So many calls may be hedged at once, and one more for every so many that succeed. */
  private static final int BURST = 50;
  private static final int ANSWERS_PER_HEDGE = 20;
  /** A coordinator is slow once hedges have overtaken it so many times in a row. */
  private static final int SLOW_AFTER = 3;
  /** It then gets one call as a trial, at gaps that double within these bounds. */
  private static final int LEAST_TRIAL_GAP_MS = 500;
  private static final int MOST_TRIAL_GAP_MS = 2000;
  /** This outlasts the repeat of a call that was told to retry later. */
  private static final int PAUSE_MARGIN_MS = 1000;

  /** A coordinator that has been overtaken since it last answered in good time. */
  private static final class Suspect {
    int overtaken;
    double trialAt;
    double trialGapMs;
  }

  private final Map<Coordinator, Suspect> suspects = new WeakHashMap<>();
  /** When each coordinator got the first call that was sent after its last success. */
  private final Map<Coordinator, Double> owedSince = new WeakHashMap<>();
  private double usualMs;
  private int debt;
  private double pausedUntil = Pool.NEVER;

  synchronized boolean isSlow(Coordinator c) {
    Suspect s = suspects.get(c);
    return s != null && s.overtaken >= SLOW_AFTER;
  }

  /** Says whether a coordinator is slow, and not due for a trial. */
  synchronized boolean avoids(Coordinator c, double now) {
    return isSlow(c) && now < suspects.get(c).trialAt;
  }

  /** Says whether a coordinator has had calls for a while, and finished none. It may still answer all else. */
  synchronized boolean isStalled(Coordinator c, double now) {
    return now - owedSince.getOrDefault(c, now) >= c.rtt + LEAST_DELAY_MS / 2.0;
  }

  /** It is infinite if the round trip is not known. */
  synchronized double delayMs(double rtt) {
    return rtt + Math.min(Math.max(3 * usualMs, LEAST_DELAY_MS), MOST_DELAY_MS);
  }

  synchronized void sent(Coordinator c, double now) {
    owedSince.putIfAbsent(c, now);
    if (isSlow(c)) {
      Suspect s = suspects.get(c);
      s.trialGapMs = Math.min(2 * s.trialGapMs, MOST_TRIAL_GAP_MS);
      s.trialAt = now + s.trialGapMs;
    }
  }

  synchronized void answered(Coordinator c, double tookMs) {
    owedSince.remove(c);
    if (tookMs < Math.max(delayMs(c.rtt), 2 * usualMs)) {
      suspects.remove(c);
    }
    usualMs += (tookMs - usualMs) / 32;
    debt = Math.max(debt - 1, 0);
  }

  /** Says whether a late call may be hedged, and counts it if so. A slow coordinator's calls are moved outside the budget. */
  synchronized boolean spend(Coordinator c, double now) {
    if (now < pausedUntil || !isSlow(c) && debt > (BURST - 1) * ANSWERS_PER_HEDGE) {
      return false;
    }
    debt += isSlow(c) ? 0 : ANSWERS_PER_HEDGE;
    return true;
  }

  synchronized void overtaken(Coordinator c, double now) {
    Suspect s = suspects.computeIfAbsent(c, key -> new Suspect());
    if (++s.overtaken == SLOW_AFTER) {
      s.trialGapMs = LEAST_TRIAL_GAP_MS;
      s.trialAt = now + s.trialGapMs;
    }
  }

  /** Stops all hedging, if the cluster has said to retry later. */
  synchronized void heed(ProblemException problem, double now) {
    if (problem.retryLater()) {
      pausedUntil = Math.max(pausedUntil, now + problem.retryAfter().toMillis() + PAUSE_MARGIN_MS);
    }
  }
}
