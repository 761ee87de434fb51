package regioncheck;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;

/** The connections to one URL: streams for the calls of checks, and plain requests for the rest. */
final class Transport {
  /** Soon enough to start afresh, since TCP alone would be slow to notice a healed network. */
  static final int PING_TIMEOUT_MS = 2000;
  /** With one URL, new calls wait no longer for a handshake, which a load balancer may have passed to a frozen coordinator. */
  private static final int REDIAL_MS = 2000;
  /** A longer body could end a stream. */
  private static final int MOST_STREAMED_BYTES = 16 << 10;
  /** Makes a ping fill a packet, so that it is lost wherever large packets are. The answer is padded too. */
  private static final String PADDING = "Padding: " + "x".repeat(1600) + "\r\n";

  /** A kind of call. One with no word is never sent on a stream. */
  enum Kind {
    ASK("ask", "/v1/challenges"), SUBMIT("submit", "/v1/verdicts"), KEYS(null, "/v1/keys");

    final String word;
    final String path;

    Kind(String word, String path) {
      this.word = word;
      this.path = path;
    }
  }

  final Lanes lanes;
  private final String authorization;
  private final Requests requests;
  /** Pings do not wait behind a flood of calls. */
  private final Requests pings;

  Transport(String url, String apiKey, SSLContext tls, Map<String, String> environment, boolean oneUrl) {
    Dialer dialer = new Dialer(URI.create(url), tls, environment);
    this.authorization = "Authorization: Bearer " + apiKey + "\r\n";
    this.requests = new Requests(dialer, Dialer.CONNECT_MS, Stream.ANSWER_MS);
    this.pings = new Requests(dialer, PING_TIMEOUT_MS, PING_TIMEOUT_MS);
    this.lanes = new Lanes(() -> Stream.start(dialer, authorization, oneUrl), oneUrl ? REDIAL_MS : Double.POSITIVE_INFINITY);
  }

  static boolean isHttps(String url) {
    try {
      return url.startsWith("https://") && new URI(url).getHost() != null;
    } catch (URISyntaxException e) {
      return false;
    }
  }

  /** Makes a call, and completes its answer. A caller that leaves completes it too. */
  void call(Kind kind, String body, CompletableFuture<Answer> answer) {
    call(kind, body, answer, 0);
  }

  private void call(Kind kind, String body, CompletableFuture<Answer> answer, int repeats) {
    Runnable plainly = () -> requests.send(kind.path, body == null ? "" : authorization, body, () -> { }, answer);
    byte[] bytes = kind.word == null ? null : body.getBytes(StandardCharsets.UTF_8);
    Stream stream = bytes == null || bytes.length > MOST_STREAMED_BYTES ? null : lanes.choose(Pool.now());
    if (stream == null) {
      plainly.run();
      return;
    }
    CompletableFuture<Answer> streamed = new CompletableFuture<>();
    answer.whenComplete((given, failure) -> streamed.complete(given));
    streamed.whenComplete((given, failure) -> {
      if (failure instanceof Stream.Refused refusal) {
        lanes.refuse(refusal);
        plainly.run();
      } else if (failure == null) {
        answer.complete(given);
      } else if (!(failure instanceof HttpTimeoutException) && lanes.takesRepeat(repeats)) {
        call(kind, body, answer, repeats + 1);
      } else {
        answer.completeExceptionally(failure);
      }
    });
    if (!stream.send(kind.word, bytes, streamed)) {
      call(kind, body, answer, repeats);
    }
  }

  /** It sends no API key, and runs `sending` once it has a connection. */
  CompletableFuture<Answer> ping(Runnable sending) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    pings.send("/v1/ready", PADDING, null, sending, answer);
    return answer;
  }

  CompletableFuture<Answer> list() {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    pings.send("/v1/coordinators", authorization, null, () -> { }, answer);
    return answer;
  }

  /** Gives up the connections of a coordinator that has fallen silent. New ones are quicker than TCP to notice a healed network. */
  void abandon(IOException cause) {
    lanes.end(cause);
    requests.dropIdle();
  }
}
