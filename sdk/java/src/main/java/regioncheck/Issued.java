package regioncheck;

import java.util.LinkedHashMap;
import java.util.Map;

/** Remembers where challenges came from, until they are submitted. */
final class Issued {
  /** Many may never be submitted here. */
  private static final int MOST = 1 << 16;

  /** By the hashes of their tokens, the oldest first. A clash only sends a submission elsewhere. */
  private final Map<Integer, Dealer.Wish> wishes = new LinkedHashMap<>();

  synchronized void put(String token, Dealer.Wish wish) {
    wishes.put(token.hashCode(), wish);
    if (wishes.size() > MOST) {
      wishes.remove(wishes.keySet().iterator().next());
    }
  }

  /** Forgets the challenge, so that a repeat of its submission goes anywhere. */
  synchronized Dealer.Wish take(String token) {
    Dealer.Wish wish = token == null ? null : wishes.remove(token.hashCode());
    return wish == null ? Dealer.Wish.ANYWHERE : wish;
  }
}
