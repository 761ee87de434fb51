package regioncheck;

import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import java.io.IOException;

/** What a call got, on a stream or in a response. The caller's thread reads it. */
record Answer(int status, String body) {
  static final int OK = 200;
  /** Stands for the status of a problem on a stream. */
  static final int PROBLEM = 400;

  /** Returns the JSON of a success, and throws anything else. */
  JsonObject read(String url) throws IOException {
    JsonParseException malformed = null;
    try {
      JsonObject answer = Json.GSON.fromJson(body, JsonObject.class);
      if (answer != null && status / 100 == 2) {
        return answer;
      }
      if (answer != null && status >= PROBLEM && answer.has("code")) {
        throw new ProblemException(Json.GSON.fromJson(answer, ProblemException.Problem.class));
      }
    } catch (JsonParseException e) {
      malformed = e;
    }
    throw new IOException(url + " answered " + status + ", and not as a coordinator does", malformed);
  }

  /** Returns null unless it is a coordinator's problem. */
  ProblemException problem() {
    try {
      read("");
      return null;
    } catch (IOException e) {
      return e instanceof ProblemException problem ? problem : null;
    }
  }
}
