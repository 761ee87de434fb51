package regioncheck;

import com.google.gson.JsonParseException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import regioncheck.GateException.Code;

/**
 * Keeps one subject's newest verdict fresh, so that a wager waits for no check. Close it when the subject leaves.
 *
 * <p>It holds the result of its last check, with the address that was checked. While that is a pass, a timer replaces it before
 * it expires, by a patient check. Any later check that fails ends the pass, whether by its verdict or by an error. The one exception is a
 * retry-later to the timer's check, which says nothing about the subject. With no pass there is no timer, and the next
 * call checks. Each ask carries the newest verdict, passed or not, so that the service can find impossible travel.
 *
 * <p>One check runs at a time, and the calls that waited for it share its result. A call waits at most 30 s for its turn, and
 * a check has 30 s more. After either it throws HttpTimeoutException. The sessions of all languages are held to api/session-cases.json.
 */
public final class Session implements AutoCloseable {
  /** The timer fires between these shares of what is left of a verdict's life, so sessions that began together drift apart. */
  private static final double EARLIEST_SHARE = 0.6;
  private static final double LATEST_SHARE = 0.9;
  /** Bounds how often a session checks by itself, however near the border its subject is. */
  private static final long LEAST_PAUSE_MS = 1000;
  private static final long LEAST_PATIENCE_MS = 100;
  private static final long MOST_PATIENCE_MS = 2000;
  /** Bounds a check, and a call's wait for its turn. It is a challenge's life. */
  static final Duration STEP_LIMIT = Duration.ofSeconds(30);

  /** Adds the device's present position to the ask, and makes one check. It has a thread of its own, which is interrupted after 30 s. */
  @FunctionalInterface
  public interface Check {
    Verdict run(Ask ask) throws IOException, InterruptedException;
  }

  private interface Work {
    Location run() throws GateException, IOException, InterruptedException;
  }

  /** What one check is for. */
  private record Occasion(String address, Trigger trigger, long patienceMs) {}

  private record Obtained(String token, Want want, double nearKm, Location found) {}

  /** What a check ended with: a verdict, or else a failure. Its news is the session's count when it began. */
  private record Result(String address, long news, Obtained verdict, Exception failure) {
    Obtained orThrow() throws GateException, IOException {
      if (failure != null) {
        throw TimeLimit.rethrow(failure);
      }
      return verdict;
    }
  }

  private final Gate gate;
  private final List<Want> wants;
  private final Limits limits;
  private final Check check;
  private final ScheduledExecutorService timers;
  private final PreviousStore store;
  private final TimeLimit stepLimit;

  /** Completes when every call that was queued has ended. */
  private final AtomicReference<CompletableFuture<Void>> turn = new AtomicReference<>(CompletableFuture.completedFuture(null));
  /** Zero until the first verdict. */
  private final AtomicLong newestSeq = new AtomicLong();
  /** Counts the calls of recheck. A check that began before the latest serves no wager but the one that began it. */
  private final AtomicLong news = new AtomicLong();

  // These change only in hold and close, under the session's monitor.
  private volatile Result last;
  private volatile boolean closed;
  private Future<?> timer;

  /**
   * Makes a session, which checks at its first call.
   *
   * @param wants one for each region that the subject may be in. They differ only in region, regionHash and zonesHashes.
   * @param timers waits for the timers' checks. Share it among sessions, with a thread for each check that may be under way.
   * @param previous where all of the subject's sessions keep their newest verdict, or else {@link PreviousStore#none}.
   */
  public Session(Gate gate, List<Want> wants, double nearKm, Check check, ScheduledExecutorService timers, PreviousStore previous) {
    this(gate, wants, new Limits(nearKm), check, timers, previous);
  }

  /** Makes a session that has a limit for each kind of network. */
  public Session(Gate gate, List<Want> wants, Limits limits, Check check, ScheduledExecutorService timers, PreviousStore previous) {
    this(gate, wants, limits, check, timers, previous, new TimeLimit(STEP_LIMIT));
  }

  Session(Gate gate, List<Want> wants, Limits limits, Check check, ScheduledExecutorService timers, PreviousStore previous, TimeLimit stepLimit) {
    if (wants.isEmpty() || !wants.stream().allMatch(Want::hasSubjectKey)) {
      throw new IllegalArgumentException("a session needs wants with a subjectKey");
    }
    this.gate = gate;
    this.wants = List.copyOf(wants);
    this.limits = limits;
    this.check = check;
    this.timers = timers;
    this.store = Objects.requireNonNull(previous);
    this.stepLimit = stepLimit;
  }

  /** Is {@link Gate#locate} for a request from that address. It checks first unless it holds a fresh pass for the address. */
  public Location locate(String address) throws GateException, IOException, InterruptedException {
    Result seen = current();
    if (seen == null) {
      return locateInTurn(address, Trigger.ACTION, null);
    }
    if (!seen.address().equals(address)) {
      return locateInTurn(address, Trigger.ADDRESS_CHANGE, seen);
    }
    Location found = weighIfFresh(seen);
    if (found != null && found.result() != Decision.NEITHER) {
      return found;
    }
    return locateInTurn(address, found == null ? Trigger.ACTION : Trigger.RETRY, seen);
  }

  private Location locateInTurn(String address, Trigger trigger, Result seen) throws GateException, IOException, InterruptedException {
    Objects.requireNonNull(address);
    return inTurn(() -> {
      Result newer = current();
      if (newer != null && newer != seen && newer.address().equals(address)) {
        return weigh(newer);
      }
      return checkForCaller(address, newestSeq.get() == 0 ? Trigger.SIGN_IN : trigger);
    });
  }

  /**
   * Drops any pass, and answers by a check that begins after this call. It is for news that only the tenant has, such as
   * that the device has moved.
   */
  public Location recheck(String address, Trigger trigger) throws GateException, IOException, InterruptedException {
    long ownNews = news.incrementAndGet();
    Objects.requireNonNull(address);
    Objects.requireNonNull(trigger);
    return inTurn(() -> {
      Result newer = last;
      if (newer != null && newer.news() >= ownNews && newer.address().equals(address)) {
        return weigh(newer);
      }
      return checkForCaller(address, trigger);
    });
  }

  /** Drops any pass, and stops the timer. */
  @Override
  public synchronized void close() {
    closed = true;
    hold(null, 0);
  }

  /** Returns the last result, or null if there has been news since its check began. */
  private Result current() {
    Result result = last;
    return result != null && result.news() == news.get() ? result : null;
  }

  /** Replaces the last result. It is refreshed after the wait, unless that is zero. */
  private synchronized void hold(Result result, double waitMs) {
    if (timer != null) {
      timer.cancel(false);
    }
    last = closed ? null : result;
    timer = last == null || waitMs == 0 ? null : timers.schedule(() -> refresh(result), (long) waitMs, TimeUnit.MILLISECONDS);
  }

  private Location inTurn(Work work) throws GateException, IOException, InterruptedException {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    CompletableFuture<Void> earlier = turn.getAndSet(ended);
    try {
      stepLimit.await("the session's earlier checks", earlier);
      if (closed) {
        throw new IllegalStateException("the session is closed");
      }
      return work.run();
    } finally {
      // A call that gives up its place must not let the next one overtake the check that is running.
      // Each passes the turn on from a new stack, since thousands may have given up.
      earlier.thenRunAsync(() -> ended.complete(null), TimeLimit.THREADS);
    }
  }

  /** Needs the turn. */
  private Location checkForCaller(String address, Trigger trigger) throws GateException, IOException, InterruptedException {
    hold(null, 0);
    Result result = checkNow(new Occasion(address, trigger, 0));
    hold(result, refreshWaitMs(result.verdict()));
    return result.orThrow().found();
  }

  /** The timer has no caller to tell of a failure. The next call checks again, and gets its own answer. */
  private void refresh(Result pass) {
    try {
      inTurn(() -> {
        if (current() == pass) {
          checkOrPostpone(pass);
        }
        return null;
      });
    } catch (GateException | IOException | RuntimeException e) {
      drop(pass);
    } catch (InterruptedException e) {
      drop(pass);
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void drop(Result pass) {
    if (last == pass) {
      hold(null, 0);
    }
  }

  private void checkOrPostpone(Result pass) throws InterruptedException {
    // Nobody waits for this check while half of what is left of the pass remains.
    long patienceMs = Math.min(gate.lifeLeft(pass.verdict().found().claims(), pass.verdict().want()).toMillis() / 2, MOST_PATIENCE_MS);
    Result result = checkNow(new Occasion(pass.address(), Trigger.TIMER, patienceMs));
    if (result.failure() instanceof ProblemException problem && problem.retryLater() && weighIfFresh(pass) != null) {
      hold(pass, Math.max(problem.retryAfter().toMillis(), LEAST_PAUSE_MS) * ThreadLocalRandom.current().nextDouble(1, 2));
    } else {
      hold(result, refreshWaitMs(result.verdict()));
    }
  }

  /** Returns zero unless there is a verdict, and it passes. */
  private double refreshWaitMs(Obtained verdict) {
    if (verdict == null || verdict.found().result() == Decision.NEITHER) {
      return 0;
    }
    long leftMs = gate.lifeLeft(verdict.found().claims(), verdict.want()).toMillis();
    return Math.max(leftMs * ThreadLocalRandom.current().nextDouble(EARLIEST_SHARE, LATEST_SHARE), LEAST_PAUSE_MS);
  }

  /**
   * Needs the turn. It holds nothing, so a check that goes on after its time is up brings no pass. An interrupt gives no
   * result: that one caller has left is no failure for those that wait.
   */
  private Result checkNow(Occasion occasion) throws InterruptedException {
    String address = occasion.address();
    long newsAtStart = news.get();
    try {
      return new Result(address, newsAtStart, stepLimit.run("the check", () -> obtain(occasion, null)), null);
    } catch (GateException | IOException | RuntimeException e) {
      return new Result(address, newsAtStart, null, e);
    }
  }

  /**
   * If another session stores a verdict during the check, the service has not compared the two. A refusal stands all the
   * same, but a pass is checked again. Replaced is then the token that the swap did not find.
   */
  private Obtained obtain(Occasion occasion, String replaced) throws GateException, IOException, InterruptedException {
    String address = occasion.address();
    requireTimeLeft();
    String previous = Objects.requireNonNullElse(store.load(), "");
    if (previous.equals(replaced)) {
      throw new IOException("the store of previous verdicts refused to swap the token that it still loads: it lags, or lacks the subject's row");
    }
    String network = limits.networkOf().apply(address);
    double nearKm = limits.kmOn(network);
    Verdict verdict = ask(occasion, network, previous);
    Want want = wants.stream().filter(one -> one.region().equals(verdict.region())).findFirst().orElse(wants.get(0)).address(address);
    Location found;
    try {
      found = gate.locate(verdict.token(), want, nearKm);
    } catch (GateException e) {
      if (e.code() == Code.STALE) {
        remember(verdict.token(), previous); // At the border a true verdict has no life at all.
      }
      throw e;
    }
    boolean stands = remember(verdict.token(), previous) || found.result() == Decision.NEITHER;
    return stands ? new Obtained(verdict.token(), want, nearKm, found) : obtain(occasion, previous);
  }

  /** A check whose time is up must not be made again, nor change the store. */
  private static void requireTimeLeft() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  /** Makes the check, and repeats it without a previous verdict whose signing key has been revoked. */
  private Verdict ask(Occasion occasion, String network, String previous) throws IOException, InterruptedException {
    Ask ask = wants.get(0).askFor(wants.stream().map(Want::region).toList());
    ask.expectAddress(occasion.address()).nearKm(limits.kmOn(network)).trigger(occasion.trigger());
    if (occasion.patienceMs() >= LEAST_PATIENCE_MS) {
      ask.patienceMs((int) occasion.patienceMs());
    }
    if (network != null) {
      ask.network(network);
    }
    try {
      return check.run(previous.isEmpty() ? ask : ask.previous(previous));
    } catch (ProblemException e) {
      if (!previous.isEmpty() && "bad_previous".equals(e.code())) {
        return ask(occasion, network, "");
      }
      throw e;
    }
  }

  /**
   * Stores a token that the gate has found true, unless the store has changed, and says whether it did. It refuses an
   * earlier one, which the subject may have kept.
   */
  private boolean remember(String token, String previous) throws GateException, IOException, InterruptedException {
    Claims claims = Gate.claimsOf(token);
    boolean newest = follows(claims, previous) && claims.seq() > newestSeq.getAndAccumulate(claims.seq(), Math::max);
    GateException.require(newest, Code.STALE, "the verdict is not fresh: the session has had it, or a later one");
    requireTimeLeft();
    return store.swap(previous, token);
  }

  /** Says whether a verdict is later than a stored one. That may be of another cell, whose numbers say nothing here, so a later date will do too. */
  private static boolean follows(Claims claims, String stored) {
    try {
      Claims earlier = stored.isEmpty() ? null : Gate.claimsOf(stored);
      return earlier == null || claims.seq() > earlier.seq() || claims.iat() > earlier.iat();
    } catch (IndexOutOfBoundsException | IllegalArgumentException | JsonParseException e) {
      return true;
    }
  }

  private Location weigh(Result result) throws GateException, IOException, InterruptedException {
    Obtained verdict = result.orThrow();
    return gate.locate(verdict.token(), verdict.want(), verdict.nearKm());
  }

  private Location weighIfFresh(Result result) throws InterruptedException {
    try {
      return result.verdict() == null ? null : weigh(result);
    } catch (GateException | IOException e) {
      return null;
    }
  }
}
