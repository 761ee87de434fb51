package regioncheck;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * The connections to one coordinator.
 *
 * <p>The JDK's client opens a connection for each request that finds none idle, and closes one whose request is cancelled.
 * After a pause that makes so many handshakes at once that none ends in time, which makes more. So this counts the
 * connections that the JDK must have idle, lets only a few requests go beyond them at once, and lets a request outlive its caller.
 *
 * <p>The JDK cannot be told to close idle connections. When they seem dead, its whole client is replaced, and the collector closes them.
 */
final class Pool {
  /** The most requests that may be making a connection. */
  static final int MOST_OPENING = 16;
  private static final int MOST_RUNNING = 1024;
  /** After so long with no answer, the coordinator may have closed the connections, or a firewall forgotten them. */
  private static final Duration IDLE_LIFE = Duration.ofMinutes(1);
  /** How long a request goes on after its caller has given it up. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  /** One of the JDK's clients, with what is known of its connections. The pool's monitor guards it. */
  private static final class Generation {
    private final HttpClient http;
    private int idle;
    private int opening;
    private int running;
    private long answeredAt;

    Generation(HttpClient http) {
      this.http = http;
    }
  }

  /** The right to send one request. */
  private record Slot(Generation generation, boolean opens, long takenAt) {}

  private final Supplier<HttpClient> clients;
  private Generation current;

  Pool(Supplier<HttpClient> clients) {
    this.clients = clients;
    this.current = new Generation(clients.get());
  }

  /** Waits for a connection, and then for the answer. Each wait has the patience, in nanoseconds, and both end at the deadline. */
  HttpResponse<String> send(HttpRequest request, long patience, long deadline) throws IOException, InterruptedException {
    Slot slot = take(System.nanoTime() + Math.min(patience, deadline - System.nanoTime()));
    CompletableFuture<HttpResponse<String>> response = slot.generation().http.sendAsync(request, HttpResponse.BodyHandlers.ofString());
    CompletableFuture<HttpResponse<String>> released = response.whenComplete((answer, failure) -> release(slot, failure == null));
    long wait = Math.min(patience, deadline - System.nanoTime());
    try {
      return released.get(wait, TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw new IOException(request.uri() + ": " + e.getCause(), e.getCause());
    } catch (TimeoutException e) {
      if (wait > patience / 2) {
        noteSilence(slot);
      }
      throw new HttpTimeoutException(request.uri() + " did not answer in time");
    } finally {
      if (!response.isDone()) {
        CompletableFuture.delayedExecutor(GRACE.toNanos(), TimeUnit.NANOSECONDS, TimeLimit.THREADS).execute(() -> response.cancel(true));
      }
    }
  }

  private synchronized Slot take(long deadline) throws HttpTimeoutException, InterruptedException {
    while (true) {
      long now = System.nanoTime();
      if (current.idle > 0 && now - current.answeredAt > IDLE_LIFE.toNanos()) {
        current = new Generation(clients.get());
      }
      boolean opens = current.idle == 0;
      if (!opens || current.opening < MOST_OPENING && current.running < MOST_RUNNING) {
        if (opens) {
          current.opening++;
        } else {
          current.idle--;
        }
        current.running++;
        return new Slot(current, opens, now);
      }
      if (deadline - now <= 0) {
        throw new HttpTimeoutException("no connection to the coordinator came free in time");
      }
      TimeUnit.NANOSECONDS.timedWait(this, deadline - now);
    }
  }

  private synchronized void release(Slot slot, boolean answered) {
    Generation generation = slot.generation();
    generation.running--;
    if (slot.opens()) {
      generation.opening--;
      notify();
    }
    if (answered) {
      generation.idle++;
      generation.answeredAt = System.nanoTime();
      notify();
    } else {
      distrust(slot);
    }
  }

  /** While other connections answer, one that is silent may only be slow. It is distrusted if it outlasts its grace too. */
  private synchronized void noteSilence(Slot slot) {
    if (slot.generation().answeredAt - slot.takenAt() <= 0) {
      distrust(slot);
    }
  }

  /** A connection that had worked has failed, so the idle ones are likely to. A new one's failure says nothing of them. */
  private synchronized void distrust(Slot slot) {
    if (!slot.opens() && slot.generation() == current) {
      current = new Generation(clients.get());
      notifyAll();
    }
  }
}
