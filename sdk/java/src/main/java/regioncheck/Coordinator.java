package regioncheck;

import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One coordinator, as a client sees it. After a failure it is avoided, but for one trial call in each period, until it answers. */
final class Coordinator {
  private static final Duration AVOID_FOR = Duration.ofSeconds(5);

  private final HttpClient http;
  private final String url;
  private final String apiKey;
  private boolean failed;
  private long trialAt;

  Coordinator(HttpClient http, String url, String apiKey) {
    this.http = http;
    this.url = url.strip().replaceFirst("/$", "");
    this.apiKey = apiKey;
    if (!this.url.startsWith("https://") || URI.create(this.url).getHost() == null) {
      throw new IllegalArgumentException("the coordinator URL \"" + url + "\" is not of the form https://HOST:PORT");
    }
  }

  /** Says whether a new call should try the others first. */
  synchronized boolean avoid() {
    return failed && trialAt - System.nanoTime() > 0;
  }

  /** Posts the body, or with null gets the path. The time covers the whole answer. */
  JsonObject call(String path, String body, long nanos) throws IOException, InterruptedException {
    noteCall();
    try {
      JsonObject answer = read(send(path, body, nanos));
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

  private HttpResponse<String> send(String path, String body, long nanos) throws IOException, InterruptedException {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
    if (body != null) {
      request.header("Authorization", "Bearer " + apiKey).header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofString(body));
    }
    Future<HttpResponse<String>> response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    try {
      return response.get(nanos, TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw new IOException(url + ": " + e.getCause(), e.getCause());
    } catch (TimeoutException e) {
      throw new HttpTimeoutException(url + " did not answer in time");
    } finally {
      response.cancel(true);
    }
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
