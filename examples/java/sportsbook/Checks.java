package sportsbook;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import regioncheck.Ask;
import regioncheck.Challenge;
import regioncheck.Client;
import regioncheck.ProblemException;
import regioncheck.Session;
import regioncheck.Verdict;

/** The backend's side of one bettor's checks. A real one sends the phone its part over the app's own connection. */
final class Checks implements Session.Check {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final long PAUSE_MS = 500;

  private final Phone phone;
  private volatile Client client;

  Checks(Phone phone, Client client) {
    this.phone = phone;
    this.client = client;
  }

  /** In the lab, the relay that a challenge comes through decides where its prover truly is. */
  void askThrough(Client relay) {
    client = relay;
  }

  /** Tries again after a retry-later, or if too few verifiers reported. Neither says where the bettor is. */
  @Override
  public Verdict run(Ask ask) throws IOException, InterruptedException {
    Instant giveUp = Instant.now().plus(PATIENCE);
    while (true) {
      long pauseMs = PAUSE_MS;
      try {
        Challenge challenge = client.challenge(ask.device(phone.position()));
        Verdict verdict = client.submit(challenge.token(), phone.measure(challenge.assignment()));
        if (!"unmeasured".equals(verdict.doubt()) || Instant.now().isAfter(giveUp)) {
          return verdict;
        }
      } catch (ProblemException e) {
        if (!e.retryLater() || Instant.now().plus(e.retryAfter()).isAfter(giveUp)) {
          throw e;
        }
        pauseMs += e.retryAfter().toMillis();
      }
      Thread.sleep(pauseMs);
    }
  }
}
