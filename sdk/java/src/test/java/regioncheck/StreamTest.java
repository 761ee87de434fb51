package regioncheck;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StreamTest {
  private static SSLContext tls;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<AutoCloseable> sockets = new CopyOnWriteArrayList<>();
  private final AtomicInteger streams = new AtomicInteger();
  /** What the coordinators list. */
  private final List<String> listed = new CopyOnWriteArrayList<>();
  /** Each request's port and head. */
  private final List<String> requests = new CopyOnWriteArrayList<>();

  @BeforeAll
  static void makeCertificate(@TempDir Path dir) throws Exception {
    tls = Certificates.selfSigned(dir);
  }

  @AfterEach
  void stop() throws Exception {
    threads.shutdownNow();
    for (AutoCloseable socket : sockets) {
      socket.close();
    }
  }

  /** Starts a coordinator whose lines are a function of the stream's number, from 0, and of a call's word, id and JSON. Null is silence. */
  private String coordinator(SSLContext showing, BiFunction<Integer, String[], String> say) throws IOException {
    ServerSocket listener = showing.getServerSocketFactory().createServerSocket(0, 100, InetAddress.getByName("127.0.0.1"));
    sockets.add(listener);
    threads.submit(() -> {
      while (true) {
        Socket socket = listener.accept();
        threads.submit(() -> serve(socket, say));
      }
    });
    return "https://127.0.0.1:" + listener.getLocalPort();
  }

  private Void serve(Socket socket, BiFunction<Integer, String[], String> say) throws IOException {
    socket.setTcpNoDelay(true);
    DataInputStream in = new DataInputStream(socket.getInputStream());
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    while (!readHead(socket, in).startsWith("GET /v1/stream ")) {
      String body = Json.GSON.toJson(Map.of("urls", listed));
      out.write(("HTTP/1.1 200 OK\r\nContent-Length: " + body.length() + "\r\n\r\n" + body).getBytes(StandardCharsets.UTF_8));
    }
    int number = streams.getAndIncrement();
    out.writeBytes("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n\r\n");
    while (true) {
      for (String line : readMessage(in).split("\n")) {
        String said = say.apply(number, line.split(" ", 3));
        if (said != null) { // It comes in two fragments, with a ping between them.
          byte[] text = said.getBytes(StandardCharsets.UTF_8);
          out.write(new byte[] {1, 1, text[0], (byte) 0x89, 0, (byte) 0x80, 127});
          out.writeLong(text.length - 1);
          out.write(text, 1, text.length - 1);
        }
      }
    }
  }

  private String readHead(Socket socket, DataInputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", Math.max(0, head.length() - 4)) < 0) {
      head.append((char) in.readByte());
    }
    requests.add(socket.getLocalPort() + " " + head);
    return head.toString();
  }

  private static String readMessage(DataInputStream in) throws IOException {
    int first = in.readUnsignedByte();
    int length = in.readUnsignedByte() - 0x80;
    byte[] payload = new byte[length == 126 ? in.readUnsignedShort() : length];
    byte[] mask = in.readNBytes(4);
    in.readFully(payload);
    for (int i = 0; i < payload.length; i++) {
      payload[i] ^= mask[i % 4];
    }
    return first == 0x81 ? new String(payload, StandardCharsets.UTF_8) : readMessage(in);
  }

  private static String ok(String[] call, Object token) {
    return "ok " + call[1] + " {\"token\":\"" + token + "\"}\n";
  }

  private static Client client(String... urls) {
    return new Client(List.of(urls), "secret", tls, Duration.ofSeconds(60));
  }

  private static Ask ask(String region) {
    return new Ask("ann", "key", List.of(region));
  }

  @Test
  void manyCallsShareOneStreamAndEachGetsItsOwnAnswer() throws Exception {
    Client client = client(coordinator(tls, (stream, call) -> "ok " + call[1] + " " + call[2] + "\n"));
    List<Callable<Boolean>> calls = new ArrayList<>();
    client.submit("first", "[]");
    for (int i = 0; i < 100; i++) {
      String token = i + "é\n".repeat(30 * i);
      calls.add(() -> token.equals(client.submit(token, "[]").token()));
    }
    for (Future<Boolean> call : threads.invokeAll(calls)) {
      assertTrue(call.get());
    }
    assertTrue(streams.get() <= 2, "a slow machine may renew it once");
  }

  @Test
  void afterByeOrSilenceCallsTakeANewStream() throws Exception {
    Client client = client(coordinator(tls, (stream, call) -> stream == 1 ? null : (stream == 0 ? "news 0 {}\nbye 0 {}\n" : "") + ok(call, stream)));
    assertEquals("0", client.challenge(ask("A")).token());
    assertEquals("2", client.challenge(ask("A")).token());
  }

  @Test
  void learnsCoordinatorsOfItsOwnAuthorityAndSubmitsWhereItAsked(@TempDir Path dir) throws Exception {
    AtomicInteger made = new AtomicInteger();
    for (SSLContext showing : List.of(tls, tls, Certificates.selfSigned(dir), tls)) {
      int number = listed.size();
      listed.add(coordinator(showing, (stream, call) -> ok(call, number + " " + made.incrementAndGet())));
    }
    Client client = client(listed.get(0), listed.get(1));
    boolean learned = false;
    for (int region = 0; !learned; region++) {
      String token = client.challenge(ask("R" + region)).token();
      learned = token.startsWith("3 ") && client.submit(token, "[]").token().startsWith("3 ");
      Thread.sleep(10);
    }
    assertTrue(requests.stream().noneMatch(request -> request.startsWith(URI.create(listed.get(2)).getPort() + " ")));
    assertTrue(requests.stream().noneMatch(request -> request.contains("/v1/ready") && request.contains("secret")));
  }

  @Test
  void streamsBehindOneUrlMoveToTheCoordinatorsThatAreReady() throws Exception {
    String url = coordinator(tls, (stream, call) -> stream == 0 || stream > 3 ? ok(call, stream) : "problem " + call[1] + " {\"code\":\"unavailable\"}\n");
    Dialer dialer = new Dialer(URI.create(url), tls, Map.of());
    Lanes lanes = new Lanes(() -> Stream.start(dialer, "", true), Double.POSITIVE_INFINITY);
    for (int call = 0; call < 30; call++) {
      call(lanes, 0);
    }
    lanes.setWidth(3);
    for (int call = 0; call < 30 || streams.get() < 4; call++) {
      assertEquals("0", call(lanes, 0));
    }
    for (Set<String> used = new HashSet<>(); !used.containsAll(List.of("4", "5", "6"));) {
      used.add(call(lanes, 30_000));
    }
    assertTrue(Set.of("4", "5", "6").contains(call(lanes, 30_000)));
  }

  @Test
  void noAskFailsWhenEachOldStreamBreaksAtItsNextUse() throws Exception {
    AtomicInteger forgotten = new AtomicInteger();
    String url = coordinator(tls, (stream, call) -> stream < forgotten.get() ? "broken\n" : ok(call, stream));
    Transport transport = new Transport(url, "secret", tls, Map.of(), true);
    Callable<String> ask = () -> {
      CompletableFuture<Answer> answer = new CompletableFuture<>();
      transport.call(Transport.Kind.ASK, "{}", answer);
      return answer.get().read("").get("token").getAsString();
    };
    for (Set<String> used = new HashSet<>(); used.size() < 5;) {
      for (int call = 0; call < 40; call++) {
        used.add(ask.call());
      }
      transport.lanes.setWidth(4);
    }
    forgotten.set(streams.get());
    try {
      ask.call();
    } catch (ExecutionException e) {
      assertTrue(Integer.parseInt(ask.call()) >= forgotten.get(), "the client's one repeat gets a new connection");
    }
  }

  private static String call(Lanes lanes, double now) throws Exception {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    assertTrue(lanes.choose(now).send("ask", new byte[] {'{', '}'}, answer));
    return answer.get().read("").get("token").getAsString();
  }
}
