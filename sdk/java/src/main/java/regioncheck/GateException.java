package regioncheck;

/** A gate has stopped a token. */
public final class GateException extends Exception {
  private static final long serialVersionUID = 1;

  /** Why it was stopped. */
  public enum Code { BAD_WANT, FORGED, MISMATCH, STALE, LAB, NOT_CONFIRMED, NOT_NEAR, NOT_CLEAR, DOUBTED }

  private final Code code;

  GateException(Code code, String message) {
    super(message);
    this.code = code;
  }

  public Code code() {
    return code;
  }

  static void require(boolean holds, Code code, String otherwise) throws GateException {
    if (!holds) {
      throw new GateException(code, otherwise);
    }
  }
}
