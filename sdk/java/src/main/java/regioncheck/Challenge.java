package regioncheck;

/**
 * A challenge, which lives 30 s.
 *
 * @param token lets its bearer submit, so the backend keeps it
 * @param assignment the JSON of all the rest, for the subject's prover
 */
public record Challenge(String token, String assignment) {}
