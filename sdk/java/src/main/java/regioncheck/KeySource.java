package regioncheck;

import java.io.IOException;

/** Fetches the JSON of the published keys within a bounded time, as {@link Client#keys} does. */
@FunctionalInterface
public interface KeySource {
  String fetch() throws IOException, InterruptedException;
}
