package regioncheck;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SessionTest {
  private static final String HOME = "192.0.2.1";

  private final Issuer issuer = new Issuer();
  private final List<JsonObject> asks = new ArrayList<>();
  private final List<IOException> failures = new ArrayList<>();
  private String changes = "{}";
  private String token;
  private Runnable timer;
  private long timerMs;

  /** Notes each timer, and runs none. */
  private final ScheduledExecutorService timers = new ScheduledThreadPoolExecutor(0, task -> null) {
    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
      timer = task;
      timerMs = unit.toMillis(delay);
      return super.schedule(task, delay, unit);
    }
  };
  private final Session session = new Session(issuer.gate, List.of(Issuer.wantIn("US-NJ"), Issuer.WANT), 2500, this::check, timers, PreviousStore.none());

  private Verdict check(Ask ask) throws IOException {
    asks.add(ask.json());
    if (!failures.isEmpty()) {
      throw failures.remove(0);
    }
    JsonElement own = Json.GSON.toJsonTree(Map.of("seq", asks.size(), "addresses", ask.json().get("expect_address")));
    token = issuer.token(Issuer.HEADER, 0, Issuer.merged(own, Issuer.object(changes)));
    return new Verdict(token, "", "US-CO", "", "", null);
  }

  private void fireTimer() {
    issuer.now = issuer.now.plusMillis(timerMs);
    timer.run();
  }

  private String triggers() {
    return String.join(" ", asks.stream().map(ask -> ask.get("trigger").getAsString()).toList());
  }

  private void refuseNext(int status, String code) {
    failures.add(new ProblemException(new ProblemException.Problem(status, code, "", 2000, false)));
  }

  @Test
  void eachKindOfNetworkIsHeldToItsLimit() throws Exception {
    changes = "{'outcome': 'INCONCLUSIVE', 'max_km_outside': 2000}".replace('\'', '"');
    Limits limits = new Limits(2500, address -> HOME.equals(address) ? "cable" : null, Map.of("cable", 1999.0));
    try (Session limited = new Session(issuer.gate, List.of(Issuer.WANT), limits, this::check, timers, PreviousStore.none())) {
      assertEquals(List.of("too_far", "no_device"), limited.locate(HOME).doubts());
      assertEquals(List.of("no_device"), limited.locate("192.0.2.2").doubts());
    }
    assertEquals("cable 1999.0", asks.get(0).get("network").getAsString() + " " + asks.get(0).get("near_km"));
    assertThrows(IllegalArgumentException.class, () -> new Limits(2500, address -> null, Map.of("cable", 2501.0)));
  }

  @Test
  void aWagerWaitsForNoCheckUntilTheAddressChanges() throws Exception {
    assertEquals(Decision.CONFIRMED, session.locate(HOME).result());
    String first = token;
    assertTrue(timerMs >= 180_000 && timerMs <= 270_000);
    fireTimer();
    fireTimer();
    assertEquals(3, session.locate(HOME).claims().seq());
    session.locate("192.0.2.2");
    assertEquals("sign_in timer timer address_change", triggers());
    assertEquals("[null, 2000, 2000, null]", asks.stream().map(ask -> ask.get("patience_ms")).toList().toString());
    assertEquals(first, asks.get(1).get("previous").getAsString());
  }

  @Test
  void aLaterFailureEndsThePass() throws Exception {
    session.locate(HOME);
    changes = "{'zones': {'status': 'inside'}}";
    fireTimer();
    assertEquals("in_zone", session.locate(HOME).doubt());
    changes = "{}";
    session.locate(HOME);
    failures.add(new IOException("the app did not answer"));
    fireTimer();
    session.locate(HOME);
    refuseNext(429, "overloaded");
    assertThrows(ProblemException.class, () -> session.recheck(HOME, Trigger.MOVEMENT));
    session.locate(HOME);
    assertEquals("sign_in timer retry retry timer action movement action", triggers());
  }

  @Test
  void aRetryLaterPostponesTheTimerAndKeepsThePass() throws Exception {
    session.locate(HOME);
    refuseNext(429, "overloaded");
    fireTimer();
    assertEquals(1, session.locate(HOME).claims().seq());
    assertTrue(timerMs >= 2000 && timerMs <= 4000);
  }

  @Test
  void anEarlierVerdictIsRefused() throws Exception {
    session.locate(HOME);
    changes = "{'seq': 1}";
    assertEquals(GateException.Code.STALE, assertThrows(GateException.class, () -> session.recheck(HOME, Trigger.MOVEMENT)).code());
  }

  @Test
  void aVerdictWithNoLifeIsStillThePreviousOneUntilItsKeyIsRevoked() throws Exception {
    changes = "{'life_seconds': 0}";
    assertThrows(GateException.class, () -> session.locate(HOME));
    changes = "{}";
    refuseNext(400, "bad_previous");
    session.locate(HOME);
    assertEquals(List.of(false, true, false), asks.stream().map(ask -> ask.has("previous")).toList());
  }

  @Test
  void aClosedSessionChecksNoMore() throws Exception {
    session.locate(HOME);
    session.close();
    fireTimer();
    assertThrows(IllegalStateException.class, () -> session.locate(HOME));
    assertEquals("sign_in", triggers());
  }
}
