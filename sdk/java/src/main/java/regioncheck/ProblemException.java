package regioncheck;

import java.io.IOException;
import java.io.Serializable;
import java.time.Duration;

/** A refusal or a retry-later from a coordinator. */
public final class ProblemException extends IOException {
  private static final long serialVersionUID = 1;

  /** The body of the answer. */
  record Problem(int status, String code, String detail, long retryAfterMs, boolean everywhere) implements Serializable {}

  private final Problem problem;

  ProblemException(Problem problem) {
    super(problem.detail() + " (" + problem.code() + ")");
    this.problem = problem;
  }

  /** Returns a word such as "unknown_region", which is stable, unlike the message. */
  public String code() {
    return problem.code();
  }

  /** Says whether the same request may succeed after {@link #retryAfter}. */
  public boolean retryLater() {
    return problem.status() == 429 || problem.status() >= 500;
  }

  public Duration retryAfter() {
    return Duration.ofMillis(problem.retryAfterMs());
  }

  boolean unavailable() {
    return "unavailable".equals(code());
  }

  /** Says whether another coordinator might answer otherwise. */
  boolean local() {
    return unavailable() || "overloaded".equals(code()) && !problem.everywhere();
  }
}
