package regioncheck;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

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
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** Signs verdicts as a cluster would, on a clock that tests set. */
final class Issuer {
  static final JsonObject TABLE = assertDoesNotThrow(() -> object(Files.readString(Path.of("../../api/gate-cases.json"))));
  static final JsonObject USUAL = TABLE.getAsJsonObject("usual");
  static final String HEADER = "{'alg': 'EdDSA', 'typ': 'JWT', 'kid': 'own'}";
  static final Want WANT = wantIn("US-CO");

  volatile Instant now = Instant.ofEpochSecond(1_800_000_000);
  /** As in the table's keyCases. */
  volatile String state = "up";
  final AtomicInteger fetches = new AtomicInteger();
  final Gate gate = new Gate(this::keys, false, () -> now);
  private final KeyPair key = assertDoesNotThrow(() -> KeyPairGenerator.getInstance("Ed25519").generateKeyPair());

  static Want wantIn(String region) {
    return new Want("northline", "ann", region, USUAL.getAsJsonObject("want").get("context").getAsString()).subjectKey("ed25519:ann");
  }

  /** Makes a test of each case of a table whose steps are a verb and its words. */
  static Stream<DynamicTest> sequences(JsonElement cases, ThrowingConsumer<List<String[]>> play) {
    assertFalse(cases.getAsJsonArray().isEmpty());
    return cases.getAsJsonArray().asList().stream().map(JsonElement::getAsJsonObject).map(one -> {
      List<String[]> steps = one.getAsJsonArray("steps").asList().stream().map(step -> step.getAsString().split(" ")).toList();
      return DynamicTest.dynamicTest(one.get("name").getAsString(), () -> assertTimeoutPreemptively(Duration.ofMinutes(1), () -> play.accept(steps)));
    });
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

  private String keys() throws IOException, InterruptedException {
    fetches.incrementAndGet();
    if ("silent".equals(state)) {
      Thread.sleep(Long.MAX_VALUE);
    }
    if ("down".equals(state)) {
      throw new IOException("down");
    }
    String kid = "revoked".equals(state) ? "next" : "own";
    var jwk = Map.of("kty", "OKP", "crv", "Ed25519", "kid", kid, "x", SubjectKey.of(key.getPublic()).replace("ed25519:", ""));
    return "garbled".equals(state) ? "<html>" : Json.GSON.toJson(Map.of("keys", List.of(jwk)));
  }
}
