package regioncheck;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One HTTP/1.1 connection, for one request at a time. */
final class Connection {
  /** Far more than a coordinator sends at once. */
  static final int MOST_BYTES = 64 << 20;
  private static final int MOST_LINE_BYTES = 16 << 10;
  private static final int MOST_HEADERS = 256;
  private static final Pattern STATUS = Pattern.compile("HTTP/1\\.[01] (\\d{3})( .*)?");

  /** The start of a response. Its headers' names are in lower case. */
  record Head(int status, Map<String, String> headers) {
    boolean says(String name, String value) {
      return value.equalsIgnoreCase(headers.get(name));
    }
  }

  final DataInputStream in;
  final OutputStream out;
  /** How long it took to make. A slow network needs that long for an answer too. */
  final int setupMs;
  private final URI url;
  private final Socket raw;

  Connection(URI url, Socket raw, Socket secure, int setupMs) throws IOException {
    this.url = url;
    this.raw = raw;
    this.in = new DataInputStream(new BufferedInputStream(secure.getInputStream(), MOST_LINE_BYTES));
    this.out = secure.getOutputStream();
    this.setupMs = setupMs;
  }

  /** Posts the body, or with null gets the path. Each line of the headers ends in CRLF. */
  Head send(String path, String headers, String body, int timeoutMs) throws IOException {
    String request = (body == null ? "GET " : "POST ") + url.getRawPath() + path + " HTTP/1.1\r\n"
        + "Host: " + url.getHost() + (url.getPort() < 0 ? "" : ":" + url.getPort()) + "\r\n" + headers
        + (body == null ? "\r\n" : "Content-Type: application/json\r\nContent-Length: " + body.getBytes(StandardCharsets.UTF_8).length + "\r\n\r\n" + body);
    raw.setSoTimeout(timeoutMs);
    out.write(request.getBytes(StandardCharsets.UTF_8));
    return readHead(in);
  }

  static Head readHead(InputStream from) throws IOException {
    Matcher status = STATUS.matcher(readLine(from));
    if (!status.matches()) {
      throw new ProtocolException("the answer is not HTTP/1.1");
    }
    return new Head(Integer.parseInt(status.group(1)), readHeaders(from));
  }

  /** Reads the rest of a response, and closes the connection if it can take no more requests. */
  String readBody(Head head) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    boolean last = head.says("connection", "close");
    if (head.says("transfer-encoding", "chunked")) {
      while (readPart(body, readLine(in).split(";", 2)[0], 16) > 0) {
        readLine(in);
      }
      readHeaders(in);
    } else if (head.headers().containsKey("content-length")) {
      readPart(body, head.headers().get("content-length"), 10);
    } else {
      body.write(in.readNBytes(MOST_BYTES));
      last = true;
    }
    if (last) {
      close();
    }
    return body.toString(StandardCharsets.UTF_8);
  }

  private int readPart(ByteArrayOutputStream body, String length, int radix) throws IOException {
    try {
      return readInto(body, Long.parseLong(length.strip(), radix));
    } catch (NumberFormatException e) {
      throw new ProtocolException("the answer has a malformed length");
    }
  }

  /** Reads exactly so many bytes, and returns their number. */
  int readInto(ByteArrayOutputStream body, long size) throws IOException {
    if (size < 0 || size > MOST_BYTES - body.size()) {
      throw new ProtocolException("the answer is too long");
    }
    byte[] part = in.readNBytes((int) size);
    if (part.length < size) {
      throw new EOFException("the answer was cut short");
    }
    body.write(part);
    return part.length;
  }

  private static Map<String, String> readHeaders(InputStream from) throws IOException {
    Map<String, String> headers = new HashMap<>();
    for (int i = 0; i < MOST_HEADERS; i++) {
      String line = readLine(from);
      if (line.isEmpty()) {
        return headers;
      }
      int colon = line.indexOf(':');
      headers.put(line.substring(0, Math.max(colon, 0)).toLowerCase(Locale.ROOT), line.substring(colon + 1).strip());
    }
    throw new ProtocolException("the answer has too many headers");
  }

  private static String readLine(InputStream from) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = from.read(); next != '\n'; next = from.read()) {
      if (next < 0) {
        throw new EOFException("the connection was closed");
      }
      if (line.append((char) next).length() > MOST_LINE_BYTES) {
        throw new ProtocolException("the answer has too long a line");
      }
    }
    return line.toString().stripTrailing();
  }

  /** Lets reads wait for ever. */
  void untime() throws IOException {
    raw.setSoTimeout(0);
  }

  boolean isOpen() {
    return !raw.isClosed();
  }

  /** It says no goodbye in TLS, which would wait for a stalled peer. */
  void close() {
    close(raw);
  }

  static void close(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      // Nothing more can be done with it.
    }
  }
}
