package regioncheck;

import java.io.IOException;
import java.util.List;

/** Keeps a pool's coordinators those of the cluster. */
final class Learner {
  /** They are listed once checks have been made for the first of these times, and then at the second while more are. */
  private static final int FIRST_LISTING_MS = 1000;
  private static final int LIST_EVERY_MS = 5000;
  /** Far more than a cluster has. */
  private static final int MOST_LISTED = 256;

  private record Listing(List<String> urls) {}

  private final Pool pool;
  private double dueAt = Pool.NEVER;

  Learner(Pool pool) {
    this.pool = pool;
  }

  /** Starts a reading of the list, if one is due. */
  void remind(double now) {
    Coordinator from = isDue(now) ? pool.choose(Dealer.Wish.ANYWHERE, List.of(), false, now) : null;
    if (from != null) {
      from.transport.list().thenAccept(answer -> read(from, answer));
    }
  }

  private synchronized boolean isDue(double now) {
    boolean first = dueAt == Pool.NEVER;
    if (now < dueAt) {
      return false;
    }
    dueAt = now + (first ? FIRST_LISTING_MS : LIST_EVERY_MS);
    return !first;
  }

  private void read(Coordinator from, Answer answer) {
    List<String> urls;
    try {
      urls = Json.orEmpty(Json.GSON.fromJson(answer.read(from.url), Listing.class).urls());
    } catch (IOException e) {
      return; // Release 0.7.0 has no list.
    }
    if (urls.isEmpty() || urls.size() > MOST_LISTED) {
      return;
    }
    if (!pool.oneUrl) {
      // The ping carries no API key. Like any connection, it needs a certificate from the client's own authorities.
      pool.relist(urls).forEach(c -> pool.ping(c).thenRun(() -> pool.admit(c)));
    } else if (!urls.contains(from.url)) { // It is a load balancer's, or a name of several.
      from.transport.lanes.setWidth(urls.size());
    }
  }
}
