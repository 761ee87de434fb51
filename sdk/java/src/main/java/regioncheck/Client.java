package regioncheck;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Calls a cluster from a tenant's backend. It is safe for concurrent use, so share one.
 *
 * <p>It spreads calls over the nearest coordinators, and tries another when one fails or is slow. Given two or more, it learns the rest.
 * It follows no redirect, which would send the API key elsewhere, or fetch keys from there.
 */
public final class Client {
  /** It outlasts the ledger's election of a new leader. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);
  /** The least wait before a submission is repeated. */
  private static final Duration LEAST_PAUSE = Duration.ofMillis(100);
  /** Going on at once after "unavailable" costs so many successes, beyond a first burst, so that retries cannot multiply an outage's load. */
  private static final int SUCCESSES_PER_RETRY = 10;
  private static final int RETRY_BURST = 1000;

  /** How often a call that has no answer looks whether it should be hedged. */
  private static final int LOOK_MS = 20;

  private record Submission(String token, String[] reports) {}

  private record Reply(JsonObject json, Coordinator from) {}

  private final Pool pool;
  private final Learner learner;
  private final Issued issued = new Issued();
  /** Asks and submissions have one each, since a slow route to the ledger holds up only submissions. */
  private final Map<Transport.Kind, Hedger> hedgers = Map.of(Transport.Kind.ASK, new Hedger(), Transport.Kind.SUBMIT, new Hedger());
  private final Duration timeout;
  private final AtomicInteger retryDebt = new AtomicInteger();

  /** Trusts the JVM's own authorities, and gives each call 5 s. */
  public Client(List<String> urls, String apiKey) throws GeneralSecurityException {
    this(urls, apiKey, SSLContext.getDefault(), DEFAULT_TIMEOUT);
  }

  /** The timeout is for one call, with all its tries. */
  public Client(List<String> urls, String apiKey, SSLContext tls, Duration timeout) {
    this(urls, apiKey, tls, timeout, System.getProperty("https.proxyHost") == null ? System.getenv() : Map.of());
  }

  Client(List<String> urls, String apiKey, SSLContext tls, Duration timeout, Map<String, String> environment) {
    if (urls.isEmpty() || timeout.toMillis() <= 0) {
      throw new IllegalArgumentException("a client needs a coordinator's URL, and a timeout above zero");
    }
    if (apiKey.strip().chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException("the API key has a control character");
    }
    List<String> distinct = urls.stream().map(url -> url.strip().replaceFirst("/$", "")).distinct().toList();
    for (String url : distinct) {
      if (!Transport.isHttps(url)) {
        throw new IllegalArgumentException("the coordinator URL \"" + url + "\" is not of the form https://HOST:PORT");
      }
    }
    this.pool = new Pool(distinct, url -> new Transport(url, apiKey.strip(), tls, environment, distinct.size() == 1));
    this.learner = new Learner(pool);
    this.timeout = timeout;
  }

  /** Returns TLS settings that trust only the authorities in a PEM file, such as the cluster's own. */
  public static SSLContext trusting(Path pem) throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream in = Files.newInputStream(pem)) {
      for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), authority);
      }
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }

  /** Asks for a challenge. It does not wait out a retry-later, which it throws as a {@link ProblemException}. */
  public Challenge challenge(Ask ask) throws IOException, InterruptedException {
    int area = Dealer.areaOf(ask.json());
    learner.remind(Pool.now());
    Reply reply = call(Transport.Kind.ASK, ask.json().toString(), new Dealer.Wish(area, null), deadline());
    JsonElement token = reply.json().remove("token");
    if (token == null) {
      throw new IOException("the answer is not a challenge");
    }
    if (!pool.oneUrl) {
      issued.put(token.getAsString(), new Dealer.Wish(area, reply.from()));
    }
    return new Challenge(token.getAsString(), reply.json().toString());
  }

  /**
   * Hands in a prover's JSON array of reports, and returns the challenge's one verdict. It repeats the submission, after
   * the wait that the service asks for, until it gets the verdict or a refusal, or its time is up.
   */
  public Verdict submit(String token, String reports) throws IOException, InterruptedException {
    String body;
    try {
      body = Json.GSON.toJson(new Submission(token, Json.GSON.fromJson(reports, String[].class)));
    } catch (JsonParseException e) {
      throw new IOException("the reports are not a JSON array of strings", e);
    }
    long deadline = deadline();
    learner.remind(Pool.now());
    while (true) {
      try {
        return Json.GSON.fromJson(call(Transport.Kind.SUBMIT, body, issued.take(token), deadline).json(), Verdict.class);
      } catch (ProblemException e) {
        if (!e.retryLater() || !pause(e.retryAfter(), deadline)) {
          throw e;
        }
      } catch (IOException e) {
        if (!pause(LEAST_PAUSE, deadline)) {
          throw e;
        }
      }
    }
  }

  /** Fetches the JSON of the keys that verdicts are signed with. */
  public String keys() throws IOException, InterruptedException {
    return call(Transport.Kind.KEYS, null, Dealer.Wish.ANYWHERE, deadline()).json().toString();
  }

  private long deadline() {
    return System.nanoTime() + timeout.toNanos();
  }

  /** Sleeps at least so long, unless that would pass the deadline. The random part keeps callers from returning together. */
  private static boolean pause(Duration least, long deadline) throws InterruptedException {
    long nanos = (long) (Math.max(least.toNanos(), LEAST_PAUSE.toNanos()) * ThreadLocalRandom.current().nextDouble(1, 1.5));
    if (nanos >= deadline - System.nanoTime()) {
      return false;
    }
    TimeUnit.NANOSECONDS.sleep(nanos);
    return true;
  }

  private Reply call(Transport.Kind kind, String body, Dealer.Wish wish, long deadline) throws IOException, InterruptedException {
    Hedger hedger = pool.oneUrl ? null : hedgers.get(kind);
    try {
      return tryEach(kind, body, wish, hedger, deadline);
    } catch (ProblemException e) {
      if (hedger != null) {
        hedger.heed(e, Pool.now());
      }
      throw e;
    }
  }

  /** Tries coordinators until one gives an answer that another would not better. One that gave none gets a second try. */
  private Reply tryEach(Transport.Kind kind, String body, Dealer.Wish wish, Hedger hedger, long deadline) throws IOException, InterruptedException {
    List<Coordinator> tried = new ArrayList<>();
    List<Coordinator> broken = new ArrayList<>();
    boolean shed = false;
    IOException failure = new HttpTimeoutException("the call's time is up");
    for (int tries = 2 * pool.size(); tries > 0 && deadline - System.nanoTime() > 0; tries--) {
      Coordinator next = pool.choose(wish, tried, shed, c -> hedger == null || !hedger.avoids(c, Pool.now()), Pool.now());
      if (next == null) {
        break;
      }
      try (Flight first = new Flight(next, kind, body, wish.area())) {
        return hedger == null || failure instanceof ProblemException ? first.read(deadline) : hedged(first, hedger, deadline);
      } catch (ProblemException e) {
        if (!e.local() || e.unavailable() && !mayRetry()) {
          throw e;
        }
        shed |= !e.unavailable();
        failure = e;
        tried.add(next);
      } catch (IOException e) {
        failure = failure instanceof ProblemException ? failure : e;
        if (!(e instanceof Pool.Silence)) {
          (broken.contains(next) ? tried : broken).add(next);
        }
      }
    }
    throw failure;
  }

  /** If the call is late, a second coordinator gets it too, and the first answer counts. A failure of the second does not end the call. */
  private Reply hedged(Flight first, Hedger hedger, long deadline) throws IOException, InterruptedException {
    hedger.sent(first.to, first.sentAt);
    boolean late = false;
    while (!late && !endsBy(first.answer, Math.min(deadline - System.nanoTime(), LOOK_MS * 1_000_000L)) && deadline - System.nanoTime() > 0) {
      late = Pool.now() - first.sentAt >= hedger.delayMs(first.to.rtt) && hedger.spend(first.to, Pool.now());
    }
    Coordinator other = late ? pool.chooseBeside(first.to, first.sentAt, hedger) : null;
    if (other != null) {
      try (Flight second = new Flight(other, first.kind, first.body, 0)) {
        if (endsBy(CompletableFuture.anyOf(first.answer, second.answer), deadline - System.nanoTime()) && !first.answer.isDone()) {
          Reply reply = second.read(deadline);
          hedger.overtaken(first.to, Pool.now());
          return reply;
        }
      } catch (IOException e) {
        if (e instanceof ProblemException problem && !problem.local()) {
          hedger.heed(problem, Pool.now());
        }
      }
    }
    Reply reply = first.read(deadline);
    hedger.answered(first.to, Pool.now() - first.sentAt);
    return reply;
  }

  private static boolean endsBy(Future<?> event, long nanos) throws InterruptedException {
    try {
      event.get(nanos, TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException e) {
      return true;
    } catch (TimeoutException e) {
      return false;
    }
  }

  /** One call to one coordinator, which is sent as it is made. */
  private final class Flight implements AutoCloseable {
    final Coordinator to;
    final Transport.Kind kind;
    final String body;
    final double sentAt = Pool.now();
    final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private final int area;

    Flight(Coordinator to, Transport.Kind kind, String body, int area) {
      this.to = to;
      this.kind = kind;
      this.body = body;
      this.area = area;
      pool.begin(to, answer, sentAt);
      to.transport.call(kind, body, answer);
    }

    Reply read(long deadline) throws IOException, InterruptedException {
      try {
        JsonObject json = await(deadline).read(to.url);
        pool.succeeded(to, kind, area, sentAt);
        retryDebt.updateAndGet(debt -> Math.max(debt - 1, 0));
        return new Reply(json, to);
      } catch (IOException e) {
        pool.failed(to, e);
        throw e;
      } catch (TimeoutException e) {
        throw new HttpTimeoutException(to.url + " did not answer in time");
      }
    }

    private Answer await(long deadline) throws IOException, InterruptedException, TimeoutException {
      try {
        return answer.get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException io ? io : new IOException(e.getCause());
      }
    }

    @Override
    public void close() {
      answer.complete(null);
      pool.end(to, answer);
    }
  }

  private boolean mayRetry() {
    int most = (RETRY_BURST - 1) * SUCCESSES_PER_RETRY;
    return retryDebt.getAndUpdate(debt -> debt > most ? debt : debt + SUCCESSES_PER_RETRY) <= most;
  }
}
