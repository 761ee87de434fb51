package regioncheck;

import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import javax.net.ssl.SSLContext;

/** One coordinator, as a client sees it. After a failure it is avoided, but for one trial call in each period, until it answers. */
final class Coordinator {
  private static final Duration AVOID_FOR = Duration.ofSeconds(5);

  private final Pool pool;
  /** Null unless the environment names one. */
  private final URI proxy;
  private final String url;
  private final String apiKey;
  private boolean failed;
  private long trialAt;

  Coordinator(String url, String apiKey, SSLContext tls, Map<String, String> environment) {
    this.url = url.strip().replaceFirst("/$", "");
    this.apiKey = apiKey;
    if (!this.url.startsWith("https://") || URI.create(this.url).getHost() == null) {
      throw new IllegalArgumentException("the coordinator URL \"" + url + "\" is not of the form https://HOST:PORT");
    }
    HttpClient.Builder http = HttpClient.newBuilder().sslContext(tls).version(HttpClient.Version.HTTP_1_1).followRedirects(HttpClient.Redirect.NEVER);
    this.proxy = Proxies.find(URI.create(this.url), environment);
    if (proxy != null) {
      http.proxy(ProxySelector.of(InetSocketAddress.createUnresolved(proxy.getHost(), proxy.getPort() < 0 ? 80 : proxy.getPort())));
    }
    this.pool = new Pool(http::build);
  }

  /** Says whether a new call should try the others first. */
  synchronized boolean avoid() {
    return failed && trialAt - System.nanoTime() > 0;
  }

  /** Posts the body, or with null gets the path. The times are as for {@link Pool#send}. */
  JsonObject call(String path, String body, long patience, long deadline) throws IOException, InterruptedException {
    noteCall();
    try {
      JsonObject answer = read(pool.send(request(path, body), patience, deadline));
      noteResult(Duration.ZERO);
      return answer;
    } catch (ProblemException e) {
      noteResult(e.local() ? e.retryAfter() : Duration.ZERO);
      throw e;
    } catch (IOException e) {
      noteResult(AVOID_FOR);
      throw e;
    }
  }

  private synchronized void noteCall() {
    trialAt = System.nanoTime() + AVOID_FOR.toNanos();
  }

  private synchronized void noteResult(Duration avoidFor) {
    failed = !avoidFor.isZero();
    trialAt = System.nanoTime() + avoidFor.toNanos();
  }

  private HttpRequest request(String path, String body) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
    if (body != null) {
      request.header("Authorization", "Bearer " + apiKey).header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofString(body));
    }
    if (proxy != null && proxy.getUserInfo() != null) { // The JDK sends this only in its request for a tunnel.
      request.header("Proxy-Authorization", "Basic " + Base64.getEncoder().encodeToString(proxy.getUserInfo().getBytes(StandardCharsets.UTF_8)));
    }
    return request.build();
  }

  private JsonObject read(HttpResponse<String> response) throws IOException {
    String strange = url + " answered " + response.statusCode() + ", and not as a coordinator does";
    try {
      JsonObject answer = Json.GSON.fromJson(response.body(), JsonObject.class);
      if (answer != null && response.statusCode() / 100 == 2) {
        return answer;
      }
      if (answer != null && response.statusCode() >= 400 && answer.has("code")) {
        throw new ProblemException(Json.GSON.fromJson(answer, ProblemException.Problem.class));
      }
    } catch (JsonParseException e) {
      throw new IOException(strange, e);
    }
    throw new IOException(strange);
  }
}
