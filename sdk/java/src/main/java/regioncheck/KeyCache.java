package regioncheck;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.time.InstantSource;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A gate's copy of the published keys. It is renewed in the background, and is used only if a fetch that began in the last minute has
 * ended or run out of time. So only a gate that has just found itself cut off uses older keys, for five minutes at most.
 * One fetch runs at a time, and its result stands for a second, so that made-up key ids and outages cause few requests.
 */
final class KeyCache {
  private static final long LIFE_MS = 300_000;
  private static final long RENEW_AFTER_MS = 30_000;
  private static final long ASK_WITHIN_MS = 60_000;
  private static final long PAUSE_MS = 1000;
  private static final long LONGEST_WAIT_MS = 5000;
  /** What X.509 puts before an Ed25519 key, in base64url. */
  private static final String X509_PREFIX = "MCowBQYDK2VwAyEA";

  private record Jwk(String kid, String kty, String crv, String x) {}

  private record Jwks(List<Jwk> keys) {}

  private record Copy(Map<String, PublicKey> keys, long fetchedMs) {}

  private final KeySource source;
  private final InstantSource clock;
  private volatile Copy copy;
  /** When the latest fetch that has ended began, or the latest wait that ran out of time. */
  private volatile long triedMs;
  private volatile long endedMs;
  private FutureTask<Copy> latest;

  KeyCache(KeySource source, InstantSource clock) {
    this.source = source;
    this.clock = clock;
  }

  /** Returns null if no such key is published. */
  PublicKey get(String id) throws IOException, InterruptedException {
    // This is read first, since a fetch sets it after its copy.
    boolean hasAsked = since(triedMs) < ASK_WITHIN_MS;
    PublicKey key = held(id, LIFE_MS);
    if (hasAsked && key != null) {
      if (held(id, RENEW_AFTER_MS) == null) {
        renew();
      }
      return key;
    }
    try {
      return awaitFetch(id);
    } catch (IOException e) {
      key = held(id, LIFE_MS);
      if (key == null) {
        throw e;
      }
      return key;
    }
  }

  private PublicKey held(String id, long maxAgeMs) {
    Copy held = copy;
    return held != null && since(held.fetchedMs()) < maxAgeMs ? held.keys().get(id) : null;
  }

  private PublicKey awaitFetch(String id) throws IOException, InterruptedException {
    long beganMs = clock.millis();
    try {
      return renew().get(LONGEST_WAIT_MS, TimeUnit.MILLISECONDS).keys().get(id);
    } catch (TimeoutException e) {
      triedMs = beganMs;
      throw new IOException("fetch the published keys: no answer in " + LONGEST_WAIT_MS + " ms", e);
    } catch (ExecutionException e) {
      throw new IOException("fetch the published keys: " + e.getCause(), e.getCause());
    }
  }

  private synchronized Future<Copy> renew() {
    if (latest == null || latest.isDone() && since(endedMs) >= PAUSE_MS) {
      latest = new FutureTask<>(this::fetch);
      Thread fetcher = new Thread(latest, "regioncheck-keys");
      fetcher.setDaemon(true);
      fetcher.start();
    }
    return latest;
  }

  private Copy fetch() throws IOException, InterruptedException, GeneralSecurityException {
    Copy fetched = new Copy(new HashMap<>(), clock.millis());
    try {
      for (Jwk key : Json.GSON.fromJson(source.fetch(), Jwks.class).keys()) {
        if ("OKP".equals(key.kty()) && "Ed25519".equals(key.crv())) {
          byte[] encoded = Base64.getUrlDecoder().decode(X509_PREFIX + key.x());
          fetched.keys().put(key.kid(), KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encoded)));
        }
      }
      copy = fetched;
      return fetched;
    } finally {
      triedMs = fetched.fetchedMs();
      endedMs = clock.millis();
    }
  }

  /** A clock that is set back must not keep a revoked key in use. */
  private long since(long thenMs) {
    long passed = clock.millis() - thenMs;
    return passed < 0 ? Long.MAX_VALUE : passed;
  }
}
