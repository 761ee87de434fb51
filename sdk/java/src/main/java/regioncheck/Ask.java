package regioncheck;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.List;
import java.util.Objects;

/** A request for a challenge. Each method sets the member of api/openapi.yaml that it is named for, and returns this ask. */
public final class Ask {
  private final JsonObject members = new JsonObject();

  /** Given several regions, the device's position chooses one. */
  public Ask(String subject, String subjectKey, List<String> regions) {
    set("subject", subject);
    set("subject_key", subjectKey);
    if (regions.size() == 1) {
      set("region", regions.get(0));
    } else {
      set("regions", regions);
    }
  }

  public Ask context(String context) {
    return set("context", context);
  }

  public Ask hint(Point hint) {
    return set("hint", hint);
  }

  public Ask device(DevicePosition device) {
    return set("device", device);
  }

  public Ask nearKm(double km) {
    return set("near_km", km);
  }

  public Ask expectAddress(String... prefixes) {
    return set("expect_address", List.of(prefixes));
  }

  public Ask policy(Policy policy) {
    return set("policy", policy);
  }

  public Ask zonesByDevice(boolean byDevice) {
    return set("zones_by_device", byDevice);
  }

  public Ask previous(String token) {
    return set("previous", token);
  }

  public Ask trigger(Trigger trigger) {
    return set("trigger", trigger);
  }

  public Ask network(String kind) {
    return set("network", kind);
  }

  public Ask patienceMs(int ms) {
    return set("patience_ms", ms);
  }

  public Ask maxTcpGapMs(int ms) {
    return set("max_tcp_gap_ms", ms);
  }

  /**
   * Sets any member by its name in the API. Null is refused, since it would turn a check off. So is text with half of a surrogate pair, which
   * would be sent with a question mark in its place, and so could name another subject.
   */
  public Ask set(String name, Object value) {
    JsonElement member = Json.GSON.toJsonTree(Objects.requireNonNull(value, name));
    if (member.toString().codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw new IllegalArgumentException(name + " has half of a character, as text does that was cut to a length");
    }
    members.add(name, member);
    return this;
  }

  JsonObject json() {
    return members;
  }
}
