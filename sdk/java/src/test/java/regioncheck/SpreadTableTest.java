package regioncheck;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class SpreadTableTest {
  private static final int CALLS = 6000;

  private record Spec(double rttMs, double backlogMs, double load, int open, boolean down, boolean full, int joins, double[] share) {}

  private record Deal(String name, TreeMap<String, Integer> asks, Map<String, Double> submitMs, int issuer, List<Spec> coordinators,
      Map<String, double[]> homes, double leastTogether) {}

  private record Area(JsonObject ask, long hash) {}

  private record Lists(String name, List<String> given, List<String> silent, List<List<String>> lists, List<String> members) {}

  private record Table(List<Deal> deals, List<Area> areas, List<Lists> lists) {}

  private static Table table() throws IOException {
    return Json.GSON.fromJson(Files.readString(Path.of("../../api/spread-cases.json")), Table.class);
  }

  /** No connection is made. */
  private static Pool pool(List<String> urls) {
    return new Pool(urls, url -> new Transport(url, "key", null, Map.of(), false));
  }

  /** Returns how many calls of each region each coordinator gets. */
  private static Map<String, int[]> play(Deal deal) {
    Pool pool = pool(IntStream.rangeClosed(1, deal.coordinators().size()).mapToObj(n -> "https://c" + n + ".test").toList());
    for (int i = 0; i < pool.size(); i++) {
      Coordinator c = pool.members.get(i);
      Spec spec = deal.coordinators().get(i);
      c.noteTrip(spec.rttMs(), 0);
      c.backlog.waitMs = spec.backlogMs();
      c.load = spec.load();
      c.open = spec.open();
      c.down = spec.down();
      c.fullUntil = spec.full() ? 1 : 0;
    }
    List<String> regions = new ArrayList<>();
    deal.asks().forEach((region, weight) -> regions.addAll(Collections.nCopies(weight, region)));
    for (int i = 0; i < 2000 && deal.submitMs() != null; i++) {
      String region = regions.get(37 * i % regions.size());
      pool.dealer.noteSubmission(Dealer.hashOf(region), deal.submitMs().get(region));
    }
    Map<String, int[]> got = new HashMap<>();
    for (int i = 0; i < CALLS; i++) {
      for (int n = 0; n < pool.size(); n++) {
        int joins = deal.coordinators().get(n).joins();
        if (i < joins) {
          pool.members.get(n).avoidUntil(0);
        } else if (joins > 0) {
          pool.members.get(n).down = false;
        }
      }
      String region = regions.get(37 * i % regions.size());
      Dealer.Wish wish = new Dealer.Wish(region.isEmpty() ? 0 : Dealer.hashOf(region), deal.issuer() == 0 ? null : pool.members.get(deal.issuer() - 1));
      got.computeIfAbsent(region, unseen -> new int[pool.size()])[pool.members.indexOf(pool.choose(wish, List.of(), false, 0))]++;
    }
    return got;
  }

  @TestFactory
  List<DynamicTest> deals() throws IOException {
    return table().deals().stream().map(deal -> dynamicTest(deal.name(), () -> {
      Map<String, int[]> got = play(deal);
      for (int i = 0; i < deal.coordinators().size(); i++) {
        int at = i;
        double share = got.values().stream().mapToDouble(counts -> counts[at]).sum() / CALLS;
        double[] bounds = deal.coordinators().get(i).share();
        assertTrue(bounds[0] <= share && share <= bounds[1], "c" + (i + 1) + " got " + share);
      }
      if (deal.homes() != null) {
        deal.homes().forEach((region, home) -> assertTrue(got.get(region)[(int) home[0] - 1] >= home[1] * Arrays.stream(got.get(region)).sum(), region));
      }
      assertTrue(got.values().stream().mapToDouble(counts -> Arrays.stream(counts).max().orElseThrow()).sum() / CALLS >= deal.leastTogether());
    })).toList();
  }

  @Test
  void oneThatShedsACallSharesItsWorkForHalfASecond() {
    Pool pool = pool(List.of("https://near.test", "https://far.test"));
    Coordinator near = pool.members.get(0);
    near.noteTrip(1, 0);
    pool.members.get(1).noteTrip(20, 0);
    double before = Pool.now();
    pool.failed(near, new ProblemException(new ProblemException.Problem(429, "overloaded", "", 5000L, false)));
    assertTrue(dealt(pool, near, before + 499) < 0.6 * CALLS);
    assertEquals(CALLS, dealt(pool, near, Pool.now() + 501));
  }

  private static long dealt(Pool pool, Coordinator to, double now) {
    return IntStream.range(0, CALLS).filter(call -> pool.choose(Dealer.Wish.ANYWHERE, List.of(), false, now) == to).count();
  }

  @Test
  void areas() throws IOException {
    table().areas().forEach(area -> assertEquals((int) area.hash(), Dealer.areaOf(area.ask()), area.toString()));
  }

  @TestFactory
  List<DynamicTest> lists() throws IOException {
    return table().lists().stream().map(each -> dynamicTest(each.name(), () -> {
      Pool pool = pool(each.given());
      pool.members.stream().filter(c -> !Json.orEmpty(each.silent()).contains(c.url)).forEach(c -> c.noteTrip(1, 0));
      each.lists().forEach(list -> pool.members.addAll(pool.relist(list)));
      assertEquals(each.members(), pool.members.stream().map(c -> c.url).toList());
    })).toList();
  }
}
