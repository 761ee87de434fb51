package regioncheck;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.util.Objects;

/**
 * Lets verifiers time the subject's key. It is the Go prover, and needs libregioncheck_jni.so on java.library.path, with
 * libregioncheck.so beside it. No other class needs them.
 */
public final class Prover {
  static {
    System.loadLibrary("regioncheck_jni");
  }

  /** Signs a whole message, as SHA256withECDSA or Ed25519 does, on the thread that measures. Each millisecond counts as 100 km. */
  @FunctionalInterface
  public interface Signer {
    byte[] sign(byte[] message) throws GeneralSecurityException;
  }

  /** A public key if there is a signer, and otherwise a seed. */
  private final byte[] key;
  private final Signer signer;
  private final String subjectKey;

  private Prover(byte[] key, Signer signer) {
    this.key = key;
    this.signer = signer;
    try {
      this.subjectKey = run(null, null);
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Returns a prover for a P-256 or Ed25519 key that is kept elsewhere, such as in secure hardware. */
  public static Prover of(PublicKey key, Signer signer) {
    return new Prover(key.getEncoded(), Objects.requireNonNull(signer));
  }

  /** Returns a prover for the Ed25519 key with that seed of 32 random bytes. It answers within microseconds, but a seed can be copied. */
  public static Prover fromSeed(byte[] seed) {
    return new Prover(seed.clone(), null);
  }

  /** Returns the public key as an ask takes it. */
  public String subjectKey() {
    return subjectKey;
  }

  /** Takes a challenge's assignment, and returns the reports to submit, within 30 s. Silent verifiers are no error. */
  public String measure(String assignment) throws IOException {
    return measure(assignment, "");
  }

  /** Measures from that local address. */
  public String measure(String assignment, String sourceIp) throws IOException {
    return run(forC(assignment), forC(sourceIp));
  }

  private String run(byte[] assignment, byte[] sourceIp) throws IOException {
    boolean[] failed = {false};
    try {
      String out = new String(call(Objects.requireNonNull(key), signer, assignment, sourceIp, failed), StandardCharsets.UTF_8);
      if (failed[0]) {
        throw new IOException(out);
      }
      return out;
    } catch (GeneralSecurityException e) {
      throw new IOException("sign an answer: " + e.getMessage(), e);
    }
  }

  /** Text crosses as bytes, since JNI's own encoding is not quite UTF-8. */
  private static byte[] forC(String text) {
    return text.concat("\0").getBytes(StandardCharsets.UTF_8);
  }

  /** Measures, or with no assignment gives the subject's key. If it sets failed, it returns the cause. */
  private static native byte[] call(byte[] key, Signer signer, byte[] assignment, byte[] sourceIp, boolean[] failed) throws GeneralSecurityException;
}
