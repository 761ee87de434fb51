package regioncheck;

/** The saved answer to a challenge. Only its token is signed, so decide with a {@link Gate}. The doubt may be null. */
public record Verdict(String token, String challenge, String region, String outcome, String reason, String doubt) {}
