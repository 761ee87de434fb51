package regioncheck;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;

/** A client's side of a WebSocket with no extensions, as RFC 6455 has it. One thread reads, and any may write. */
record Frames(Connection connection) {
  private static final int FINAL = 0x80;
  private static final int MASKED = 0x80;
  private static final int TEXT = 1;
  private static final int CLOSE = 8;
  private static final int PING = 9;
  private static final int PONG = 10;
  /** These lengths say that the real one follows. */
  private static final int IN_TWO_BYTES = 126;
  private static final int IN_EIGHT_BYTES = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Returns the headers that ask for the upgrade. */
  static String upgrade(String subprotocol) {
    byte[] key = new byte[16];
    RANDOM.nextBytes(key);
    return "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: " + subprotocol
        + "\r\nSec-WebSocket-Key: " + Base64.getEncoder().encodeToString(key) + "\r\n";
  }

  /** Sends a message of under 64 KiB. */
  void write(byte[] text) throws IOException {
    write(TEXT, text);
  }

  private synchronized void write(int opcode, byte[] payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(payload.length + 8).put((byte) (FINAL | opcode));
    frame.put((byte) (MASKED | Math.min(payload.length, IN_TWO_BYTES)));
    if (payload.length >= IN_TWO_BYTES) {
      frame.putShort((short) payload.length);
    }
    byte[] mask = new byte[4];
    RANDOM.nextBytes(mask);
    frame.put(mask);
    for (int i = 0; i < payload.length; i++) {
      frame.put((byte) (payload[i] ^ mask[i & 3]));
    }
    connection.out.write(frame.array(), 0, frame.position());
  }

  String read() throws IOException {
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    while (true) {
      int first = connection.in.readUnsignedByte();
      int opcode = first & 0x0f;
      ByteArrayOutputStream payload = opcode < CLOSE ? message : new ByteArrayOutputStream();
      connection.readInto(payload, readLength());
      if (opcode == CLOSE) {
        throw new EOFException("the stream was closed");
      } else if (opcode == PING) {
        write(PONG, payload.toByteArray());
      } else if (opcode < CLOSE && (first & FINAL) != 0) {
        return message.toString(StandardCharsets.UTF_8);
      }
    }
  }

  /** A masked frame, which no server may send, gets a length that is refused. */
  private long readLength() throws IOException {
    int length = connection.in.readByte();
    return length == IN_EIGHT_BYTES ? connection.in.readLong() : length == IN_TWO_BYTES ? connection.in.readUnsignedShort() : length;
  }
}
