package regioncheck;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Keeps one token for all of one subject's sessions, such as in a column of the tenant's table of accounts. An exception
 * of either method fails the check.
 */
public interface PreviousStore {
  /** Returns the token that was last saved, or null if there is none. A check fails if its own save does not show. */
  String load() throws IOException, InterruptedException;

  void save(String token) throws IOException, InterruptedException;

  /** Returns a new store in this process's memory. */
  static PreviousStore inMemory() {
    AtomicReference<String> saved = new AtomicReference<>();
    return new PreviousStore() {
      @Override
      public String load() {
        return saved.get();
      }

      @Override
      public void save(String token) {
        saved.set(token);
      }
    };
  }
}
