package regioncheck;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Decides which streams one URL has, and which one carries a call, by the same rules as the Go client's lanes.go. */
final class Lanes {
  /** Streams are replaced at an age between these, so that they follow a name that has moved, and a load balancer deals them anew. */
  private static final int LEAST_AGE_MS = 20_000;
  private static final int MOST_AGE_MS = 30_000;
  /** One URL for many coordinators gets a stream for each, up to so many, and up to one for every so many calls in the last ones' life. */
  private static final int MOST_LANES = 16;
  private static final int CALLS_PER_LANE = 10;
  /** How often streams that were lost are made up for, while others are left. */
  private static final int REFILL_MS = 1000;
  /** How long a URL that refused a stream gets plain requests. */
  private static final int PLAIN_MS = 60_000;
  private static final int PLAIN_BRIEFLY_MS = 2000;

  private final Supplier<Stream> dial;
  private final double redialMs;
  /** The oldest first. */
  private final List<Stream> streams = new ArrayList<>();
  private int width = 1;
  private int want = 1;
  private int calls;
  private double renewAt = Pool.NEVER;
  private double refillAt = Pool.NEVER;
  private double dialledAt = Pool.NEVER;
  private volatile double plainUntil = Pool.NEVER;

  /** New calls wait for a handshake for at most redialMs. */
  Lanes(Supplier<Stream> dial, double redialMs) {
    this.dial = dial;
    this.redialMs = redialMs;
  }

  /** Says how many coordinators are behind the URL. */
  synchronized void setWidth(int coordinators) {
    if (width != Math.min(coordinators, MOST_LANES)) {
      width = Math.min(coordinators, MOST_LANES);
      renewAt = Pool.NEVER;
    }
  }

  void refuse(Stream.Refused refusal) {
    plainUntil = Pool.now() + (refusal.forNow ? PLAIN_BRIEFLY_MS : PLAIN_MS);
  }

  /** Returns the stream for a call, or null if it must be a request. */
  synchronized Stream choose(double now) {
    if (now < plainUntil) {
      return null;
    }
    calls++;
    endQuietIfOneHasDied();
    Stream chosen = best(now);
    int more = now >= refillAt ? want - streams.size() : 0;
    if (now >= renewAt) {
      // They are opened together, so that a load balancer that takes coordinators in turn gives one to each.
      want = Math.max(1, Math.min(width, calls / CALLS_PER_LANE));
      more = want;
      calls = 0;
      renewAt = now + ThreadLocalRandom.current().nextDouble(LEAST_AGE_MS, MOST_AGE_MS);
    }
    if (chosen == null) {
      chosen = start(now);
      more--;
    }
    for (; more > 0; more--) {
      refillAt = now + REFILL_MS;
      start(now).putOnTrial().whenComplete((answer, failure) -> {
        if (failure instanceof Stream.Refused refusal && !refusal.forNow) {
          refuse(refusal);
        }
      });
    }
    return chosen;
  }

  /**
   * Says whether a call whose stream has broken goes to another. What has reset one may have reset the others too, and the client repeats a
   * call only once. So a break is reported only when no proven stream is left, and that repeat goes on a new connection.
   */
  synchronized boolean takesRepeat(int repeats) {
    return repeats < MOST_LANES && streams.stream().map(Stream::state).anyMatch(state -> state.proven() && !state.retired());
  }

  /** The calls of a stream that has died of silence are repeated only once, and so must not go to another that is about to. */
  private void endQuietIfOneHasDied() {
    if (streams.size() > 1) {
      List<Stream.State> quiet = streams.stream().map(Stream::state).filter(Stream.State::quiet).toList();
      if (quiet.stream().anyMatch(Stream.State::retired)) {
        quiet.forEach(state -> state.stream().end(new IOException("the coordinator did not answer in time")));
      }
    }
  }

  /** Forgets the streams that are not needed, and returns the best of the rest, or null. An old one is kept until a new one works. */
  private Stream best(double now) {
    List<Stream.State> well = new ArrayList<>();
    Stream connected = null;
    for (int i = streams.size() - 1, proven = 0; i >= 0; i--) {
      Stream.State state = streams.get(i).state();
      if (state.retired() || state.proven() && ++proven > want) {
        streams.remove(i).retire();
      } else if (state.proven() && !state.quiet()) {
        well.add(state);
      } else if (state.connected()) {
        connected = state.stream();
      }
    }
    if (!well.isEmpty()) {
      Dealer.keepThoseKeepingUp(well, Stream.State::open);
      return well.get(ThreadLocalRandom.current().nextInt(well.size())).stream();
    }
    return connected != null || streams.isEmpty() || now - dialledAt > redialMs ? connected : streams.get(streams.size() - 1);
  }

  private Stream start(double now) {
    Stream stream = dial.get();
    streams.add(stream);
    dialledAt = now;
    return stream;
  }

  synchronized void end(IOException cause) {
    streams.forEach(stream -> stream.end(cause));
  }
}
