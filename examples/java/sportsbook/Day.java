package sportsbook;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import regioncheck.Claims;
import regioncheck.Client;
import regioncheck.Gate;
import regioncheck.Location;
import regioncheck.Point;
import regioncheck.PreviousStore;
import regioncheck.Session;
import regioncheck.Trigger;
import regioncheck.Want;

/** Plays one bettor's day against a lab cluster, and prints each decision. README.md says how to run it. */
public final class Day {
  private static final double NEAR_KM = 2500;
  private static final String WIFI = "127.0.0.1";
  private static final String CELLULAR = "127.0.0.2";
  // The first three are 2 km, 500 m and 1.5 km south of Colorado's border with Wyoming.
  private static final Point HOME = new Point(40.9798, -104.9);
  private static final Point BORDER = new Point(40.9933, -104.9);
  private static final Point STADIUM = new Point(40.9843, -104.88);
  private static final Point NEWARK = new Point(40.7357, -74.1724);
  /** Each drive is short enough to be possible in this time, at the 1,200 km/h that the service allows. */
  private static final long DRIVE_MS = 7000;

  private Day() {}

  public static void main(String[] args) throws Exception {
    Client inColorado = client("REGIONCHECK");
    Phone phone = new Phone();
    Checks checks = new Checks(phone, inColorado);
    List<Want> states = Stream.of("US-NJ", "US-CO")
        .map(state -> new Want("northline", "ann", state, "session-1").subjectKey(phone.subjectKey()).zonesByDevice())
        .toList();
    ScheduledExecutorService timers = Executors.newScheduledThreadPool(1);
    PreviousStore previous = PreviousStore.inMemory(); // A real backend keeps it with Ann's account, for all her sessions.
    try (Session session = new Session(Gate.forLab(inColorado::keys), states, NEAR_KM, checks, timers, previous)) {
      phone.move(HOME, WIFI);
      Location signedIn = show("signs in", session.locate(phone.address()));
      Location bet = session.locate(phone.address());
      show(bet.claims().seq() == signedIn.claims().seq() ? "bets at once" : "bets after a check", bet);

      phone.move(HOME, CELLULAR);
      show("changes network", session.locate(phone.address()));

      Thread.sleep(DRIVE_MS);
      phone.move(BORDER, CELLULAR);
      Claims atBorder = show("nears the border", session.recheck(phone.address(), Trigger.MOVEMENT)).claims();
      System.out.printf("her pass lasts %d s, where at home it lasted %d s%n", atBorder.lifeSeconds(), signedIn.claims().lifeSeconds());
      TimeUnit.SECONDS.sleep(atBorder.lifeSeconds());
      show("bets after it has run out", session.locate(phone.address()));

      driveToStadium(phone);
      show("enters the stadium", session.recheck(phone.address(), Trigger.MOVEMENT));

      Thread.sleep(1000);
      phone.move(NEWARK, WIFI);
      checks.askThrough(client("NEWARK_REGIONCHECK"));
      show("turns up in Newark", session.locate(phone.address()));
      show("tries again", session.locate(phone.address()));
    } finally {
      timers.shutdownNow();
    }
  }

  /** Moves little by little, since so near the border the timer may check on the way. */
  private static void driveToStadium(Phone phone) throws InterruptedException {
    final int steps = 70;
    for (int step = 1; step <= steps; step++) {
      Thread.sleep(DRIVE_MS / steps);
      double share = (double) step / steps;
      phone.move(new Point(BORDER.lat() + share * (STADIUM.lat() - BORDER.lat()), BORDER.lon() + share * (STADIUM.lon() - BORDER.lon())), CELLULAR);
    }
  }

  private static Client client(String settings) throws IOException, GeneralSecurityException {
    List<String> urls = List.of(System.getenv(settings + "_URL").split(","));
    SSLContext tls = Client.trusting(Path.of(System.getenv(settings + "_CA")));
    return new Client(urls, System.getenv("REGIONCHECK_API_KEY"), tls, Duration.ofSeconds(20));
  }

  private static Location show(String step, Location found) {
    String doubt = found.doubt() == null ? "" : " (" + found.doubt() + ")";
    System.out.printf("%s: %s%s in %s, checked for %s%n", step, found.result(), doubt, found.claims().region(), found.claims().trigger());
    return found;
  }
}
