package regioncheck;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** Chooses among the coordinators that are well, by the same rules as the Go client, whose deal.go has the reasons. */
final class Dealer {
  /** Coordinators are equally near if their round trips are within this and a quarter of the shortest. */
  private static final int NEAR_SLACK_MS = 1;
  /** One with this many more than twice the open calls of another is falling behind. */
  private static final int SPARE_CALLS = 8;
  /** A load above the first counts as a wait, which is the second when it is full. */
  private static final double EASY_LOAD = 0.5;
  private static final int FULL_WAIT_MS = 50;
  /** Until this load, the checks of slow areas stay near. A check takes so many times as much longer as its submission does. */
  private static final double HARD_LOAD = 0.85;
  private static final int SLOW_TRIPS = 3;
  /** A full coordinator is due half as many calls as an idle one, and so is one with this queue. None is due less than this share. */
  private static final int HALF_SHARE_QUEUE_MS = 20;
  private static final double LEAST_DUE = 0.1;
  /** None is dealt over so many times what it is due, of about so many recent calls for each coordinator. */
  private static final double MOST_SHARE = 1.25;
  private static final int DEALT_WINDOW = 128;
  private static final int MOST_AREAS = 1024;
  /** The size of the area of an ask that leaves its region to the device's position. */
  private static final int CELL_DEGREES = 4;

  /** Where a call would rather go: by a hash of where the check is made, or 0, and to the coordinator that gave its challenge, or null. */
  record Wish(int area, Coordinator issuer) {
    static final Wish ANYWHERE = new Wish(0, null);
  }

  private int dealt;
  /** Moving means of how long a submission takes beyond its round trip: any, and one of each area. */
  private double usualMs;
  private final Map<Integer, Double> slowness = new HashMap<>();

  /** FNV-1a. */
  static int hashOf(String text) {
    int hash = 0x811c9dc5;
    for (byte next : text.getBytes(StandardCharsets.UTF_8)) {
      hash = (hash ^ next & 0xff) * 0x01000193;
    }
    return hash;
  }

  /** It takes any ask, since it is the service that refuses a malformed one. */
  static int areaOf(JsonObject ask) {
    JsonArray regions = ask.get("regions") instanceof JsonArray listed ? listed : new JsonArray();
    if (regions.size() > 1 && ask.get("device") instanceof JsonObject device && device.get("position") instanceof JsonObject at) {
      return hashOf(cellOf(at.get("lat")) + "," + cellOf(at.get("lon")));
    }
    return hashOf((regions.isEmpty() ? ask.get("region") : regions.get(0)) instanceof JsonPrimitive name ? name.getAsString() : "");
  }

  private static int cellOf(JsonElement degrees) {
    return degrees instanceof JsonPrimitive given && given.isNumber() ? (int) Math.floor(given.getAsDouble() / CELL_DEGREES) : 0;
  }

  /** Orders the coordinators for an area, alike in every client. */
  private static long rank(int area, Coordinator c) {
    int h = area ^ c.hash;
    h = (h ^ h >>> 16) * 0x85ebca6b;
    h = (h ^ h >>> 13) * 0xc2b2ae35;
    return Integer.toUnsignedLong(h ^ h >>> 16);
  }

  private static double waitMs(Coordinator c, double excusedMs) {
    double asBadAs = (c.load - EASY_LOAD) / (1 - EASY_LOAD) * FULL_WAIT_MS - (c.load < HARD_LOAD ? excusedMs : 0);
    return Math.max(Math.max(c.backlog.waitMs, asBadAs), 0);
  }

  private static double due(Coordinator c) {
    double queue = c.backlog.waitMs / HALF_SHARE_QUEUE_MS;
    return Math.max(1 / (1 + Math.max(c.load - EASY_LOAD, 0) / (1 - EASY_LOAD) + queue * queue), LEAST_DUE);
  }

  /** Keeps those that are good, unless none is. */
  static <T> void prefer(List<T> from, Predicate<T> good) {
    for (T each : from) {
      if (good.test(each)) {
        from.removeIf(good.negate());
        return;
      }
    }
  }

  static <T> void keepThoseKeepingUp(List<T> from, ToIntFunction<T> open) {
    int fewest = Integer.MAX_VALUE;
    for (T each : from) {
      fewest = Math.min(fewest, open.applyAsInt(each));
    }
    int most = 2 * fewest + SPARE_CALLS;
    from.removeIf(each -> open.applyAsInt(each) > most);
  }

  /** Returns the area's first coordinator, of the nearest with room, that has not had more than its share. It removes others from the first list. */
  Coordinator deal(List<Coordinator> from, List<Coordinator> all, int area, double now) {
    keepNearest(from, area, now);
    int key = area == 0 ? ThreadLocalRandom.current().nextInt() : area;
    double mean = from.stream().filter(c -> c.counted).mapToDouble(c -> c.dealt).average().orElse(0);
    double calls = 1 + mean * from.size();
    double dues = 0;
    for (Coordinator c : from) {
      c.dealt = c.counted ? c.dealt : mean; // One that is new or back must not get every call until it has caught up.
      c.counted = true;
      dues += due(c);
    }
    Coordinator first = null;
    for (Coordinator c : from) {
      if (c.dealt < MOST_SHARE * calls * due(c) / dues && (first == null || rank(key, c) > rank(key, first))) {
        first = c;
      }
    }
    first.dealt++;
    if (++dealt >= DEALT_WINDOW * all.size()) {
      dealt /= 2;
      all.forEach(c -> c.dealt /= 2);
    }
    return first;
  }

  /** A random part of a wait counts as distance, so the longer it is, the more calls are shared with farther ones. */
  private void keepNearest(List<Coordinator> from, int area, double now) {
    double part = ThreadLocalRandom.current().nextDouble();
    double excusedMs = SLOW_TRIPS * Math.max(slowness.getOrDefault(area, 0.0) - usualMs, 0);
    double least = Double.POSITIVE_INFINITY;
    for (Coordinator c : from) {
      if (now >= c.fullUntil) {
        least = Math.min(least, 1.25 * c.rtt + NEAR_SLACK_MS + part * waitMs(c, excusedMs));
      }
    }
    double reach = least;
    prefer(from, c -> c.rtt <= reach);
    keepThoseKeepingUp(from, c -> c.open);
  }

  void noteSubmission(int area, double tookMs) {
    if (area == 0 || tookMs < 0) {
      return;
    }
    if (slowness.size() > MOST_AREAS) {
      slowness.clear();
    }
    double meanMs = slowness.getOrDefault(area, 0.0);
    usualMs += (tookMs - usualMs) / 256;
    slowness.put(area, meanMs + (tookMs - meanMs) / 16);
  }
}
