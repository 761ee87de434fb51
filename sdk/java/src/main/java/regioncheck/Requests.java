package regioncheck;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Plain requests to one URL, on kept connections.
 *
 * <p>After a pause, a connection for every waiting request would make so many handshakes that none ended in time. So only a
 * few are made at once, and a request outlives a caller that leaves, so that its connection serves a later one.
 */
final class Requests {
  static final int MOST_OPENING = 16;
  private static final int MOST_RUNNING = 1024;
  /** Shorter than a coordinator keeps an idle connection, so that none closes under a request. */
  private static final int IDLE_MS = 30_000;
  /** A request that waits for a connection looks this often whether its caller has left. */
  private static final int LOOK_MS = 100;

  private record Idle(Connection connection, double since) {}

  private final Dialer dialer;
  private final int connectMs;
  private final int answerMs;
  /** The last to be used comes first. */
  private final Deque<Idle> idle = new ArrayDeque<>();
  private int opening;
  private int running;

  Requests(Dialer dialer, int connectMs, int answerMs) {
    this.dialer = dialer;
    this.connectMs = connectMs;
    this.answerMs = answerMs;
  }

  /** Makes a request on another thread, and completes the answer. It runs `sending` once it has a connection. */
  void send(String path, String headers, String body, Runnable sending, CompletableFuture<Answer> answer) {
    TimeLimit.THREADS.execute(() -> {
      try {
        Connection connection = take(answer);
        if (connection != null) {
          sending.run();
          answer.complete(exchange(connection, path, headers, body));
        }
      } catch (IOException | InterruptedException | RuntimeException e) {
        answer.completeExceptionally(e);
      }
    });
  }

  /** Returns null if the caller leaves while there is no room for another connection. */
  private Connection take(CompletableFuture<Answer> answer) throws IOException, InterruptedException {
    synchronized (this) {
      while (!idle.isEmpty() && Pool.now() - idle.getLast().since() > IDLE_MS) {
        idle.removeLast().connection().close();
      }
      while (idle.isEmpty() && (opening >= MOST_OPENING || running >= MOST_RUNNING)) {
        if (answer.isDone()) {
          return null;
        }
        wait(LOOK_MS);
      }
      running++;
      if (!idle.isEmpty()) {
        return idle.removeFirst().connection();
      }
      opening++;
    }
    Connection made = null;
    try {
      made = dialer.dial(connectMs);
      return made;
    } finally {
      synchronized (this) {
        opening--;
        running -= made == null ? 1 : 0;
        notify();
      }
    }
  }

  private Answer exchange(Connection connection, String path, String headers, String body) throws IOException {
    try {
      Connection.Head head = connection.send(path, headers, body, answerMs + connection.setupMs);
      return new Answer(head.status(), connection.readBody(head));
    } catch (IOException e) {
      connection.close();
      dropIdle(); // Whatever broke this connection has probably broken the idle ones too.
      throw e;
    } finally {
      release(connection);
    }
  }

  private synchronized void release(Connection connection) {
    running--;
    if (connection.isOpen()) {
      idle.addFirst(new Idle(connection, Pool.now()));
    }
    notify();
  }

  synchronized void dropIdle() {
    idle.forEach(each -> each.connection().close());
    idle.clear();
  }
}
