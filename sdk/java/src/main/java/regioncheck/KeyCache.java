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
 * A gate's copy of the published keys. It is used for five minutes at most, and renewed in the background after one.
 * One fetch runs at a time, and its result stands for a second, so that made-up key ids and outages cause few requests.
 */
final class KeyCache {
  private static final long LIFE_MS = 300_000;
  private static final long RENEW_AFTER_MS = 60_000;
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
  private volatile long endedMs;
  private FutureTask<Copy> latest;

  KeyCache(KeySource source, InstantSource clock) {
    this.source = source;
    this.clock = clock;
  }

  /** Returns null if no such key is published. */
  PublicKey get(String id) throws IOException, InterruptedException {
    Copy held = copy;
    long age = held == null ? Long.MAX_VALUE : since(held.fetchedMs());
    if (age < LIFE_MS && held.keys().containsKey(id)) {
      if (age >= RENEW_AFTER_MS) {
        renew();
      }
      return held.keys().get(id);
    }
    try {
      return renew().get(LONGEST_WAIT_MS, TimeUnit.MILLISECONDS).keys().get(id);
    } catch (TimeoutException e) {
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
    try {
      Copy fetched = new Copy(new HashMap<>(), clock.millis());
      for (Jwk key : Json.GSON.fromJson(source.fetch(), Jwks.class).keys()) {
        if ("OKP".equals(key.kty()) && "Ed25519".equals(key.crv())) {
          byte[] encoded = Base64.getUrlDecoder().decode(X509_PREFIX + key.x());
          fetched.keys().put(key.kid(), KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encoded)));
        }
      }
      copy = fetched;
      return fetched;
    } finally {
      endedMs = clock.millis();
    }
  }

  /** A clock that is set back must not keep a revoked key in use. */
  private long since(long thenMs) {
    long passed = clock.millis() - thenMs;
    return passed < 0 ? Long.MAX_VALUE : passed;
  }
}
