package regioncheck;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProverTest {
  private final KeyPair key = assertDoesNotThrow(() -> KeyPairGenerator.getInstance("Ed25519").generateKeyPair());
  private final String assignment = Json.GSON.toJson(Map.of("subject_key", SubjectKey.of(key.getPublic())));

  @Test
  void aSeedGivesTheKeyOfRfc8032() {
    Prover prover = Prover.fromSeed(HexFormat.of().parseHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"));
    assertEquals("ed25519:11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo", prover.subjectKey());
    assertEquals("the challenge is for a different key", assertThrows(IOException.class, () -> prover.measure(assignment)).getMessage());
    assertThrows(IllegalArgumentException.class, () -> Prover.fromSeed(new byte[0]));
  }

  @Test
  void aSignersExceptionReachesTheCaller() {
    GeneralSecurityException locked = new GeneralSecurityException("the phone is locked");
    Prover prover = Prover.of(key.getPublic(), message -> {
      throw locked;
    });
    assertSame(locked, assertThrows(IOException.class, () -> prover.measure(assignment)).getCause());
  }

  @Test
  void aBadSignatureIsAnErrorAndNoCrash() {
    for (byte[] bad : new byte[][] {null, new byte[3], new byte[64], new byte[4096]}) {
      String message = assertThrows(IOException.class, () -> Prover.of(key.getPublic(), any -> bad).measure(assignment)).getMessage();
      assertTrue(message.contains("signer"), message);
    }
  }
}
