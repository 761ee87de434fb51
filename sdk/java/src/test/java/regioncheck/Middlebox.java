package regioncheck;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Passes connections on to a server, as a firewall does. A forgotten one stays open, and carries nothing. */
final class Middlebox implements AutoCloseable {
  final List<Socket> accepted = new CopyOnWriteArrayList<>();
  /** The connections with a lower index are forgotten. */
  volatile int forgotten;
  /** If set, it acts as a proxy, and keeps the last request for a tunnel. */
  volatile boolean isProxy;
  volatile String tunnelRequest = "";
  volatile String tunnelAnswer = "HTTP/1.1 200 OK\r\n\r\n";

  private final ServerSocket listener = new ServerSocket(0, 1000, InetAddress.getByName("127.0.0.1"));
  private final ExecutorService threads = Executors.newCachedThreadPool();

  Middlebox(String serverUrl) throws IOException {
    threads.submit(() -> {
      while (true) {
        Socket client = listener.accept();
        int index = accepted.size();
        accepted.add(client);
        threads.submit(() -> serve(client, index, URI.create(serverUrl).getPort()));
      }
    });
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private Void serve(Socket client, int index, int port) throws IOException {
    if (isProxy) {
      StringBuilder request = new StringBuilder();
      while (request.indexOf("\r\n\r\n") < 0) {
        request.append((char) client.getInputStream().readNBytes(1)[0]);
      }
      tunnelRequest = request.toString();
      client.getOutputStream().write(tunnelAnswer.getBytes(StandardCharsets.US_ASCII));
    }
    try (Socket server = new Socket("127.0.0.1", port)) {
      threads.submit(() -> carry(server.getInputStream(), client, index));
      return carry(client.getInputStream(), server, index);
    }
  }

  private Void carry(InputStream from, Socket to, int index) throws IOException {
    byte[] buffer = new byte[4096];
    for (int size = from.read(buffer); size >= 0; size = from.read(buffer)) {
      if (index >= forgotten) {
        to.getOutputStream().write(buffer, 0, size);
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket client : accepted) {
      client.close();
    }
    threads.shutdown();
  }
}
