package regioncheck;

import java.util.List;

/** What CONFIRMED needs. In a verdict, anchor and surviveLiar say that the protection applied. */
public record Policy(int minVerifiers, boolean twoAnchors, List<String> waive, boolean anchor, boolean surviveLiar) {
  public static final Policy DEFAULT = new Policy(0, false, List.of(), false, false);

  private static final int FEWEST_VERIFIERS = 4;
  private static final int MOST_VERIFIERS = 8;
  private static final List<String> PROTECTIONS = List.of("anchor", "survive_liar");

  public Policy {
    waive = Json.orEmpty(waive);
  }

  boolean valid() {
    boolean possible = minVerifiers == 0 || minVerifiers >= FEWEST_VERIFIERS && minVerifiers <= MOST_VERIFIERS;
    return possible && waive.stream().allMatch(name -> PROTECTIONS.contains(name) && !states(name) && !twoAnchors);
  }

  /** Says whether a verdict's policy has all that is wanted, and every protection whose waiver is not. */
  boolean meets(Policy wanted) {
    return PROTECTIONS.stream().allMatch(name -> states(name) || wanted.waive.contains(name))
        && Math.max(minVerifiers, FEWEST_VERIFIERS) >= wanted.minVerifiers
        && (twoAnchors || !wanted.twoAnchors);
  }

  private boolean states(String protection) {
    return "anchor".equals(protection) ? anchor : surviveLiar;
  }
}
