package regioncheck;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import regioncheck.GateException.Code;

/** What a verdict must be about. Each method returns a changed copy, and refuses null: no slip may turn a check off. */
public final class Want implements Cloneable {
  /** The doubts that stop a CONFIRMED. That a device is missing or vague says nothing against one. */
  private static final List<String> AGAINST_CONFIRMED =
      List.of("impossible_travel", "device_flagged", "device_stale", "device_outside", "device_contradicted");

  private final String tenant;
  private final String subject;
  private final String region;
  private final String context;
  private Policy policy = Policy.DEFAULT;
  private boolean anySubjectKey;
  private boolean zonesByDevice;
  private List<String> nearDespite = List.of();
  private List<String> confirmedDespite = List.of();
  // Each of these is null until it is wanted.
  private String subjectKey;
  private List<String> addresses;
  private String regionHash;
  private List<String> zonesHashes;
  private String data;
  private Duration maxAge;
  private Integer maxTcpGapMs;

  /** A gate also needs {@link #subjectKey}. An empty context matches only a verdict without one. */
  public Want(String tenant, String subject, String region, String context) {
    this.tenant = Objects.requireNonNull(tenant);
    this.subject = Objects.requireNonNull(subject);
    this.region = Objects.requireNonNull(region);
    this.context = Objects.requireNonNull(context);
  }

  /** The key that the tenant has enrolled for the subject. */
  public Want subjectKey(String key) {
    return with(want -> want.subjectKey = Objects.requireNonNull(key));
  }

  /** Goes without a subject key. The verdict may then be of any key, such as an accomplice's. */
  public Want anySubjectKey() {
    return with(want -> want.anySubjectKey = true);
  }

  /** Up to eight addresses or prefixes, which must hold every address that the verifiers saw. */
  public Want address(String... prefixes) {
    return with(want -> want.addresses = List.of(prefixes));
  }

  /** The version of the region's border. */
  public Want regionHash(String hash) {
    return with(want -> want.regionHash = Objects.requireNonNull(hash));
  }

  /** The versions of the region's zones to accept. While the zones change, list the old and the new. */
  public Want zonesHashes(String... hashes) {
    return with(want -> want.zonesHashes = List.of(hashes));
  }

  /**
   * Takes the device's word that it is clear of the region's zones. It is off because a faked position then passes from
   * inside a zone. Turn it on if you trust the device: timing seldom rules a zone out. See journal/exclusion-zones.md.
   */
  public Want zonesByDevice() {
    return with(want -> want.zonesByDevice = true);
  }

  /** The doubts that {@link Gate#near} lets through, of impossible_travel, device_flagged and device_stale. */
  public Want nearDespite(String... doubts) {
    return with(want -> want.nearDespite = List.of(doubts));
  }

  /**
   * The doubts that do not stop a CONFIRMED, of those three, device_outside and device_contradicted. Each may be the only sign
   * that the key is on a rented machine. See journal/doubted-confirmations.md.
   */
  public Want confirmedDespite(String... doubts) {
    return with(want -> want.confirmedDespite = List.of(doubts));
  }

  /** The widest limit on the gap that the challenge may have been asked with. A gate always holds a verdict to its ask's. */
  public Want maxTcpGapMs(int ms) {
    return with(want -> want.maxTcpGapMs = ms);
  }

  /** The commitment whose blocks must have been located too. */
  public Want data(String commitment) {
    return with(want -> want.data = Objects.requireNonNull(commitment));
  }

  /** The least that the challenge must have asked for. Its waive lists the waivers to accept. */
  public Want policy(Policy least) {
    return with(want -> want.policy = Objects.requireNonNull(least));
  }

  /** Shortens how long after the challenge's issue the verdict is fresh. */
  public Want maxAge(Duration age) {
    return with(want -> want.maxAge = Objects.requireNonNull(age));
  }

  private Want with(Consumer<Want> change) {
    try {
      Want copy = (Want) clone();
      change.accept(copy);
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  void requireValid() throws GateException {
    GateException.require(anySubjectKey == (subjectKey == null), Code.BAD_WANT, "a want needs either subjectKey or anySubjectKey");
    GateException.require(policy.valid(), Code.BAD_WANT, "the policy needs 4 to 8 verifiers, and known waivers of what it does not require");
    GateException.require(maxAge == null || maxAge.compareTo(Duration.ZERO) > 0, Code.BAD_WANT, "maxAge must be above zero");
    GateException.require(maxTcpGapMs == null || maxTcpGapMs >= 1 && maxTcpGapMs <= 10_000, Code.BAD_WANT, "maxTcpGapMs must be from 1 to 10000");
    boolean known = List.of("impossible_travel", "device_flagged", "device_stale").containsAll(nearDespite);
    GateException.require(known, Code.BAD_WANT, "nearDespite takes only impossible_travel, device_flagged and device_stale");
    GateException.require(AGAINST_CONFIRMED.containsAll(confirmedDespite), Code.BAD_WANT, "confirmedDespite takes only " + AGAINST_CONFIRMED);
    if (addresses != null) {
      boolean valid = !addresses.isEmpty() && addresses.size() <= 8 && addresses.stream().map(Prefix::parse).allMatch(Objects::nonNull);
      GateException.require(valid, Code.BAD_WANT, "address takes 1 to 8 addresses, or prefixes no wider than /16 in IPv4 and /32 in IPv6");
    }
  }

  /** Compares all but the address. */
  void requireMatch(Claims claims) throws GateException {
    requireSame("issuer", claims.iss(), "regioncheck");
    requireSame("tenant", claims.tenant(), tenant);
    requireSame("subject", claims.sub(), subject);
    requireSame("region", claims.region(), region);
    requireSame("context", claims.context(), context);
    requireSame("subject key", claims.subjectKey(), subjectKey);
    requireSame("region hash", claims.regionHash(), regionHash);
    requireSame("data", Objects.requireNonNullElse(claims.data(), "none"), data);
    boolean zonesMatch = zonesHashes == null || claims.zones() != null && zonesHashes.contains(claims.zones().hash());
    GateException.require(zonesMatch, Code.MISMATCH, "the verdict was not judged by a version of the zones that is wanted");
    boolean gapMatches = maxTcpGapMs == null || claims.maxTcpGapMs() != 0 && claims.maxTcpGapMs() <= maxTcpGapMs;
    GateException.require(gapMatches, Code.MISMATCH, "the verdict was not asked with the limit on TCP's gap that is wanted");
    GateException.require(claims.policy().meets(policy), Code.MISMATCH, "the verdict's policy is weaker than the one wanted");
  }

  private static void requireSame(String name, String got, String wanted) throws GateException {
    if (wanted != null && !wanted.equals(got)) {
      throw new GateException(Code.MISMATCH, "the verdict's " + name + " is " + Json.GSON.toJson(got) + ", not " + Json.GSON.toJson(wanted));
    }
  }

  boolean atAddress(Claims claims) {
    return addresses == null || !claims.addresses().isEmpty()
        && claims.addresses().stream().map(Prefix::parse).allMatch(seen -> addresses.stream().anyMatch(text -> Prefix.parse(text).holds(seen)));
  }

  boolean clearOfZones(Claims claims) {
    Claims.Zones zones = claims.zones();
    return zones == null || "proven_clear".equals(zones.status()) || zonesByDevice && "device_clear".equals(zones.status());
  }

  /** Returns the distance from the region that a verdict proves. The first rule's bounds had no protection. */
  double boundKm(Claims claims) {
    boolean proven = claims.rule() >= 2 && claims.counted() >= policy.minVerifiers() && claims.maxKmOutside() != null;
    return proven ? claims.maxKmOutside() : Double.POSITIVE_INFINITY;
  }

  /** Returns the doubt for which near refuses a verdict, or null. */
  String doubtAgainstNear(Claims claims) {
    if (!"CONFIRMED".equals(claims.outcome())) {
      return Weighing.hasTcpGap(claims) ? "tcp_gap" : Weighing.statedDoubt(claims, nearDespite);
    }
    List<String> either = Stream.concat(nearDespite.stream(), confirmedDespite.stream()).toList();
    return Weighing.confirmedDoubt(claims, Weighing.askedDevice(claims), either);
  }

  /** Returns the doubt that stops a CONFIRMED, or null. The device may be null. */
  String doubtAgainstConfirmed(Claims claims, Device device) {
    return Weighing.confirmedDoubt(claims, device, confirmedDespite);
  }

  Instant freshUntil(Claims claims) {
    Instant issued = Instant.ofEpochSecond(claims.iat());
    boolean shortened = maxAge != null && maxAge.compareTo(Duration.between(issued, claims.freshUntil())) < 0;
    return shortened ? issued.plus(maxAge) : claims.freshUntil();
  }

  String region() {
    return region;
  }

  boolean hasSubjectKey() {
    return subjectKey != null;
  }

  Ask askFor(List<String> regions) {
    Ask ask = new Ask(subject, subjectKey, regions).context(context).policy(policy).zonesByDevice(zonesByDevice);
    return maxTcpGapMs == null ? ask : ask.maxTcpGapMs(maxTcpGapMs);
  }
}
