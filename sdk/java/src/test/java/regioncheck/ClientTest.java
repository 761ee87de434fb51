package regioncheck;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientTest {
  private static final Ask ASK = new Ask("ann", "ed25519:ann", List.of("US-CO"));
  private static final Reply OK = new Reply(200, "{'token': 't', 'challenge': 'c'}");
  private static final Reply SILENCE = new Reply(0, "");
  private static SSLContext tls;

  private record Reply(int status, String body) {}

  private final List<HttpsServer> servers = new ArrayList<>();
  private final List<Reply> given = new CopyOnWriteArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  /** No request is answered until so many have come. */
  private volatile CountDownLatch together = new CountDownLatch(0);

  @BeforeAll
  static void makeCertificate(@TempDir Path dir) throws Exception {
    tls = Certificates.selfSigned(dir);
  }

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
    threads.shutdownNow();
  }

  /** Starts a coordinator that takes no stream, gives the replies in order, and then repeats the last. A redirect's body is its target. */
  private String coordinator(Reply... replies) throws IOException {
    HttpsServer server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.setExecutor(threads);
    AtomicInteger calls = new AtomicInteger();
    server.createContext("/", exchange -> {
      exchange.getRequestBody().readAllBytes();
      together.countDown();
      assertDoesNotThrow(() -> together.await());
      Reply reply = replies[Math.min(calls.getAndIncrement(), replies.length - 1)];
      given.add(reply);
      if (reply != SILENCE) {
        exchange.getResponseHeaders().add("Location", reply.body());
        exchange.sendResponseHeaders(reply.status(), reply == OK ? 0 : reply.body().length()); // 0 is in chunks.
        exchange.getResponseBody().write(reply.body().getBytes(StandardCharsets.UTF_8));
        exchange.close();
      }
    });
    for (String path : List.of("/v1/stream", "/v1/coordinators", "/v1/ready")) {
      server.createContext(path, exchange -> {
        exchange.sendResponseHeaders("/v1/ready".equals(path) ? 200 : 404, -1);
        exchange.close();
      });
    }
    server.start();
    servers.add(server);
    return "https://127.0.0.1:" + server.getAddress().getPort();
  }

  private static Client client(String... urls) {
    return new Client(List.of(urls), "key", tls, Duration.ofSeconds(20));
  }

  private static Reply problem(int status, String code, long retryAfterMs, boolean everywhere) {
    return new Reply(status, Json.GSON.toJson(new ProblemException.Problem(status, code, "", retryAfterMs, everywhere)));
  }

  @Test
  void goesOnFromCoordinatorsThatAreDeadSilentFullOrUnavailable() throws Exception {
    String well = coordinator(OK);
    for (Reply fault : List.of(SILENCE, problem(503, "unavailable", 0, false), problem(429, "overloaded", 5000, false), new Reply(502, "<html>"))) {
      String faulty = coordinator(fault);
      for (int region = 0; !given.contains(fault); region++) { // A new client's first call goes by its region alone.
        assertEquals(new Challenge("t", "{\"challenge\":\"c\"}"), client(faulty, well).challenge(new Ask("ann", "key", List.of("R" + region))));
      }
    }
    String dead = coordinator(OK);
    servers.remove(servers.size() - 1).stop(0);
    for (int region = 0; region < 10; region++) {
      assertEquals("t", client(dead, well).challenge(new Ask("ann", "key", List.of("R" + region))).token());
    }
  }

  @Test
  void aLateCallAlsoGoesToASecondCoordinator() throws Exception {
    List<String> urls = List.of(coordinator(OK), coordinator(OK));
    client(urls.get(0)).challenge(ASK); // A cold JVM is slow to make its first handshake.
    together = new CountDownLatch(2);
    Client client = new Client(urls, "key", tls, Duration.ofMillis(Stream.ANSWER_MS - 1)); // It has no time to give one up.
    assertEquals("t", client.submit("t", "[]").token());
  }

  @Test
  void hedgesHaveABudgetButForThoseOfASlowCoordinatorAndPauseAfterARetryLater() {
    Hedger hedger = new Hedger();
    Coordinator c = new Coordinator("https://c1.test", null, false);
    assertEquals(50, IntStream.range(0, 100).filter(i -> hedger.spend(c, 0)).count());
    IntStream.range(0, 3).forEach(i -> hedger.overtaken(c, 0));
    assertTrue(hedger.spend(c, 0) && hedger.avoids(c, 499) && !hedger.avoids(c, 500));
    hedger.sent(c, 500);
    assertTrue(hedger.avoids(c, 1499));
    hedger.heed(new Answer(429, problem(429, "overloaded", 700, true).body()).problem(), 0);
    assertTrue(!hedger.spend(c, 1699) && hedger.spend(c, 1700));
    c.rtt = 10;
    assertTrue(!hedger.isStalled(c, 559) && hedger.isStalled(c, 560));
    hedger.answered(c, 10);
    assertFalse(hedger.isSlow(c) || hedger.isStalled(c, 560));
  }

  @Test
  void anAsksRetryLaterGoesToTheCaller() throws Exception {
    Reply full = problem(429, "overloaded", 700, true);
    Client client = client(coordinator(full), coordinator(full));
    assertEquals(Duration.ofMillis(700), assertThrows(ProblemException.class, () -> client.challenge(ASK)).retryAfter());
    assertEquals(List.of(full), given);
  }

  @Test
  void aSubmissionWaitsOutARetryLaterButNotARefusal() throws Exception {
    Client client = client(coordinator(OK, problem(503, "unavailable", 900, false), OK, problem(410, "challenge_expired", 0, false)));
    client.keys();
    long began = System.nanoTime();
    assertEquals("t", client.submit("t", "[]").token());
    assertTrue(System.nanoTime() - began >= 900e6);
    assertEquals("challenge_expired", assertThrows(ProblemException.class, () -> client.submit("t", "[]")).code());
    assertThrows(IOException.class, () -> client.submit("t", "[], \"token\": \"other\""));
    assertEquals(4, given.size());
  }

  @Test
  void aSilentCoordinatorCausesFewHandshakesAndIsUsedAgain() throws Exception {
    try (Middlebox box = new Middlebox(coordinator(OK))) {
      Requests paused = new Requests(new Dialer(URI.create("https://" + box.address()), tls, Map.of()), 5000, 20_000);
      box.forgotten = Requests.MOST_OPENING;
      for (int call = 0; call < 3 * Requests.MOST_OPENING; call++) {
        paused.send("/", "", null, () -> { }, CompletableFuture.completedFuture(null));
      }
      while (box.accepted.size() < Requests.MOST_OPENING) {
        Thread.sleep(10);
      }
      CompletableFuture<Answer> answer = new CompletableFuture<>();
      paused.send("/", "", null, () -> { }, answer);
      assertEquals(200, answer.get().status());
      assertTrue(box.accepted.size() <= 2 * Requests.MOST_OPENING + 1, "a slow machine may outlast the first handshakes, but not the next ones too");
    }
  }

  @Test
  void leavesConnectionsThatAFirewallHasForgotten() throws Exception {
    try (Middlebox box = new Middlebox(coordinator(OK))) {
      Client client = client("https://" + box.address());
      together = new CountDownLatch(5);
      for (Future<String> call : threads.invokeAll(Collections.<Callable<String>>nCopies(5, client::keys))) {
        call.get();
      }
      box.forgotten = box.accepted.size();
      assertTrue(client.keys().contains("token"));
      assertEquals("t", client.challenge(ASK).token());
    }
  }

  @Test
  void goesThroughTheProxyThatTheEnvironmentNames() throws Exception {
    try (Middlebox proxy = new Middlebox(coordinator(OK))) {
      proxy.isProxy = true;
      Client client = new Client(List.of("https://checks.test"), "key", tls, Duration.ofSeconds(20), Map.of("HTTPS_PROXY", proxy.address()));
      assertEquals("t", client.challenge(ASK).token());
      assertTrue(proxy.tunnelRequest.startsWith("CONNECT checks.test:443 "));
    }
    assertThrows(IllegalArgumentException.class, () -> Proxies.find(URI.create("https://checks.test"), Map.of("ALL_PROXY", "socks5://proxy.test")));
  }

  @Test
  void takesNoAnswerOfAProxyForACoordinators() throws Exception {
    String body = "{\"status\": 400, \"code\": \"bad_previous\", \"keys\": []}";
    for (int status : List.of(200, 403, 407, 502)) {
      try (Middlebox proxy = new Middlebox(coordinator(OK))) {
        proxy.isProxy = true;
        proxy.tunnelAnswer = "HTTP/1.1 " + status + " No\r\nContent-Type: application/problem+json\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        Client client = new Client(List.of("https://checks.test"), "key", tls, Duration.ofSeconds(20), Map.of("HTTPS_PROXY", proxy.address()));
        assertFalse(assertThrows(IOException.class, () -> client.challenge(ASK)) instanceof ProblemException);
        assertFalse(assertThrows(IOException.class, client::keys) instanceof ProblemException);
        assertTrue(proxy.tunnelRequest.startsWith("CONNECT "));
      }
    }
    assertEquals(List.of(), given);
  }

  @Test
  void refusesAnAskWithHalfOfACharacter() {
    String whole = "ann" + Character.toString(0x1F600);
    Ask ask = new Ask(whole, "key", List.of("US"));
    assertThrows(IllegalArgumentException.class, () -> new Ask(whole.substring(0, 4), "key", List.of("US")));
    assertThrows(IllegalArgumentException.class, () -> ask.context(whole.substring(4)));
    assertThrows(IllegalArgumentException.class, () -> ask.set("regions", List.of("US", whole.substring(4))));
  }

  @Test
  void noProxyTakesDomainsAddressesPrefixesAndPorts() {
    assertProxied(false, "c1.corp.test", "*", "corp.test", ".corp.test", "*.corp.test", "x, C1.Corp.Test", "corp.test:443");
    assertProxied(true, "c1.corp.test", "", "orp.test", ".c1.corp.test", "corp.test:80", "10.0.0.0/8");
    assertProxied(false, "10.9.0.11:8443", "10.0.0.0/8", "10.9.0.11", "10.9.0.11:8443");
    assertProxied(true, "10.9.0.11:8443", "10.9.0.1", "11.0.0.0/8", "10.0.0.0/", "10.0.0.0/99", "::/0");
    assertProxied(false, "[2001:db8::11]", "2001:db8::11", "2001:db8::/32", "[2001:db8::11]", "[2001:db8::11]:443");
    assertProxied(true, "[2001:db8::11]", "2001:db8::1", "[2001:db8::11]:80");
    assertProxied(false, "127.0.0.2", "");
  }

  private static void assertProxied(boolean proxied, String host, String... entries) {
    for (String entry : entries) {
      URI proxy = Proxies.find(URI.create("https://" + host), Map.of("HTTPS_PROXY", "proxy.test:3128", "NO_PROXY", entry));
      assertEquals(proxied ? URI.create("http://proxy.test:3128") : null, proxy, host + " with " + entry);
    }
  }

  @Test
  void refusesACertificateForAnotherName() throws Exception {
    try (Middlebox proxy = new Middlebox(coordinator(OK))) {
      proxy.isProxy = true;
      Client client = new Client(List.of("https://other.test"), "key", tls, Duration.ofSeconds(20), Map.of("HTTPS_PROXY", proxy.address()));
      assertThrows(SSLHandshakeException.class, () -> client.challenge(ASK));
      assertEquals(List.of(), given);
    }
  }

  @Test
  void triesEveryAddressOfAName() throws Exception {
    List<InetAddress> addresses = List.of(InetAddress.getByName("127.0.0.1"), InetAddress.getByName("127.0.0.2"));
    assertEquals(List.of(addresses.get(1), addresses.get(0)), Dialer.inTurn(addresses, 1));
    try (Socket made = Dialer.connectAny(Dialer.inTurn(addresses, 1), URI.create(coordinator(OK)).getPort(), 20_000)) {
      assertEquals(addresses.get(0), made.getInetAddress());
    }
  }

  @Test
  void followsNoRedirectAndNeedsTls() throws Exception {
    Client client = client(coordinator(new Reply(307, coordinator(OK))));
    assertTrue(assertThrows(IOException.class, () -> client.challenge(ASK)).getMessage().contains("answered 307"));
    assertThrows(IOException.class, client::keys);
    assertFalse(given.contains(OK));
    assertThrows(IllegalArgumentException.class, () -> client("http://127.0.0.1"));
  }
}
