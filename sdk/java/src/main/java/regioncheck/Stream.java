package regioncheck;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** One WebSocket to a coordinator, which carries the calls of checks. docs/stream.md has the protocol. It has a thread to write, and one to read. */
final class Stream {
  /** One coordinator's time to answer. It outlasts the coordinator's own wait for the ledger. */
  static final int ANSWER_MS = 3000;
  /** Time is counted in ticks, so that a stall of this process does not pass for silence of the coordinator. */
  private static final int TICK_MS = 250;
  private static final int PING_MS = 1000;
  private static final int QUIET_MS = 2 * TICK_MS;
  private static final int IDLE_MS = 30_000;
  /** With one URL, a stream this old leaves an overloaded coordinator, so handshakes add little to the load. */
  private static final int MOVE_WHEN_FULL_MS = 5000;
  /** A message takes no more calls beyond this, which leaves room for the longest. */
  private static final int FULL_MESSAGE_BYTES = 47 << 10;

  /** The coordinator, or a proxy before it, answered the upgrade but does not take streams. */
  static final class Refused extends IOException {
    private static final long serialVersionUID = 1;
    /** It was a proxy's 5xx, which may also mean that a coordinator is restarting. */
    final boolean forNow;

    Refused(int status) {
      super("the upgrade was answered with the status " + status);
      this.forNow = status >= 500;
    }
  }

  private record Call(byte[] line, long madeAt, boolean ping, CompletableFuture<Answer> answer) {}

  private final boolean oneUrl;
  private final Map<Long, Call> open = new LinkedHashMap<>();
  private final Queue<Call> unsent = new ArrayDeque<>();
  private long lastId;
  /** Null until it has connected. */
  private Frames frames;
  private Future<?> ticks;
  /** Null until it has ended. */
  private IOException ended;
  private boolean retired;
  private boolean onTrial;
  private boolean quiet;
  private boolean pinging;
  private long slackMs;
  // These are times since it connected.
  private long now;
  private long heardAt;
  private long usedAt;
  private long pingedAt;

  /** What {@link Lanes} chooses by. A stream is proven once it has connected, and has passed its trial if it had one. */
  record State(Stream stream, boolean connected, boolean proven, boolean quiet, boolean retired, int open) {}

  private Stream(boolean oneUrl) {
    this.oneUrl = oneUrl;
  }

  static Stream start(Dialer dialer, String headers, boolean oneUrl) {
    Stream stream = new Stream(oneUrl);
    TimeLimit.THREADS.execute(() -> stream.run(dialer, headers));
    return stream;
  }

  synchronized State state() {
    return new State(this, frames != null, frames != null && !onTrial, quiet, retired, open.size());
  }

  /**
   * Makes a call, and completes its answer. One whose answer is completed by another first is not sent. It returns false, and does
   * nothing, if the stream has been retired since it was chosen.
   */
  synchronized boolean send(String word, byte[] body, CompletableFuture<Answer> answer) {
    if (retired && frames != null) {
      return false;
    }
    if (ended == null) {
      usedAt = now;
      add(word, body, answer);
    } else {
      fail(List.of(answer), ended);
    }
    return true;
  }

  /** Has it proven only once its coordinator has said that it is ready. */
  synchronized CompletableFuture<Answer> putOnTrial() {
    onTrial = true;
    return ended == null ? ping() : CompletableFuture.failedFuture(ended);
  }

  /** Closes it once its open calls are answered. */
  synchronized void retire() {
    retired = true;
    if (open.isEmpty()) {
      end(new IOException("the stream was closed"));
    }
  }

  /** Closes it at once, and fails its open calls. */
  synchronized void end(IOException cause) {
    if (ended != null) {
      return;
    }
    ended = cause;
    retired = true;
    notifyAll();
    if (frames != null) {
      ticks.cancel(false);
      frames.connection().close();
    }
    fail(open.values().stream().map(Call::answer).toList(), cause);
    open.clear();
  }

  /** What depends on the answers runs on another thread, outside the monitor. */
  private static void fail(List<CompletableFuture<Answer>> answers, IOException cause) {
    TimeLimit.THREADS.execute(() -> answers.forEach(answer -> answer.completeExceptionally(cause)));
  }

  private void add(String word, byte[] body, CompletableFuture<Answer> answer) {
    ByteArrayOutputStream line = new ByteArrayOutputStream(body.length + 32);
    line.writeBytes((word + " " + ++lastId + " ").getBytes(StandardCharsets.US_ASCII));
    line.writeBytes(body);
    line.write('\n');
    Call call = new Call(line.toByteArray(), now, "ping".equals(word), answer);
    open.put(lastId, call);
    unsent.add(call);
    notifyAll();
  }

  private CompletableFuture<Answer> ping() {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    pinging = true;
    pingedAt = now;
    add("ping", new byte[] {'{', '}'}, answer);
    return answer;
  }

  private void run(Dialer dialer, String headers) {
    Connection connection = null;
    try {
      double began = Pool.now();
      connection = dialer.dial(Dialer.CONNECT_MS);
      Frames made = upgrade(connection, headers);
      synchronized (this) {
        if (ended != null) {
          return;
        }
        frames = made;
        slackMs = (long) (Pool.now() - began); // A network that was slow to connect needs as long for an answer.
        ticks = TimeLimit.every(TICK_MS, this::tick);
      }
      TimeLimit.THREADS.execute(() -> read(made));
      while (true) {
        made.write(nextMessage());
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      end(e instanceof IOException io ? io : new IOException(e));
    } finally {
      if (connection != null) {
        connection.close();
      }
    }
  }

  private static Frames upgrade(Connection connection, String headers) throws IOException {
    // A proxy may accept the connection, and pass the upgrade to a coordinator that is frozen.
    Connection.Head head = connection.send("/v1/stream", headers + Frames.upgrade("regioncheck.v1"), null, 2 * ANSWER_MS + connection.setupMs);
    if (head.status() == 101 && head.says("upgrade", "websocket")) {
      connection.untime();
      return new Frames(connection);
    }
    ProblemException problem = head.status() == 429 || head.status() >= 500 ? new Answer(head.status(), connection.readBody(head)).problem() : null;
    throw problem == null ? new Refused(head.status()) : problem;
  }

  /** Waits for calls. Those that are made while a message is being written share the next. */
  private synchronized byte[] nextMessage() throws IOException, InterruptedException {
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    while (ended == null) {
      while (!unsent.isEmpty() && message.size() < FULL_MESSAGE_BYTES) {
        Call call = unsent.remove();
        if (!call.answer().isDone()) {
          message.write(call.line());
        }
      }
      if (message.size() > 0) {
        return message.toByteArray();
      }
      wait();
    }
    throw ended;
  }

  private void read(Frames from) {
    try {
      while (true) {
        for (String line : from.read().split("\n")) {
          String[] parts = line.split(" ", 3);
          Answer answer = new Answer("ok".equals(parts[0]) ? Answer.OK : Answer.PROBLEM, parts[2]);
          Call call = finish(parts[0], Long.parseLong(parts[1]), answer);
          if (call != null) {
            call.answer().complete(answer);
          }
        }
      }
    } catch (IOException | RuntimeException e) {
      end(new IOException("the stream ended: " + e, e));
    }
  }

  /** Returns the call that a line answers, or null. */
  private synchronized Call finish(String word, long id, Answer answer) {
    heardAt = now;
    quiet = false;
    Call call = "ok".equals(word) || "problem".equals(word) ? open.remove(id) : null;
    if (call != null && call.ping()) {
      pinging = false;
      onTrial &= answer.status() != Answer.OK;
      slackMs = now == pingedAt ? Math.min(slackMs, PING_MS) : slackMs; // The network is no longer slow.
    }
    if (retired || "bye".equals(word) || call != null && answer.status() != Answer.OK && (call.ping() || shouldMove(answer.problem()))) {
      retire();
    }
    return call;
  }

  /** Behind a load balancer, a new stream may reach a coordinator that can serve. */
  private boolean shouldMove(ProblemException problem) {
    return problem != null && problem.local() && (problem.unavailable() ? now >= PING_MS : oneUrl && now >= MOVE_WHEN_FULL_MS);
  }

  /** Ends calls that have waited too long, and the stream if it is silent or idle. */
  private synchronized void tick() {
    now += TICK_MS;
    open.values().removeIf(call -> call.answer().isDone());
    for (Map.Entry<Long, Call> entry : new ArrayList<>(open.entrySet())) {
      Call call = entry.getValue();
      quiet |= now - Math.max(call.madeAt(), heardAt) >= QUIET_MS;
      if (now - call.madeAt() <= ANSWER_MS + slackMs) {
        break;
      }
      HttpTimeoutException late = new HttpTimeoutException("the coordinator did not answer in time");
      if (heardAt <= call.madeAt() || call.ping()) {
        end(late);
        return;
      }
      open.remove(entry.getKey());
      fail(List.of(call.answer()), late);
    }
    if (retired || now - usedAt > IDLE_MS) {
      retire();
    } else if (!pinging && now - pingedAt >= PING_MS) { // Callers may give up too soon to tell that the connection is dead.
      ping();
    }
  }
}
