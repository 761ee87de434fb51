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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Calls a cluster from a tenant's backend. It is safe for concurrent use, so share one.
 *
 * <p>It takes the coordinators in rotation, tries another when one fails or is silent, and for a while tries that one last.
 * It follows no redirect, which would send the API key elsewhere, or fetch keys from there.
 */
public final class Client {
  /** It outlasts the ledger's election of a new leader. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);
  /** With one coordinator, a call that has had no answer for so long is repeated on another connection. */
  private static final Duration LONE_PATIENCE = Duration.ofSeconds(3);
  /** The least wait before a submission is repeated. */
  private static final Duration LEAST_PAUSE = Duration.ofMillis(100);

  private record Submission(String token, String[] reports) {}

  private final List<Coordinator> coordinators;
  private final Duration timeout;
  private final AtomicInteger rotation = new AtomicInteger(ThreadLocalRandom.current().nextInt());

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
    this.coordinators = urls.stream().distinct().map(url -> new Coordinator(url, apiKey.strip(), tls, environment)).toList();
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
    JsonObject challenge = call("/v1/challenges", ask.json().toString(), deadline());
    JsonElement token = challenge.remove("token");
    if (token == null) {
      throw new IOException("the answer is not a challenge");
    }
    return new Challenge(token.getAsString(), challenge.toString());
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
    while (true) {
      try {
        return Json.GSON.fromJson(call("/v1/verdicts", body, deadline), Verdict.class);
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
    return call("/v1/keys", null, deadline()).toString();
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

  /** Tries each coordinator until one gives an answer that another would not better. One that gave none gets a second try. */
  private JsonObject call(String path, String body, long deadline) throws IOException, InterruptedException {
    List<Coordinator> tries = inOrder();
    IOException failure = new HttpTimeoutException("the call's time is up");
    for (int i = 0; i < tries.size() && deadline - System.nanoTime() > 0; i++) {
      try {
        return tries.get(i).call(path, body, patience(i), deadline);
      } catch (ProblemException e) {
        // Going on after a second retry-later would multiply an overload.
        if (!e.local() || failure instanceof ProblemException) {
          throw e;
        }
        failure = e;
      } catch (IOException e) {
        failure = failure instanceof ProblemException ? failure : e;
        if (i < coordinators.size()) {
          tries.add(tries.get(i));
        }
      }
    }
    throw failure;
  }

  /** Returns how many nanoseconds of silence end the try with that index. */
  private long patience(int index) {
    if (coordinators.size() > 1) {
      return timeout.toNanos() / 4;
    }
    return index == 0 ? Math.min(LONE_PATIENCE.toNanos(), timeout.toNanos()) : timeout.toNanos();
  }

  private List<Coordinator> inOrder() {
    List<Coordinator> order = new ArrayList<>(coordinators);
    List<Coordinator> avoided = order.stream().filter(Coordinator::avoid).toList();
    order.removeAll(avoided);
    Collections.rotate(order, rotation.getAndIncrement());
    order.addAll(avoided);
    return order;
  }
}
