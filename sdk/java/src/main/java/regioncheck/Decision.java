package regioncheck;

/** What a verdict and a device show together. */
public enum Decision {
  /** Timing alone proves the key inside, the subject is clear of any zones, and no doubt speaks against it. */
  CONFIRMED,
  /** The device says that it is wholly inside. Timing proves the key near, and does not contradict it. */
  NEAR,
  NEITHER
}
