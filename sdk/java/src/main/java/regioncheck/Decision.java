package regioncheck;

/** What a verdict and a device show together. */
public enum Decision {
  /** Timing alone proves the key inside, and the subject is clear of any zones. */
  CONFIRMED,
  /** The device says that it is wholly inside. Timing proves the key near, and does not contradict it. */
  NEAR,
  NEITHER
}
