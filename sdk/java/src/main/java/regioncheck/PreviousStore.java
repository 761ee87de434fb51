package regioncheck;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Keeps one token for all of one subject's sessions, such as in a column of the tenant's table of accounts. An exception
 * of either method fails the check.
 */
public interface PreviousStore {
  /** Returns the token, or null or "" if there is none. */
  String load() throws IOException, InterruptedException;

  /**
   * Stores next if the token is still old, and says whether it did. It must compare and store in one atomic step, as UPDATE
   * with WHERE does. An old of "" stands for no token.
   */
  boolean swap(String old, String next) throws IOException, InterruptedException;

  /** Returns a new store in this process's memory. */
  static PreviousStore inMemory() {
    AtomicReference<String> token = new AtomicReference<>("");
    return new PreviousStore() {
      @Override
      public String load() {
        return token.get();
      }

      @Override
      public boolean swap(String old, String next) {
        return token.getAndUpdate(held -> held.equals(old) ? next : held).equals(old);
      }
    };
  }

  /**
   * Is for one session that shares nothing. Travel is then followed only within that session, so signing out clears
   * impossible_travel, and two devices are never compared.
   */
  static PreviousStore none() {
    return inMemory();
  }
}
