package regioncheck;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** Makes TLS connections to one URL. The JDK's HTTP client cannot serve, since it tries only the first address of a name. */
final class Dialer {
  /** Allows for a slow resolver, a proxy and several lost packets. With another coordinator to turn to, it is not waited out. */
  static final int CONNECT_MS = 30_000;
  /** How long one address may be silent before the next is tried beside it. */
  private static final int NEXT_ADDRESS_MS = 100;

  private record Outcome(Socket socket, IOException failure) {}

  private final URI url;
  private final SSLContext tls;
  /** Null unless the environment names one. */
  private final URI proxy;
  private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  Dialer(URI url, SSLContext tls, Map<String, String> environment) {
    this.url = url;
    this.tls = tls;
    this.proxy = Proxies.find(url, environment);
  }

  /** Each step has so long. */
  Connection dial(int timeoutMs) throws IOException, InterruptedException {
    long began = System.nanoTime();
    InetSocketAddress via = proxyAddress();
    int port = url.getPort() < 0 ? 443 : url.getPort();
    InetAddress[] addresses = InetAddress.getAllByName(via == null ? url.getHost() : via.getHostString());
    Socket raw = connectAny(inTurn(List.of(addresses), turn.getAndIncrement()), via == null ? port : via.getPort(), timeoutMs);
    try {
      raw.setTcpNoDelay(true);
      raw.setSoTimeout(timeoutMs);
      if (via != null) {
        tunnel(raw, url.getHost() + ":" + port);
      }
      SSLSocket secure = (SSLSocket) tls.getSocketFactory().createSocket(raw, url.getHost().replaceAll("[\\[\\]]", ""), port, true);
      SSLParameters parameters = secure.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      secure.setSSLParameters(parameters);
      secure.startHandshake();
      return new Connection(url, raw, secure, (int) TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began));
    } catch (IOException | RuntimeException e) {
      Connection.close(raw);
      throw e;
    }
  }

  private InetSocketAddress proxyAddress() {
    if (proxy != null) {
      return InetSocketAddress.createUnresolved(proxy.getHost(), proxy.getPort() < 0 ? 80 : proxy.getPort());
    }
    ProxySelector own = ProxySelector.getDefault();
    List<Proxy> named = own == null ? List.of() : own.select(url);
    return !named.isEmpty() && named.get(0).type() == Proxy.Type.HTTP ? (InetSocketAddress) named.get(0).address() : null;
  }

  private void tunnel(Socket raw, String target) throws IOException {
    String request = "CONNECT " + target + " HTTP/1.1\r\nHost: " + target + "\r\n";
    if (proxy != null && proxy.getUserInfo() != null) {
      request += "Proxy-Authorization: Basic " + Base64.getEncoder().encodeToString(proxy.getUserInfo().getBytes(StandardCharsets.UTF_8)) + "\r\n";
    }
    raw.getOutputStream().write((request + "\r\n").getBytes(StandardCharsets.US_ASCII));
    int status = Connection.readHead(raw.getInputStream()).status();
    if (status / 100 != 2) {
      throw new IOException("the proxy answered " + status + " for " + target);
    }
  }

  /** Puts first the addresses of the IP version that the resolver prefers, rotated so that connections are spread over them. */
  static List<InetAddress> inTurn(List<InetAddress> addresses, int turn) {
    List<InetAddress> order = new ArrayList<>(addresses.stream().filter(addresses.get(0).getClass()::isInstance).toList());
    order.sort(Comparator.comparing(InetAddress::getHostAddress));
    Collections.rotate(order, turn);
    order.addAll(addresses.stream().filter(address -> !order.contains(address)).toList());
    return order;
  }

  /** Returns the first connection that is made, or throws the last failure. */
  static Socket connectAny(List<InetAddress> addresses, int port, int timeoutMs) throws IOException, InterruptedException {
    BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
    List<Socket> begun = new ArrayList<>();
    try {
      for (int failed = 0; ;) {
        if (begun.size() < addresses.size()) {
          InetSocketAddress to = new InetSocketAddress(addresses.get(begun.size()), port);
          Socket socket = new Socket(Proxy.NO_PROXY);
          begun.add(socket);
          TimeLimit.THREADS.execute(() -> outcomes.add(connect(socket, to, timeoutMs)));
        }
        Outcome outcome = begun.size() < addresses.size() ? outcomes.poll(NEXT_ADDRESS_MS, TimeUnit.MILLISECONDS) : outcomes.take();
        if (outcome != null && outcome.failure() == null) {
          begun.remove(outcome.socket());
          return outcome.socket();
        }
        if (outcome != null && ++failed == addresses.size()) {
          throw outcome.failure();
        }
      }
    } finally {
      begun.forEach(Connection::close);
    }
  }

  private static Outcome connect(Socket socket, InetSocketAddress to, int timeoutMs) {
    try {
      socket.connect(to, timeoutMs);
      return new Outcome(socket, null);
    } catch (IOException e) {
      return new Outcome(socket, e);
    }
  }
}
