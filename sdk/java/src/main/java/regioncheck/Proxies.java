package regioncheck;

import java.net.URI;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the proxy for a coordinator in the environment, by the same rules as the Go client. */
final class Proxies {
  private static final String LOOPBACK = "localhost,127.0.0.0/8,::1,";
  private static final Pattern WITH_PORT = Pattern.compile("([^:]*|\\[.*\\]):(\\d{1,5})");

  private Proxies() {}

  /** Reads HTTPS_PROXY, ALL_PROXY and NO_PROXY, and returns null for none. It never names a proxy for a loopback address. */
  static URI find(URI coordinator, Map<String, String> environment) {
    String named = first(environment, "https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY");
    String direct = LOOPBACK + first(environment, "no_proxy", "NO_PROXY").toLowerCase(Locale.ROOT);
    if (named.isEmpty() || Stream.of(direct.split("[,\\s]+")).anyMatch(entry -> covers(entry, coordinator))) {
      return null;
    }
    URI proxy = parse(named.contains("://") ? named : "http://" + named);
    if (proxy == null || !"http".equalsIgnoreCase(proxy.getScheme()) || proxy.getHost() == null) {
      throw new IllegalArgumentException("Java can use only a proxy of the form http://HOST:PORT: change HTTPS_PROXY or ALL_PROXY, or add "
          + coordinator.getHost() + " to NO_PROXY");
    }
    return proxy;
  }

  /** Returns null for what is no URL. The parser's own message would show any password. */
  private static URI parse(String text) {
    try {
      return URI.create(text);
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  private static String first(Map<String, String> environment, String... names) {
    return Stream.of(names).map(name -> environment.getOrDefault(name, "").strip()).filter(value -> !value.isEmpty()).findFirst().orElse("");
  }

  /** Says whether one entry of NO_PROXY covers a coordinator: as a domain, an address or a prefix, with or without a port. */
  private static boolean covers(String entry, URI coordinator) {
    Matcher parts = WITH_PORT.matcher(entry);
    if (parts.matches()) {
      return Integer.parseInt(parts.group(2)) == (coordinator.getPort() < 0 ? 443 : coordinator.getPort()) && covers(parts.group(1), coordinator);
    }
    String host = unbracketed(coordinator.getHost()).toLowerCase(Locale.ROOT);
    Prefix prefix = Prefix.parseAnyWidth(unbracketed(entry));
    if (prefix != null) {
      return prefix.holds(Prefix.parse(host));
    }
    return entry.startsWith("*") || entry.startsWith(".") ? host.endsWith(entry.replaceFirst("^\\*", "")) : ("." + host).endsWith("." + entry);
  }

  private static String unbracketed(String host) {
    return host.replaceFirst("^\\[(.*)\\]$", "$1");
  }
}
