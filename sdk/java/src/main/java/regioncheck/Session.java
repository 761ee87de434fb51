package regioncheck;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import regioncheck.GateException.Code;

/**
 * Keeps one subject's newest verdict fresh, so that a wager waits for no check. Close it when the subject leaves.
 *
 * <p>It holds at most one verdict, with the address that was checked. While that verdict passes, a timer replaces it before
 * it expires. Any later check that fails ends the pass, whether by its verdict or by an error. The one exception is a
 * retry-later to the timer's check, which says nothing about the subject. With no pass there is no timer, and the next
 * call checks. Each ask carries the newest verdict, passed or not, so that the service can find impossible travel.
 */
public final class Session implements AutoCloseable {
  /** The timer fires between these shares of what is left of a verdict's life, so sessions that began together drift apart. */
  private static final double EARLIEST_SHARE = 0.6;
  private static final double LATEST_SHARE = 0.9;
  /** Bounds how often a session checks by itself, however near the border its subject is. */
  private static final long LEAST_PAUSE_MS = 1000;

  /** Adds the device's present position to the ask, and makes one check. It must end within a challenge's life of 30 s. */
  @FunctionalInterface
  public interface Check {
    Verdict run(Ask ask) throws IOException, InterruptedException;
  }

  private record Held(String token, Want want, String address) {}

  private final Gate gate;
  private final List<Want> wants;
  private final double nearKm;
  private final Check check;
  private final ScheduledExecutorService timers;

  /** One check runs at a time. Its turn guards previous and previousSeq. */
  private final ReentrantLock turn = new ReentrantLock(true);
  private String previous;
  private long previousSeq;

  // These change only in hold and close, under the session's monitor.
  private volatile Held held;
  private volatile boolean closed;
  private Future<?> timer;

  /**
   * Makes a session, which checks at its first call.
   *
   * @param wants one for each region that the subject may be in. They differ only in region, regionHash and zonesHashes.
   * @param timers runs the timers' checks. Share it among sessions, with a thread for each check that may be under way.
   */
  public Session(Gate gate, List<Want> wants, double nearKm, Check check, ScheduledExecutorService timers) {
    if (wants.isEmpty() || !wants.stream().allMatch(Want::hasSubjectKey)) {
      throw new IllegalArgumentException("a session needs wants with a subjectKey");
    }
    this.gate = gate;
    this.wants = List.copyOf(wants);
    this.nearKm = nearKm;
    this.check = check;
    this.timers = timers;
  }

  /** Is {@link Gate#locate} for a request from that address. It checks first unless it holds a fresh pass for the address. */
  public Location locate(String address) throws GateException, IOException, InterruptedException {
    Held seen = held;
    Trigger trigger = Trigger.ACTION;
    if (seen != null && !seen.address().equals(address)) {
      trigger = Trigger.ADDRESS_CHANGE;
    } else if (seen != null) {
      Location found = weighIfFresh(seen);
      if (found != null && found.result() != Decision.NEITHER) {
        return found;
      }
      trigger = found == null ? Trigger.ACTION : Trigger.RETRY;
    }
    turn.lockInterruptibly();
    try {
      Held newer = held;
      if (newer != null && newer != seen && newer.address().equals(address)) {
        return weigh(newer);
      }
      drop();
      return checkNow(address, previous == null ? Trigger.SIGN_IN : trigger);
    } finally {
      turn.unlock();
    }
  }

  /** Drops any pass and checks now. It is for news that only the tenant has, such as that the device has moved. */
  public Location recheck(String address, Trigger trigger) throws GateException, IOException, InterruptedException {
    drop();
    turn.lock();
    try {
      drop(); // A check that was under way began before the news.
      return checkNow(address, trigger);
    } finally {
      turn.unlock();
    }
  }

  /** Drops any pass, and stops the timer. */
  @Override
  public synchronized void close() {
    closed = true;
    drop();
  }

  private void drop() {
    hold(null, 0);
  }

  /** Replaces the held verdict. It is refreshed after the wait, unless that is zero. */
  private synchronized void hold(Held verdict, double waitMs) {
    if (timer != null) {
      timer.cancel(false);
    }
    held = closed ? null : verdict;
    timer = held == null || waitMs == 0 ? null : timers.schedule(() -> refresh(verdict), (long) waitMs, TimeUnit.MILLISECONDS);
  }

  /** The timer has no caller to tell of a failure. The next call checks again, and gets its own answer. */
  private void refresh(Held pass) {
    turn.lock();
    try {
      if (held == pass) {
        checkOrPostpone(pass);
      }
    } catch (GateException | IOException | RuntimeException e) {
      drop();
    } catch (InterruptedException e) {
      drop();
      Thread.currentThread().interrupt();
    } finally {
      turn.unlock();
    }
  }

  private void checkOrPostpone(Held pass) throws GateException, IOException, InterruptedException {
    try {
      checkNow(pass.address(), Trigger.TIMER);
    } catch (ProblemException e) {
      if (!e.retryLater() || weighIfFresh(pass) == null || held != pass) {
        throw e;
      }
      hold(pass, Math.max(e.retryAfter().toMillis(), LEAST_PAUSE_MS) * ThreadLocalRandom.current().nextDouble(1, 2));
    }
  }

  /** Needs the turn. After an exception it leaves the held verdict as it was. */
  private Location checkNow(String address, Trigger trigger) throws GateException, IOException, InterruptedException {
    if (closed) {
      throw new IllegalStateException("the session is closed");
    }
    Verdict verdict = ask(address, trigger);
    Want want = wants.stream().filter(one -> one.region().equals(verdict.region())).findFirst().orElse(wants.get(0));
    Held next = new Held(verdict.token(), want.address(address), address);
    Location found;
    try {
      found = weigh(next);
    } catch (GateException e) {
      if (e.code() == Code.STALE) {
        remember(next.token()); // At the border a true verdict has no life at all.
      }
      throw e;
    }
    remember(next.token());
    double waitMs = gate.lifeLeft(found.claims(), want).toMillis() * ThreadLocalRandom.current().nextDouble(EARLIEST_SHARE, LATEST_SHARE);
    hold(next, found.result() == Decision.NEITHER ? 0 : Math.max(waitMs, LEAST_PAUSE_MS));
    return found;
  }

  private Verdict ask(String address, Trigger trigger) throws IOException, InterruptedException {
    Ask ask = wants.get(0).askFor(wants.stream().map(Want::region).toList()).expectAddress(address).nearKm(nearKm).trigger(trigger);
    try {
      return check.run(previous == null ? ask : ask.previous(previous));
    } catch (ProblemException e) {
      if (previous == null || !"bad_previous".equals(e.code())) {
        throw e;
      }
      previous = null; // Its signing key has been revoked.
      return ask(address, trigger);
    }
  }

  /** Takes a token that the gate has found true. It refuses an earlier one, which the subject may have kept. */
  private void remember(String token) throws GateException {
    long seq = Gate.claimsOf(token).seq();
    GateException.require(seq > previousSeq, Code.STALE, "the verdict is not fresh: the session has had it, or a later one");
    previous = token;
    previousSeq = seq;
  }

  private Location weigh(Held verdict) throws GateException, IOException, InterruptedException {
    return gate.locate(verdict.token(), verdict.want(), nearKm);
  }

  private Location weighIfFresh(Held verdict) throws InterruptedException {
    try {
      return weigh(verdict);
    } catch (GateException | IOException e) {
      return null;
    }
  }
}
