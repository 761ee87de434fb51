package regioncheck;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;

/** A client's coordinators: which are well, and which gets a call. It follows the Go client's pool.go, which has the reasons. */
final class Pool {
  static final double NEVER = Double.NEGATIVE_INFINITY;
  private static final long ORIGIN = System.nanoTime();
  private static final int WATCH_MS = 20;
  /** How long after its last call a client stops pinging, unless an answer is still owed. */
  private static final int IN_USE_MS = 5000;
  /** One that shed a call shares its work with farther ones for this long. */
  private static final int FULL_MS = 500;
  /** A submission keeps to its issuer unless the queue there is longer than this. */
  private static final int ISSUER_PATIENCE_MS = 50;
  /** One that owes an answer is quiet after this and two round trips with no word, or after the second if it is new. */
  private static final int LEAST_QUIET_MS = 60;
  private static final int FIRST_QUIET_MS = 500;
  /** So many others are pinged with it. To ping all would flood a cluster that is slow. */
  private static final int WITNESSES = 2;
  /** One that answers pings, but no call for {@link Stream#ANSWER_MS}, is tried only after the others for this long. */
  private static final int STUCK_MS = 10_000;

  /** The failure of a call whose coordinator was left. It may only have been busy, so the call can come back. */
  static final class Silence extends HttpTimeoutException {
    private static final long serialVersionUID = 1;

    Silence() {
      super("the coordinator has fallen silent");
    }
  }

  final List<Coordinator> members = new ArrayList<>();
  final Dealer dealer = new Dealer();
  final boolean oneUrl;
  private final Function<String, Transport> connect;
  private double usedAt;
  /** Null while the pool is not in use. */
  private Future<?> watching;

  Pool(List<String> urls, Function<String, Transport> connect) {
    this.connect = connect;
    this.oneUrl = urls.size() == 1;
    urls.forEach(url -> members.add(new Coordinator(url, connect.apply(url), false)));
  }

  /** Milliseconds on a clock that never steps. */
  static double now() {
    return (System.nanoTime() - ORIGIN) / 1e6;
  }

  synchronized int size() {
    return members.size();
  }

  /**
   * Returns the coordinator for a call that those have failed already, or null if none is left. One that is down is left only
   * if all are. After one has shed the call, only those that have shed nothing lately are left.
   */
  synchronized Coordinator choose(Dealer.Wish wish, List<Coordinator> tried, boolean shed, double now) {
    return choose(wish, tried, shed, c -> true, now);
  }

  /** The same, but it takes one that is not good only if no other is left. */
  synchronized Coordinator choose(Dealer.Wish wish, List<Coordinator> tried, boolean shed, Predicate<Coordinator> good, double now) {
    List<Coordinator> left = new ArrayList<>(members);
    Dealer.prefer(left, c -> !c.down);
    left.removeIf(c -> tried.contains(c) || shed && (c.down || now < c.fullUntil));
    if (left.isEmpty()) {
      return null;
    }
    Dealer.prefer(left, good);
    boolean keeps = left.contains(wish.issuer()) && wish.issuer().backlog.waitMs <= ISSUER_PATIENCE_MS;
    return keeps ? wish.issuer() : dealer.deal(left, members, wish.area(), now);
  }

  /** Returns a coordinator for a second copy of a late call, or null. One that has said nothing since may be behind the same fault. */
  synchronized Coordinator chooseBeside(Coordinator late, double sentAt, Hedger hedger) {
    List<Coordinator> fit = new ArrayList<>(members);
    fit.removeIf(c -> c == late || hedger.isSlow(c));
    Dealer.prefer(fit, c -> !c.down && !hedger.isStalled(c, now()));
    List<Coordinator> unfit = members.stream().filter(c -> !fit.contains(c)).toList();
    return choose(Dealer.Wish.ANYWHERE, unfit, true, c -> c.heardAt >= sentAt, now());
  }

  /** Notes a call that is being sent. The pool fails it with {@link Silence} if it should go to another. */
  synchronized void begin(Coordinator c, CompletableFuture<Answer> answer, double now) {
    c.open++;
    c.unpinged++;
    c.owe(answer, now);
    usedAt = now;
    if (watching == null && !oneUrl) {
      watching = TimeLimit.every(WATCH_MS, this::watch);
    }
  }

  /** Notes the end of a call, whatever its result. */
  synchronized void end(Coordinator c, CompletableFuture<Answer> answer) {
    c.open--;
    c.owed.remove(answer);
  }

  synchronized void succeeded(Coordinator c, Transport.Kind kind, int area, double sentAt) {
    double now = now();
    c.waitingSince = now;
    c.hear(true, now);
    if (kind == Transport.Kind.ASK) {
      c.backlog.note(now - sentAt - c.rtt, now);
    } else {
      dealer.noteSubmission(area, now - sentAt - c.rtt);
    }
  }

  synchronized void failed(Coordinator c, IOException failure) {
    double now = now();
    if (failure instanceof ProblemException problem) {
      c.waitingSince = now;
      c.hear(!problem.unavailable(), now);
      c.fullUntil = problem.local() && !problem.unavailable() ? now + FULL_MS : c.fullUntil;
    } else {
      c.avoidUntil(now + Coordinator.FAILED_MS);
    }
  }

  /** Leaves the coordinators that have fallen silent, and sends the pings that are due. */
  private synchronized void watch() {
    double now = now();
    if (now - usedAt > IN_USE_MS && members.stream().allMatch(c -> c.owed.isEmpty())) {
      watching.cancel(false);
      watching = null;
      return;
    }
    List<Coordinator> hasty = new ArrayList<>(members.stream().filter(c -> isQuiet(c, now)).toList());
    if (hasty.stream().anyMatch(c -> !answeredAfter(c.owedSince + patience(c), c))) {
      hasty.addAll(members.stream().filter(c -> c.pingIsDue(true, now) && !hasty.contains(c))
          .sorted(Comparator.comparingDouble(c -> c.pingedAt)).limit(WITNESSES).toList());
    }
    for (Coordinator c : members) {
      leaveIfSilent(c, now);
      if (c.pingIsDue(hasty.contains(c), now)) {
        ping(c);
      }
    }
  }

  private static double patience(Coordinator c) {
    return c.hasAnswered() ? LEAST_QUIET_MS + 2 * c.rtt : FIRST_QUIET_MS;
  }

  private static boolean isQuiet(Coordinator c, double now) {
    return !c.owed.isEmpty() && now >= c.owedSince + patience(c);
  }

  private boolean answeredAfter(double then, Coordinator c) {
    return members.stream().anyMatch(other -> other != c && !other.down && other.heardAt > then);
  }

  /** A coordinator is silent only if another has answered meanwhile, since it may be the client's own network that is slow. */
  private void leaveIfSilent(Coordinator c, double now) {
    // The wait is counted from a ping, which a stall of the client itself would have put off too.
    boolean unanswered = c.pinging && now - c.pingedAt >= patience(c) || c.down;
    if (!c.owed.isEmpty() && answeredAfter(c.waitingSince + Stream.ANSWER_MS + patience(c), c)) {
      leave(c, now + STUCK_MS);
    } else if (isQuiet(c, now) && unanswered && answeredAfter(c.owedSince + patience(c), c)) {
      leave(c, now + Coordinator.FAILED_MS);
    }
  }

  private static void leave(Coordinator c, double until) {
    Silence silence = new Silence();
    c.avoidUntil(until);
    c.owed.forEach(answer -> answer.completeExceptionally(silence));
    c.owed.clear();
    c.transport.abandon(silence);
  }

  synchronized CompletableFuture<?> ping(Coordinator c) {
    double[] sentAt = new double[1];
    c.pinging = true;
    c.pingedAt = now();
    c.unpinged = 0;
    return c.transport.ping(() -> sentAt[0] = now()).handle((answer, failure) -> notePing(c, answer, now() - sentAt[0]));
  }

  private synchronized Void notePing(Coordinator c, Answer answer, double tripMs) {
    c.pinging = false;
    if (answer == null) {
      c.avoidUntil(now() + Coordinator.FAILED_MS);
      return null;
    }
    c.noteTrip(tripMs, now());
    c.hear(answer.status() < 500, now());
    try {
      JsonObject said = answer.read(c.url);
      c.load = said.has("load") ? Math.min(said.get("load").getAsDouble(), 1) : 0;
    } catch (IOException | RuntimeException e) {
      c.load = 0; // One that says nothing is judged by its backlog alone.
    }
    return null;
  }

  /**
   * Drops the coordinators that it had learned and that are no longer listed, and returns the new ones. It learns only while
   * the URLs that it was given are the coordinators' own. Others are of proxies, which the client must not go around.
   */
  synchronized List<Coordinator> relist(List<String> listed) {
    List<Coordinator> given = members.stream().filter(c -> !c.learned).toList();
    given.forEach(c -> c.listed |= listed.contains(c.url));
    boolean direct = given.stream().anyMatch(c -> c.listed) && given.stream().allMatch(c -> c.listed || !c.hasAnswered());
    List<String> urls = direct ? listed : List.of();
    List<Coordinator> gone = members.stream().filter(c -> c.learned && !urls.contains(c.url)).toList();
    members.removeAll(gone);
    gone.forEach(c -> leave(c, now()));
    return urls.stream().filter(url -> Transport.isHttps(url) && !has(url)).map(url -> new Coordinator(url, connect.apply(url), true)).toList();
  }

  /** Adds a coordinator if it has answered its ping. */
  synchronized void admit(Coordinator c) {
    if (c.hasAnswered() && !c.down && !has(c.url)) {
      members.add(c);
    }
  }

  private boolean has(String url) {
    return members.stream().anyMatch(c -> c.url.equals(url));
  }
}
