// Estimates a coordinator's standing queue, by the same rules as the Go client, whose backlog.go has the reasons.

/** A span lasts at least this long, and has at least so many answers. */
const [spanMs, spanAnswers] = [50, 8];
const halfLifeMs = 1000;

export class Backlog {
  /** The least that any ask of a span has waited beyond the round trip. It falls gradually. */
  waitMs = 0;
  #began = 0;
  #answers = 0;
  #leastMs = 0;

  note(waitedMs: number, now: number): void {
    if (this.#answers === 0) {
      this.#began = now;
      this.#leastMs = waitedMs;
    }
    this.#answers++;
    this.#leastMs = Math.min(this.#leastMs, waitedMs);
    const lastedMs = now - this.#began;
    if (lastedMs < spanMs || this.#answers < spanAnswers) return;
    this.waitMs = Math.max(this.#leastMs, this.waitMs * 2 ** (-lastedMs / halfLifeMs));
    this.#answers = 0;
  }
}
