package sportsbook;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.ASN1Boolean;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Enumerated;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERSet;
import org.bouncycastle.asn1.DERTaggedObject;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import regioncheck.Prover;

/** The chains are made here, by Android's published schema. None is from a phone. */
class EnrolmentTest {
  private static final byte[] NONCE = {1, 2, 3};
  private static final byte[] SIGNER = {4, 5, 6};
  private static final String APP = "com.example.book";

  private final KeyPair root = newKey();
  private final KeyPair maker = newKey();
  private final KeyPair key = newKey();
  private int level = 1;
  private int origin;
  private int bootState;
  private boolean locked = true;

  @Test
  void aKeyInHardwareGetsTheNameThatItsProverGives() throws Exception {
    assertEquals(Prover.of(key.getPublic(), message -> null).subjectKey(), usual().subjectKey(chain(), NONCE));
  }

  @Test
  void aKeyThatCouldHaveBeenCopiedIsRefused() throws Exception {
    bootState = 1;
    refuses("maker's", usual(), chain());
    locked = false;
    refuses("unlocked", usual(), chain());
    origin = 2;
    refuses("imported", usual(), chain());
    level = 0;
    refuses("software", usual(), chain());
  }

  @Test
  void anAttestationForAnotherPurposeIsRefused() throws Exception {
    assertThrows(CertificateException.class, () -> usual().subjectKey(chain(), SIGNER));
    refuses("another app", new Enrolment(trusting(root), Set.of(), "com.example.other", SIGNER), chain());
    refuses("another app", new Enrolment(trusting(root), Set.of(), APP, NONCE), chain());
  }

  @Test
  void onlyTheRootsAuthoritiesCanAttest() throws Exception {
    refuses("signature", new Enrolment(trusting(maker), Set.of(), APP, SIGNER), chain());
    refuses("revoked", new Enrolment(trusting(root), Set.of(BigInteger.TEN), APP, SIGNER), chain());
    refuses("missing", usual(), chain().subList(1, 3));
    List<X509Certificate> extended = new ArrayList<>(chain());
    extended.add(0, certify("copy", newKey(), "key", key, false));
    refuses("not a CA", usual(), extended);
  }

  private static void refuses(String cause, Enrolment enrolment, List<X509Certificate> chain) {
    String message = assertThrows(GeneralSecurityException.class, () -> enrolment.subjectKey(chain, NONCE)).getMessage();
    assertTrue(message.contains(cause), message);
  }

  private Enrolment usual() {
    return new Enrolment(trusting(root), Set.of(), APP, SIGNER);
  }

  private static Set<TrustAnchor> trusting(KeyPair pair) {
    return Set.of(new TrustAnchor("CN=root", pair.getPublic(), null));
  }

  private List<X509Certificate> chain() throws Exception {
    return List.of(certify("key", key, "maker", maker, false), certify("maker", maker, "root", root, true), certify("root", root, "root", root, true));
  }

  private X509Certificate certify(String name, KeyPair pair, String issuerName, KeyPair issuer, boolean authority) throws Exception {
    Date tomorrow = Date.from(Instant.now().plus(Duration.ofDays(1)));
    var builder = new JcaX509v3CertificateBuilder(
        new X500Name("CN=" + issuerName), BigInteger.TEN, new Date(0), tomorrow, new X500Name("CN=" + name), pair.getPublic());
    if (authority) {
      builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(true));
    } else {
      builder.addExtension(new ASN1ObjectIdentifier(Enrolment.KEY_DESCRIPTION), false, description());
    }
    return new JcaX509CertificateConverter().getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuer.getPrivate())));
  }

  private ASN1Encodable description() throws IOException {
    var empty = new DEROctetString(new byte[0]);
    var name = sequence(new DEROctetString(APP.getBytes(StandardCharsets.UTF_8)), new ASN1Integer(1));
    var software = sequence(new DERTaggedObject(709, new DEROctetString(sequence(new DERSet(name), new DERSet(new DEROctetString(SIGNER))))));
    var boot = sequence(empty, ASN1Boolean.getInstance(locked), new ASN1Enumerated(bootState), empty);
    var hardware = sequence(new DERTaggedObject(702, new ASN1Integer(origin)), new DERTaggedObject(704, boot));
    var version = new ASN1Integer(200);
    return sequence(version, new ASN1Enumerated(level), version, new ASN1Enumerated(level), new DEROctetString(NONCE), empty, software, hardware);
  }

  private static ASN1Encodable sequence(ASN1Encodable... members) {
    return new DERSequence(members);
  }

  private static KeyPair newKey() {
    return assertDoesNotThrow(() -> {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      return generator.generateKeyPair();
    });
  }
}
