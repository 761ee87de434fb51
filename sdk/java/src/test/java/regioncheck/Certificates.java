package regioncheck;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

final class Certificates {
  private static final String PASSWORD = "unused";

  private Certificates() {}

  /** Returns TLS settings that show, and trust only, a new certificate for 127.0.0.1 and checks.test. */
  static SSLContext selfSigned(Path dir) throws Exception {
    Path file = dir.resolve("keys.p12");
    assertEquals(0, new ProcessBuilder("keytool", "-genkeypair", "-keyalg", "EC", "-dname", "CN=test", "-ext", "san=ip:127.0.0.1,dns:checks.test",
        "-storepass", PASSWORD, "-keystore", file.toString()).start().waitFor());
    KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, PASSWORD.toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return tls;
  }
}
