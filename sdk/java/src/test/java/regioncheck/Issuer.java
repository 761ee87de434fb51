package regioncheck;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Signs verdicts as a cluster would, on a clock that tests set. */
final class Issuer {
  static final JsonObject TABLE = assertDoesNotThrow(() -> object(Files.readString(Path.of("../../api/gate-cases.json"))));
  static final JsonObject USUAL = TABLE.getAsJsonObject("usual");
  static final String HEADER = "{'alg': 'EdDSA', 'typ': 'JWT', 'kid': 'own'}";
  static final Want WANT = wantIn("US-CO");

  volatile Instant now = Instant.ofEpochSecond(1_800_000_000);
  volatile boolean revoked;
  volatile boolean down;
  final AtomicInteger fetches = new AtomicInteger();
  final Gate gate = new Gate(this::keys, false, () -> now);
  private final KeyPair key = assertDoesNotThrow(() -> KeyPairGenerator.getInstance("Ed25519").generateKeyPair());

  static Want wantIn(String region) {
    return new Want("northline", "ann", region, USUAL.getAsJsonObject("want").get("context").getAsString()).subjectKey("ed25519:ann");
  }

  static JsonObject object(String json) {
    return JsonParser.parseString(json).getAsJsonObject();
  }

  /** Later members override earlier ones, and null removes one. */
  static JsonObject merged(JsonElement... layers) {
    JsonObject all = new JsonObject();
    Stream.of(layers).filter(Objects::nonNull).forEach(layer -> all.asMap().putAll(layer.getAsJsonObject().asMap()));
    all.entrySet().removeIf(member -> member.getValue().isJsonNull());
    return all;
  }

  String token(String header, long ageSeconds, JsonElement changes) {
    long iat = now.getEpochSecond() - ageSeconds;
    JsonObject claims = merged(Json.GSON.toJsonTree(Map.of("iat", iat, "exp", iat + 300)), USUAL.get("claims"), changes);
    Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
    List<String> parts = Stream.of(object(header), claims).map(part -> encoder.encodeToString(part.toString().getBytes(StandardCharsets.UTF_8))).toList();
    String signed = String.join(".", parts);
    return assertDoesNotThrow(() -> {
      Signature signature = Signature.getInstance("Ed25519");
      signature.initSign(key.getPrivate());
      signature.update(signed.getBytes(StandardCharsets.UTF_8));
      return signed + "." + encoder.encodeToString(signature.sign());
    });
  }

  private String keys() throws IOException {
    fetches.incrementAndGet();
    if (down) {
      throw new IOException("down");
    }
    var jwk = Map.of("kty", "OKP", "crv", "Ed25519", "kid", "own", "x", SubjectKey.of(key.getPublic()).replace("ed25519:", ""));
    return Json.GSON.toJson(Map.of("keys", revoked ? List.of() : List.of(jwk)));
  }
}
