import java.nio.file.*;
import java.time.Duration;
import java.util.List;
import regioncheck.*;

/** Cut KEY LENGTH checks a bettor whose name, "ann" and an emoji, has been cut to that length, as a column's limit does. */
public class Cut {
  public static void main(String[] args) throws Exception {
    Client client = new Client(List.of(System.getenv("URLS").split(",")), Files.readString(Path.of("north.key")),
        Client.trusting(Path.of(System.getenv("CA"))), Duration.ofSeconds(20));
    try {
      Challenge challenge = client.challenge(new Ask("ann\uD83D\uDE00".substring(0, Integer.parseInt(args[1])), args[0], List.of("US")));
      System.out.println("saved " + client.submit(challenge.token(), "[]").challenge());
    } catch (ProblemException | IllegalArgumentException e) {
      System.out.println("refused: " + e.getMessage());
    }
    System.exit(0);
  }
}
