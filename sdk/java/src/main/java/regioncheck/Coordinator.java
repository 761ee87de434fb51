package regioncheck;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a client knows of one coordinator. The pool's monitor guards it. Times are in milliseconds. */
final class Coordinator {
  /** The first few round trips are timed at once, as any one may have met a queue. */
  private static final int FIRST_TRIPS = 4;
  private static final int KEPT_TRIPS = 16;
  private static final int PING_MS = 1000;
  /** How often one that is quiet is pinged. */
  static final int HASTY_PING_MS = 40;
  /** One that has had so many calls since its last ping gets the next this soon, to follow its load in a rush. */
  private static final int BUSY_CALLS = 100;
  private static final int BUSY_PING_MS = 100;
  /** The least time that one which failed is tried only after the others. */
  static final int FAILED_MS = 500;

  final String url;
  final int hash;
  final Transport transport;
  /** It came from the cluster's list. */
  final boolean learned;
  /** It was given to the client, and has been on that list. */
  boolean listed;

  /** Its calls that have no answer yet. Since it has had some, none has been answered from waitingSince, and no ping either from owedSince. */
  final Set<CompletableFuture<Answer>> owed = new HashSet<>();
  double waitingSince;
  double owedSince;
  double heardAt = Pool.NEVER;
  boolean down;
  private double downUntil = Pool.NEVER;
  double fullUntil = Pool.NEVER;

  int open;
  /** The recent calls that it was dealt. */
  double dealt;
  /** It has not been down since that was set. */
  boolean counted;
  /** What it last said of its cores. */
  double load;
  final Backlog backlog = new Backlog();

  boolean pinging;
  double pingedAt = Pool.NEVER;
  int unpinged;
  /** The shortest recent round trip, as the longer ones met a queue. It is infinite until one is known. */
  volatile double rtt = Double.POSITIVE_INFINITY;
  private final Deque<Double> trips = new ArrayDeque<>();
  private double trippedAt;

  Coordinator(String url, Transport transport, boolean learned) {
    this.url = url;
    this.hash = Dealer.hashOf(url);
    this.transport = transport;
    this.learned = learned;
  }

  boolean hasAnswered() {
    return !trips.isEmpty();
  }

  /** Keeps the shortest trip of each second, so that many pings in a rush do not push out those from before it. */
  void noteTrip(double trip, double now) {
    if (trips.size() >= FIRST_TRIPS && now - trippedAt < PING_MS) {
      trips.addLast(Math.min(trips.removeLast(), trip));
    } else {
      trips.addLast(trip);
      trippedAt = now;
    }
    if (trips.size() > KEPT_TRIPS) {
      trips.removeFirst();
    }
    rtt = Collections.min(trips);
  }

  void owe(CompletableFuture<Answer> answer, double now) {
    if (owed.isEmpty()) {
      waitingSince = now;
      owedSince = now;
    }
    owed.add(answer);
  }

  /** Notes an answer, and whether it shows that the coordinator can serve. */
  void hear(boolean serving, double now) {
    heardAt = now;
    owedSince = now;
    if (!serving) {
      avoidUntil(now + FAILED_MS);
    } else if (now >= downUntil) {
      down = false;
    }
  }

  void avoidUntil(double until) {
    down = true;
    counted = false;
    downUntil = Math.max(downUntil, until);
  }

  boolean pingIsDue(boolean hasty, double now) {
    boolean unsure = !down && trips.size() < FIRST_TRIPS;
    return !pinging && now - pingedAt >= (hasty || unsure ? HASTY_PING_MS : down ? FAILED_MS : unpinged >= BUSY_CALLS ? BUSY_PING_MS : PING_MS);
  }
}
