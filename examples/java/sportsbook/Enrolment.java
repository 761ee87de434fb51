package sportsbook;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.ASN1Boolean;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Enumerated;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.ASN1Sequence;
import org.bouncycastle.asn1.ASN1Set;
import org.bouncycastle.asn1.ASN1TaggedObject;
import regioncheck.SubjectKey;

/**
 * Checks Android's key attestation before a bettor's key is enrolled. The JDK validates the chain of certificates, and
 * Bouncy Castle reads the key's description. Without such a check a P-256 key may be in software, and copied like any other.
 *
 * @param roots Google's roots for hardware attestation
 * @param revoked the serial numbers in Google's status list, freshly fetched
 * @param appSigner the SHA-256 of the certificate that the app is signed with
 */
record Enrolment(Set<TrustAnchor> roots, Set<BigInteger> revoked, String appPackage, byte[] appSigner) {
  static final String KEY_DESCRIPTION = "1.3.6.1.4.1.11129.2.1.17";
  // Places in a key's description.
  private static final int SECURITY_LEVEL = 1;
  private static final int CHALLENGE = 4;
  private static final int SOFTWARE_ENFORCED = 6;
  private static final int HARDWARE_ENFORCED = 7;
  // Tags in those two lists.
  private static final int ORIGIN = 702;
  private static final int ROOT_OF_TRUST = 704;
  private static final int APPLICATION_ID = 709;

  /** Returns the subject key to enrol. The nonce is the one that the backend drew for this bettor's enrolment, and serves once. */
  String subjectKey(List<X509Certificate> chain, byte[] nonce) throws GeneralSecurityException {
    requireTrusted(chain);
    try {
      ASN1Sequence description = sequenceIn(chain.get(0).getExtensionValue(KEY_DESCRIPTION));
      require(!ASN1Enumerated.getInstance(description.getObjectAt(SECURITY_LEVEL)).hasValue(0), "the key is in software");
      require(holds(description.getObjectAt(CHALLENGE), nonce), "it answers another nonce");

      ASN1Encodable hardware = description.getObjectAt(HARDWARE_ENFORCED);
      require(ASN1Integer.getInstance(member(hardware, ORIGIN)).hasValue(0), "the key was imported");
      ASN1Sequence boot = ASN1Sequence.getInstance(member(hardware, ROOT_OF_TRUST));
      require(ASN1Boolean.getInstance(boot.getObjectAt(1)).isTrue(), "the bootloader is unlocked");
      require(ASN1Enumerated.getInstance(boot.getObjectAt(2)).hasValue(0), "the system is not the maker's");

      ASN1Sequence app = sequenceIn(member(description.getObjectAt(SOFTWARE_ENFORCED), APPLICATION_ID));
      ASN1Encodable name = ASN1Sequence.getInstance(first(app.getObjectAt(0))).getObjectAt(0);
      require(holds(name, appPackage.getBytes(StandardCharsets.UTF_8)) && holds(first(app.getObjectAt(1)), appSigner), "the key is another app's");
    } catch (RuntimeException e) { // Bouncy Castle has no one exception for a value of the wrong shape.
      throw new CertificateException("the key's description is missing or malformed", e);
    }
    return SubjectKey.of(chain.get(0).getPublicKey());
  }

  private void requireTrusted(List<X509Certificate> chain) throws GeneralSecurityException {
    require(chain.size() >= 2, "the chain must run from the key to a root");
    List<X509Certificate> belowRoot = chain.subList(0, chain.size() - 1);
    PKIXParameters trust = new PKIXParameters(roots);
    trust.setRevocationEnabled(false); // The status list takes the place of CRLs.
    CertPathValidator.getInstance("PKIX").validate(CertificateFactory.getInstance("X.509").generateCertPath(belowRoot), trust);
    require(belowRoot.stream().map(X509Certificate::getSerialNumber).noneMatch(revoked::contains), "a certificate is revoked");
  }

  private static ASN1Encodable member(ASN1Encodable list, int tag) throws CertificateException {
    for (ASN1Encodable entry : ASN1Sequence.getInstance(list)) {
      ASN1TaggedObject tagged = ASN1TaggedObject.getInstance(entry);
      if (tagged.getTagNo() == tag) {
        return tagged.getExplicitBaseObject();
      }
    }
    throw new CertificateException("the key's description lacks tag " + tag);
  }

  private static ASN1Sequence sequenceIn(Object octets) {
    return ASN1Sequence.getInstance(ASN1OctetString.getInstance(octets).getOctets());
  }

  private static ASN1Encodable first(ASN1Encodable set) {
    return ASN1Set.getInstance(set).getObjectAt(0);
  }

  private static boolean holds(ASN1Encodable octets, byte[] wanted) {
    return MessageDigest.isEqual(ASN1OctetString.getInstance(octets).getOctets(), wanted);
  }

  private static void require(boolean holds, String otherwise) throws CertificateException {
    if (!holds) {
      throw new CertificateException(otherwise);
    }
  }
}
