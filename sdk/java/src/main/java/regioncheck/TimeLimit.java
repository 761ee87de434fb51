package regioncheck;

import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Ends a wait with an HttpTimeoutException after a fixed time, even if what it waits for ignores an interrupt. */
record TimeLimit(Duration limit, ScheduledExecutorService alarms) {
  static final Executor THREADS = Executors.newCachedThreadPool(TimeLimit::daemon);
  /** It runs none of the tenant's code, so nothing can hold up an alarm. */
  private static final ScheduledThreadPoolExecutor ALARMS = new ScheduledThreadPoolExecutor(1, TimeLimit::daemon);

  static {
    ALARMS.setRemoveOnCancelPolicy(true);
  }

  TimeLimit(Duration limit) {
    this(limit, ALARMS);
  }

  /** Repeats a task that never blocks, until it is cancelled. */
  static Future<?> every(int millis, Runnable task) {
    return ALARMS.scheduleWithFixedDelay(task, millis, millis, TimeUnit.MILLISECONDS);
  }

  /** Waits for an event, and leaves it as it is if the time is up first. */
  void await(String what, CompletableFuture<?> event) throws GateException, IOException, InterruptedException {
    get(what, event.copy(), () -> { });
  }

  /** Runs the work on another thread, which is interrupted if the time is up or the caller leaves. */
  <T> T run(String what, Callable<T> work) throws GateException, IOException, InterruptedException {
    FutureTask<T> task = new FutureTask<>(work);
    return get(what, task, () -> THREADS.execute(task));
  }

  private <T> T get(String what, Future<T> result, Runnable start) throws GateException, IOException, InterruptedException {
    Future<?> alarm = alarms.schedule(() -> { result.cancel(true); }, limit.toMillis(), TimeUnit.MILLISECONDS);
    try {
      start.run();
      return result.get();
    } catch (CancellationException e) {
      throw new HttpTimeoutException(what + " did not end in " + limit.toSeconds() + " s");
    } catch (ExecutionException e) {
      throw rethrow(e.getCause());
    } finally {
      alarm.cancel(false);
      result.cancel(true);
    }
  }

  /** Throws another thread's failure if it is a refusal or unchecked. Any other is returned as an IOException, for the caller to throw. */
  static IOException rethrow(Throwable failure) throws GateException {
    if (failure instanceof GateException refusal) {
      throw refusal;
    }
    if (failure instanceof RuntimeException unchecked) {
      throw unchecked;
    }
    if (failure instanceof Error error) {
      throw error;
    }
    return failure instanceof IOException io ? io : new IOException(failure);
  }

  private static Thread daemon(Runnable work) {
    Thread thread = new Thread(work, "regioncheck");
    thread.setDaemon(true);
    return thread;
  }
}
