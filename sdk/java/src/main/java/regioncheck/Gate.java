package regioncheck;

import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.Signature;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import regioncheck.GateException.Code;

/**
 * Checks verdicts' tokens for a service that relies on them. It is safe for concurrent use. An IOException means that the
 * keys could not be fetched. A token passes as often as it is shown: to spend it once, give each challenge its own context.
 */
public final class Gate {
  /** The lowest signal speed, in km per ms, that bounds real fibre. */
  private static final double LEAST_SPEED = 205;
  /** How far ahead of this machine's clock a verdict may be dated. */
  private static final long CLOCK_SLACK_SECONDS = 60;
  private static final double MAX_NEAR_KM = 20_000;
  /** A signature has one spelling, or another would slip past a caller's list of spent tokens. */
  private static final Pattern TOKEN = Pattern.compile("(?<signed>(?<header>[\\w-]{1,1024})\\.[\\w-]{1,65536})\\.(?<signature>[\\w-]{85}[AQgw])");

  private record Header(String alg, String typ, String kid) {}

  private final KeyCache keys;
  private final boolean lab;
  private final InstantSource clock;

  public Gate(KeySource keys) {
    this(keys, false, InstantSource.system());
  }

  Gate(KeySource keys, boolean lab, InstantSource clock) {
    this.keys = new KeyCache(keys, clock);
    this.lab = lab;
    this.clock = clock;
  }

  /** Returns a gate that also accepts verdicts from a slowed map. Never use it in production. */
  public static Gate forLab(KeySource keys) {
    return new Gate(keys, true, InstantSource.system());
  }

  /** Returns the claims of a fresh CONFIRMED for what is wanted, with no doubt against it. See {@link Want#confirmedDespite}. */
  public Claims pass(String token, Want want) throws GateException, IOException, InterruptedException {
    Claims claims = readAtAddress(token, want);
    GateException.require("CONFIRMED".equals(claims.outcome()), Code.NOT_CONFIRMED, "the verdict is " + claims.outcome() + " (" + claims.reason() + ")");
    requireClearOfZones(claims, want);
    String doubt = want.doubtAgainstConfirmed(claims, Weighing.askedDevice(claims));
    GateException.require(doubt == null, Code.DOUBTED, "the verdict is CONFIRMED, but has the doubt " + doubt);
    return claims;
  }

  /**
   * Returns the claims of a fresh verdict that proves a holder of the key within km of the region. Every neighbouring place is near too.
   * It refuses impossible travel and a flagged or stale device, and a CONFIRMED for the doubts that pass does. See {@link Want#nearDespite}.
   */
  public Claims near(String token, Want want, double km) throws GateException, IOException, InterruptedException {
    requireDistance(km);
    Claims claims = readAtAddress(token, want);
    GateException.require(want.boundKm(claims) <= km, Code.NOT_NEAR, "the verdict does not prove the key within " + km + " km of the region");
    requireClearOfZones(claims, want);
    String doubt = want.doubtAgainstNear(claims);
    GateException.require(doubt == null, Code.NOT_NEAR, "the verdict has the doubt " + doubt);
    return claims;
  }

  /** Weighs a true, fresh verdict with its ask's device. NEAR needs a bound of at most nearKm. */
  public Location locate(String token, Want want, double nearKm) throws GateException, IOException, InterruptedException {
    return locate(token, want, nearKm, null);
  }

  /** Weighs it with another device, unless that is null. Only the ask's has been tested against each disc. */
  public Location locate(String token, Want want, double nearKm, Device device) throws GateException, IOException, InterruptedException {
    requireDistance(nearKm);
    GateException.require(device == null || device.valid(), Code.BAD_WANT, "a device needs a position, and an accuracy above zero");
    return Weighing.weigh(read(token, want), want, nearKm, device);
  }

  /** Returns how long a verdict stays fresh. */
  Duration lifeLeft(Claims claims, Want want) {
    return Duration.between(clock.instant(), want.freshUntil(claims));
  }

  /** Reads a token, and does not check its signature. */
  static Claims claimsOf(String token) {
    return decode(token.split("\\.")[1], Claims.class);
  }

  private Claims readAtAddress(String token, Want want) throws GateException, IOException, InterruptedException {
    Claims claims = read(token, want);
    GateException.require(want.atAddress(claims), Code.MISMATCH, "the verdict's verifiers saw " + claims.addresses() + ", which is not wanted");
    return claims;
  }

  private Claims read(String token, Want want) throws GateException, IOException, InterruptedException {
    want.requireValid();
    GateException.require(signed(token), Code.FORGED, "the verdict is not one that the service signed");
    Claims claims = claimsOf(token);
    want.requireMatch(claims);
    long age = clock.instant().getEpochSecond() - claims.iat();
    boolean fresh = lifeLeft(claims, want).toMillis() > 0 && age >= -CLOCK_SLACK_SECONDS;
    GateException.require(fresh, Code.STALE, "the verdict is not fresh: its challenge was issued " + age + " s ago");
    GateException.require(claims.speed() >= LEAST_SPEED || lab, Code.LAB, "the verdict comes from a lab, where signals are slower than in real fibre");
    return claims;
  }

  private boolean signed(String token) throws IOException, InterruptedException {
    Matcher parts = TOKEN.matcher(token == null ? "" : token);
    if (!parts.matches()) {
      return false;
    }
    try {
      // The same keys sign the heads of audit logs, under another type.
      Header header = decode(parts.group("header"), Header.class);
      PublicKey key = header != null && "EdDSA".equals(header.alg()) && "JWT".equals(header.typ()) ? keys.get(header.kid()) : null;
      if (key == null) {
        return false;
      }
      Signature verifier = Signature.getInstance("Ed25519");
      verifier.initVerify(key);
      verifier.update(parts.group("signed").getBytes(StandardCharsets.US_ASCII));
      return verifier.verify(Base64.getUrlDecoder().decode(parts.group("signature")));
    } catch (GeneralSecurityException | IllegalArgumentException | JsonParseException e) {
      return false;
    }
  }

  private static <T> T decode(String part, Class<T> type) {
    return Json.GSON.fromJson(new String(Base64.getUrlDecoder().decode(part), StandardCharsets.UTF_8), type);
  }

  private static void requireClearOfZones(Claims claims, Want want) throws GateException {
    GateException.require(want.clearOfZones(claims), Code.NOT_CLEAR, "the verdict does not prove the key clear of the region's zones");
  }

  private static void requireDistance(double km) throws GateException {
    GateException.require(km >= 0 && km <= MAX_NEAR_KM, Code.BAD_WANT, "the distance must be from 0 to 20,000 km");
  }
}
