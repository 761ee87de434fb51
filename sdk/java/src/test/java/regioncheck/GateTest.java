package regioncheck;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class GateTest {
  private interface Answer {
    Object get() throws Exception;
  }

  private final Issuer issuer = new Issuer();
  private final Gate gate = issuer.gate;

  @TestFactory
  Stream<DynamicTest> givesTheTablesAnswers() {
    List<JsonElement> cases = Issuer.TABLE.getAsJsonArray("cases").asList();
    assertFalse(cases.isEmpty());
    return cases.stream().map(JsonElement::getAsJsonObject).map(one -> DynamicTest.dynamicTest(one.get("name").getAsString(), () -> {
      JsonObject terms = Issuer.merged(Issuer.USUAL, one);
      String token = issuer.token(Issuer.HEADER, terms.get("ageSeconds").getAsLong(), one.get("claims"));
      Want want = wantOf(Issuer.merged(Issuer.USUAL.get("want"), one.get("want")));
      double km = terms.get("nearKm").getAsDouble();
      Device device = new Gson().fromJson(terms.get("device"), Device.class);
      String[] answers = {say(() -> gate.pass(token, want)), say(() -> gate.near(token, want, km)), say(() -> gate.locate(token, want, km, device))};
      assertArrayEquals(strings(one.get("gives")), answers, one.toString());
      if (one.has("doubts")) {
        assertArrayEquals(strings(one.get("doubts")), gate.locate(token, want, km, device).doubts().toArray(), one.toString());
      }
    }));
  }

  @TestFactory
  Stream<DynamicTest> fetchesKeysAsTheTableSays() {
    return Issuer.sequences(Issuer.TABLE.get("keyCases"), steps -> {
      Issuer service = new Issuer();
      for (String[] words : steps) {
        switch (words[0]) {
          case "service" -> {
            service.state = words[1];
          }
          case "wait" -> {
            service.now = service.now.plusSeconds(Long.parseLong(words[1]));
          }
          case "fetches" -> assertEquals(words[1], service.fetches.toString());
          default -> assertEquals(words[1], say(() -> service.gate.pass(service.token(Issuer.HEADER.replace("own", words[0]), 0, null), Issuer.WANT)));
        }
      }
    });
  }

  @Test
  void refusesWhatTheServiceDidNotSignAsAVerdict() throws Exception {
    String good = issuer.token(Issuer.HEADER, 0, null);
    int last = good.length() - 1;
    List<String> forged = new ArrayList<>(List.of("", "a.b.c", good + "==", "x" + good, good.substring(0, last) + (char) (good.charAt(last) + 1)));
    forged.add(null);
    forged.add(new Issuer().token(Issuer.HEADER, 0, null));
    Stream.of("EdDSA", "JWT", "own", "kid").forEach(word -> forged.add(issuer.token(Issuer.HEADER.replace(word, "none"), 0, null)));
    for (String token : forged) {
      assertEquals("forged", say(() -> gate.pass(token, Issuer.WANT)), token);
    }
    assertEquals("ok", passFreshToken());
    assertEquals(1, issuer.fetches.get());
  }

  @Test
  void keysOutlastAShortOutageButNotFiveMinutes() throws Exception {
    assertEquals("ok", passFreshToken());
    issuer.state = "down";
    issuer.now = issuer.now.plusSeconds(299);
    assertEquals("ok", passFreshToken());
    issuer.now = issuer.now.plusSeconds(1);
    assertEquals("no_keys", passFreshToken());
  }

  @Test
  void aClockThatIsSetBackKeepsNoRevokedKey() throws Exception {
    assertEquals("ok", passFreshToken());
    issuer.state = "revoked";
    issuer.now = issuer.now.minusSeconds(3600);
    assertEquals("forged", passFreshToken());
  }

  private String passFreshToken() throws Exception {
    return say(() -> gate.pass(issuer.token(Issuer.HEADER, 0, null), Issuer.WANT));
  }

  private static String say(Answer answer) throws Exception {
    try {
      Object got = answer.get();
      return got instanceof Location found ? (found.result() + " " + Objects.toString(found.doubt(), "")).strip().toLowerCase() : "ok";
    } catch (GateException e) {
      return e.code().name().toLowerCase();
    } catch (IOException e) {
      return "no_keys";
    }
  }

  private static String[] strings(JsonElement value) {
    return value.isJsonArray() ? Json.GSON.fromJson(value, String[].class) : new String[] {value.getAsString()};
  }

  private static Want wantOf(JsonObject members) {
    List<String> about = Stream.of("tenant", "subject", "region", "context").map(name -> members.remove(name).getAsString()).toList();
    Want want = new Want(about.get(0), about.get(1), about.get(2), about.get(3));
    for (String name : members.keySet()) {
      JsonElement value = members.get(name);
      want = switch (name) {
        case "subjectKey" -> want.subjectKey(value.getAsString());
        case "anySubjectKey" -> value.getAsBoolean() ? want.anySubjectKey() : want;
        case "address" -> want.address(strings(value));
        case "regionHash" -> want.regionHash(value.getAsString());
        case "zonesHashes" -> want.zonesHashes(strings(value));
        case "zonesByDevice" -> value.getAsBoolean() ? want.zonesByDevice() : want;
        case "confirmedDespite" -> want.confirmedDespite(strings(value));
        case "nearDespite" -> want.nearDespite(strings(value));
        case "data" -> want.data(value.getAsString());
        case "policy" -> want.policy(Json.GSON.fromJson(value, Policy.class));
        default -> withTime(want, name, value.getAsInt());
      };
    }
    return want;
  }

  private static Want withTime(Want want, String name, int ms) {
    return switch (name) {
      case "maxAgeMs" -> want.maxAge(Duration.ofMillis(ms));
      case "maxTcpGapMs" -> want.maxTcpGapMs(ms);
      default -> throw new AssertionError("Want lacks " + name);
    };
  }
}
