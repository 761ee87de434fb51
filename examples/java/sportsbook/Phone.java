package sportsbook;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.List;
import regioncheck.DevicePosition;
import regioncheck.Point;
import regioncheck.Prover;

/** Stands for a bettor's phone. Its P-256 key is in memory here, where an app would keep it in secure hardware. */
final class Phone {
  /** Where the phone is, and its address there. */
  record Whereabouts(Point position, String address) {}

  private final Prover prover;
  private volatile Whereabouts whereabouts;

  Phone() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    KeyPair key = generator.generateKeyPair();
    prover = Prover.of(key.getPublic(), message -> {
      Signature signature = Signature.getInstance("SHA256withECDSA");
      signature.initSign(key.getPrivate());
      signature.update(message);
      return signature.sign();
    });
  }

  void move(Point position, String address) {
    whereabouts = new Whereabouts(position, address);
  }

  String subjectKey() {
    return prover.subjectKey();
  }

  String address() {
    return whereabouts.address();
  }

  DevicePosition position() {
    return new DevicePosition(whereabouts.position(), 0.02, Instant.now().toString(), List.of());
  }

  String measure(String assignment) throws IOException {
    return prover.measure(assignment, address());
  }
}
