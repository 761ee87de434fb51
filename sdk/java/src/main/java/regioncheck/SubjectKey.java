package regioncheck;

import java.math.BigInteger;
import java.security.PublicKey;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names public keys as the API does, for a backend that enrols them. */
public final class SubjectKey {
  private static final Pattern ED25519 = Pattern.compile("302a300506032b6570032100(.{64})");
  private static final Pattern P256 = Pattern.compile("3059301306072a8648ce3d020106082a8648ce3d03010703420004(?<x>.{64})(?<y>.{64})");

  private SubjectKey() {}

  /** Returns a P-256 or Ed25519 key as an ask takes it. Each has one encoding in X.509, which the patterns give in hexadecimal. */
  public static String of(PublicKey key) {
    String encoded = HexFormat.of().formatHex(key.getEncoded());
    Matcher edwards = ED25519.matcher(encoded);
    if (edwards.matches()) {
      return "ed25519:" + base64url(edwards.group(1));
    }
    Matcher point = P256.matcher(encoded);
    if (point.matches()) {
      return "p256:" + base64url((new BigInteger(point.group("y"), 16).testBit(0) ? "03" : "02") + point.group("x"));
    }
    throw new IllegalArgumentException("a subject's key must be an Ed25519 or a P-256 key");
  }

  private static String base64url(String hex) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(HexFormat.of().parseHex(hex));
  }
}
