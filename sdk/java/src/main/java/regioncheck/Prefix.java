package regioncheck;

import java.math.BigInteger;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A range of IP addresses, whose family has that many bits. An IPv4 address in IPv6's form counts as IPv4. */
record Prefix(BigInteger address, int familyBits, int bits) {
  private static final String OCTET = "(?:25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)";
  private static final String IPV4 = OCTET + "(?:\\." + OCTET + "){3}";
  private static final String IPV6 = "(?:\\p{XDigit}{0,4}:){2,8}(?:\\p{XDigit}{0,4}|" + IPV4 + ")";
  /** InetAddress alone would look up a name, and take "1.2" for an address. */
  private static final Pattern FORM = Pattern.compile("(" + IPV4 + "|" + IPV6 + ")(?:/([1-9]\\d{0,2}))?");

  /** Returns null unless the text is an address, or a prefix no wider than /16 in IPv4 or /32 in IPv6. */
  static Prefix parse(String text) {
    Prefix prefix = parseAnyWidth(text);
    return prefix == null || prefix.bits < (prefix.familyBits == 32 ? 16 : 32) ? null : prefix;
  }

  /** Returns null unless the text is an address or a prefix. */
  static Prefix parseAnyWidth(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    boolean writtenAsIpv6 = text.contains(":");
    byte[] address;
    try {
      address = InetAddress.getByName(writtenAsIpv6 ? "[" + parts.group(1) + "]" : parts.group(1)).getAddress();
    } catch (UnknownHostException e) {
      return null;
    }
    int familyBits = 8 * address.length;
    int freeBits = parts.group(2) == null ? 0 : (writtenAsIpv6 ? 128 : 32) - Integer.parseInt(parts.group(2));
    int bits = familyBits - freeBits;
    return freeBits < 0 || bits < 0 ? null : new Prefix(new BigInteger(1, address), familyBits, bits);
  }

  boolean holds(Prefix seen) {
    return seen != null && seen.familyBits == familyBits && address.xor(seen.address).bitLength() <= familyBits - bits;
  }
}
