package regioncheck;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Plays the sequences of events that the sessions of the other languages play too. */
class SessionTableTest {
  @TestFactory
  Stream<DynamicTest> givesTheTablesAnswers() throws IOException {
    return Issuer.sequences(Issuer.object(Files.readString(Path.of("../../api/session-cases.json"))).get("cases"), steps -> {
      Play play = new Play();
      for (String[] words : steps) {
        play.take(words);
      }
      assertNull(play.checks.peek());
    });
  }

  /** One case, on the issuer's clock. It is also its sessions' store. */
  private static final class Play implements PreviousStore {
    /** Only a case that fails waits this long. */
    private static final long PATIENCE_SECONDS = 20;

    private record Check(JsonObject ask, CompletableFuture<String> answer) {}

    private record Timer(Runnable task, Instant due, Future<?> handle) {}

    /** Notes each timer, and runs none. */
    private final class Timers extends ScheduledThreadPoolExecutor {
      private final List<Timer> set = new CopyOnWriteArrayList<>();
      private final List<Thread> setters = new CopyOnWriteArrayList<>();

      Timers() {
        super(0, task -> null);
      }

      @Override
      public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
        ScheduledFuture<?> handle = super.schedule(task, delay, unit);
        set.add(new Timer(task, issuer.now.plusMillis(unit.toMillis(delay)), handle));
        setters.add(Thread.currentThread());
        return handle;
      }

      /** Removes and returns those that are due by then. */
      List<Timer> takeDue(Instant then) {
        List<Timer> due = set.stream().filter(timer -> !timer.due().isAfter(then) && !timer.handle().isCancelled()).toList();
        set.removeAll(due);
        return due;
      }
    }

    private final Issuer issuer = new Issuer();
    private final Timers timers = new Timers();
    private final Timers alarms = new Timers();
    private final BlockingQueue<Check> checks = new LinkedBlockingQueue<>();
    private final List<String> verdicts = new CopyOnWriteArrayList<>();
    private final Map<String, Future<String>> calls = new HashMap<>();
    private Session session = open();
    private Check running;
    private Future<?> refresh = CompletableFuture.completedFuture(null);
    private volatile String stored;
    private volatile boolean storeDown;
    private volatile boolean storeBehind;
    private volatile boolean storeRaced;

    @Override
    public String load() throws IOException {
      if (storeDown) {
        throw new IOException("store_down");
      }
      return stored;
    }

    @Override
    public boolean swap(String old, String next) throws IOException {
      if (storeRaced) {
        storeRaced = false;
        stored = newVerdict("REJECTED");
      }
      boolean swaps = old.equals(Objects.requireNonNullElse(load(), "")) && !storeBehind;
      if (swaps) {
        stored = next;
      }
      return swaps;
    }

    private Session open() {
      return new Session(issuer.gate, List.of(Issuer.WANT), new Limits(2500), this::check, timers, this, new TimeLimit(Session.STEP_LIMIT, alarms));
    }

    /** It ignores an interrupt, as a read from a socket does. */
    private Verdict check(Ask ask) throws IOException {
      Check check = new Check(ask.json(), new CompletableFuture<>());
      checks.add(check);
      String with = check.answer().join();
      if (Set.of("CONFIRMED", "REJECTED").contains(with)) {
        newVerdict(with);
      } else if (!"replay".equals(with)) {
        throw new ProblemException(new ProblemException.Problem("overloaded".equals(with) ? 429 : 400, with, "", 0, false));
      }
      return new Verdict(verdicts.get("replay".equals(with) ? 0 : verdicts.size() - 1), "", "US-CO", "", "", null);
    }

    private String newVerdict(String outcome) {
      String token = issuer.token(Issuer.HEADER, 0, Json.GSON.toJsonTree(Map.of("outcome", outcome, "seq", verdicts.size() + 1)));
      verdicts.add(token);
      return token;
    }

    void take(String[] words) throws Exception {
      Session called = session;
      switch (words[0]) {
        case "locate" -> calls.put(words[1], start(() -> say(() -> called.locate(address(words[2])))));
        case "recheck" -> calls.put(words[1], start(() -> say(() -> called.recheck(address(words[2]), Trigger.MOVEMENT))));
        case "asks" -> assertEquals(words[1] + " " + words[2], nextAsk());
        case "answer" -> {
          running.answer().complete(words[1]);
          refresh.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
        }
        case "ends" -> assertEquals(words[2], calls.get(words[1]).get(PATIENCE_SECONDS, TimeUnit.SECONDS), words[1]);
        case "wait" -> {
          issuer.now = issuer.now.plusSeconds(Long.parseLong(words[1]));
          assertEquals(List.of(), timers.takeDue(issuer.now));
          alarms.takeDue(issuer.now).forEach(alarm -> alarm.task().run());
          refresh.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
        }
        case "timer" -> {
          Timer timer = timers.takeDue(Instant.MAX).get(0);
          issuer.now = timer.due();
          refresh = start(Executors.callable(timer.task()));
        }
        case "close" -> session.close();
        case "open" -> {
          session = open();
        }
        case "saved" -> {
          stored = "verdict".equals(words[1]) ? newVerdict("REJECTED") : "";
        }
        case "store" -> {
          storeDown = "down".equals(words[1]);
          storeBehind = "behind".equals(words[1]);
          storeRaced = "raced".equals(words[1]);
        }
        default -> throw new AssertionError(words[0]);
      }
    }

    private String nextAsk() throws InterruptedException {
      running = checks.poll(PATIENCE_SECONDS, TimeUnit.SECONDS);
      assertNotNull(running, "no check began");
      JsonObject ask = running.ask();
      String trigger = ask.has("trigger") ? ask.get("trigger").getAsString() : "-";
      return trigger + " " + (ask.has("previous") ? verdicts.indexOf(ask.get("previous").getAsString()) + 1 : "-");
    }

    /** Returns once the work has ended, or has its place in the session's queue, where it sets an alarm. */
    private <T> Future<T> start(Callable<T> work) {
      FutureTask<T> task = new FutureTask<>(work);
      Thread thread = new Thread(task);
      thread.setDaemon(true);
      thread.start();
      while (!task.isDone() && !alarms.setters.contains(thread)) {
        LockSupport.parkNanos(100_000);
      }
      return task;
    }

    private static String address(String place) {
      return "home".equals(place) ? "192.0.2.1" : "192.0.2.2";
    }

    private static String say(Callable<Location> call) throws Exception {
      try {
        return call.call().result().name().toLowerCase(Locale.ROOT);
      } catch (GateException e) {
        return e.code().name().toLowerCase(Locale.ROOT);
      } catch (ProblemException e) {
        return e.code();
      } catch (HttpTimeoutException e) {
        return "timeout";
      } catch (IllegalStateException e) {
        return "closed";
      } catch (IOException e) {
        return e.getMessage().contains("still loads") ? "store_behind" : e.getMessage();
      }
    }
  }
}
