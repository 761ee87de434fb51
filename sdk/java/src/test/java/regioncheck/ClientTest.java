package regioncheck;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientTest {
  private static final String PASSWORD = "unused";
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
    Path file = dir.resolve("keys.p12");
    assertEquals(0, new ProcessBuilder("keytool", "-genkeypair", "-keyalg", "EC", "-dname", "CN=test", "-ext", "san=ip:127.0.0.1,dns:checks.test",
        "-storepass", PASSWORD, "-keystore", file.toString()).start().waitFor());
    KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, PASSWORD.toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
  }

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
    threads.shutdownNow();
  }

  /** Starts a coordinator that gives the replies in order, and then repeats the last. A redirect's body is its target. */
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
        exchange.sendResponseHeaders(reply.status(), reply.body().length());
        exchange.getResponseBody().write(reply.body().getBytes(StandardCharsets.UTF_8));
        exchange.close();
      }
    });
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
  void goesOnFromCoordinatorsThatAreDeadSilentOrUnavailable() throws Exception {
    String dead = coordinator(OK);
    List<String> faulty = List.of(dead, coordinator(SILENCE), coordinator(problem(503, "unavailable", 0, false)), coordinator(new Reply(502, "<html>")));
    String well = coordinator(OK);
    servers.remove(0).stop(0);
    for (String url : faulty) {
      Client client = client(url, well);
      for (int call = 0; call < 2; call++) {
        assertEquals(new Challenge("t", "{\"challenge\":\"c\"}"), client.challenge(ASK));
      }
    }
    assertEquals(4, Set.copyOf(given).size());
  }

  @Test
  void leavesAnOverloadedCoordinatorAloneForAsLongAsItAsks() throws Exception {
    Reply full = problem(429, "overloaded", 600_000, false);
    Client client = client(coordinator(full), coordinator(OK));
    for (int call = 0; call < 6; call++) {
      client.challenge(ASK);
    }
    assertEquals(1, Collections.frequency(given, full));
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
      Coordinator paused = new Coordinator("https://" + box.address(), "key", tls, Map.of());
      box.forgotten = Pool.MOST_OPENING;
      long patience = Duration.ofSeconds(20).toNanos();
      for (int call = 0; call < 3 * Pool.MOST_OPENING; call++) {
        assertThrows(IOException.class, () -> paused.call("/", null, 1, System.nanoTime() + patience));
      }
      paused.call("/", null, patience, System.nanoTime() + patience);
      assertTrue(box.accepted.size() <= 2 * Pool.MOST_OPENING + 1, "a slow machine may outlast the first requests' grace, but not the next ones' too");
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
  void followsNoRedirectAndNeedsTls() throws Exception {
    Client client = client(coordinator(new Reply(307, coordinator(OK))));
    assertTrue(assertThrows(IOException.class, () -> client.challenge(ASK)).getMessage().contains("answered 307"));
    assertThrows(IOException.class, client::keys);
    assertFalse(given.contains(OK));
    assertThrows(IllegalArgumentException.class, () -> client("http://127.0.0.1"));
  }
}
