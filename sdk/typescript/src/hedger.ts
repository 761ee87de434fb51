// Decides which calls also go to a second coordinator, by the same rules as the Go client, whose hedger.go has the reasons.

import type { Cancellation } from "./cancellation.js";
import type { Coordinator } from "./pool.js";

/** A call is hedged after a round trip and three times what such calls usually take, within these bounds. */
const [leastDelayMs, mostDelayMs] = [100, 300];
/** Hedging a call costs 1, and an answer earns a twentieth. */
const [mostHedges, hedgesEarned] = [50, 0.05];
/** A coordinator is slow once hedges have overtaken it so many times in a row. */
const slowAfter = 3;
/** It then gets one batch as a trial, at gaps that double within these bounds. */
const [leastTrialGapMs, mostTrialGapMs] = [500, 2000];
/** This outlasts the repeat of a call that was told to retry later. */
const pauseMarginMs = 1000;
/** How often a late call that may not be hedged asks again. */
const askAgainMs = 20;

/** A coordinator that has been overtaken since it last answered in good time. */
interface Suspect {
  overtaken: number;
  trialAt: number;
  trialGapMs: number;
}

/** Asks and submissions have one each, since a slow disk holds up only submissions. */
export class Hedger {
  #usualMs = 0;
  #budget = mostHedges;
  #pausedUntil = -Infinity;
  readonly #suspects = new Map<Coordinator, Suspect>();
  /** When each coordinator got the first call that was sent after its last success. */
  readonly #owedSince = new Map<Coordinator, number>();

  /** Says whether it has had calls for a while, and finished none. It may still answer all else. */
  stalled(coordinator: Coordinator): boolean {
    return performance.now() - (this.#owedSince.get(coordinator) ?? Infinity) >= coordinator.rtt + leastDelayMs / 2;
  }

  slow(coordinator: Coordinator): boolean {
    return (this.#suspects.get(coordinator)?.overtaken ?? 0) >= slowAfter;
  }

  /** Says whether it is slow, and not due for a trial. */
  avoids(coordinator: Coordinator): boolean {
    return performance.now() < (this.#suspects.get(coordinator)?.trialAt ?? -Infinity);
  }

  /** Notes a batch that is sent now, and calls `hedge` if its `open` calls are to be hedged before the signal aborts. */
  watch(coordinator: Coordinator, signal: Cancellation, open: () => number, hedge: () => void): void {
    const suspect = this.#suspects.get(coordinator);
    if (suspect && this.slow(coordinator)) {
      suspect.trialGapMs = Math.min(2 * suspect.trialGapMs, mostTrialGapMs);
      suspect.trialAt = performance.now() + suspect.trialGapMs;
    }
    const sentAt = performance.now();
    if (!this.#owedSince.has(coordinator)) this.#owedSince.set(coordinator, sentAt);
    const look = () => {
      if (performance.now() - sentAt >= this.#delayMs(coordinator) && this.#allows(coordinator, open())) hedge();
      else timer = setTimeout(look, askAgainMs);
    };
    let timer = setTimeout(look, leastDelayMs);
    signal.onAbort(() => clearTimeout(timer));
  }

  answered(coordinator: Coordinator, tookMs: number, calls: number): void {
    this.#owedSince.delete(coordinator);
    if (tookMs < Math.max(this.#delayMs(coordinator), 2 * this.#usualMs)) this.#suspects.delete(coordinator);
    this.#usualMs += (tookMs - this.#usualMs) / 32;
    this.#budget = Math.min(this.#budget + calls * hedgesEarned, mostHedges);
  }

  overtaken(coordinator: Coordinator): void {
    const suspect = this.#suspects.get(coordinator) ?? { overtaken: 0, trialAt: -Infinity, trialGapMs: leastTrialGapMs };
    this.#suspects.set(coordinator, suspect);
    suspect.overtaken++;
    if (suspect.overtaken === slowAfter) suspect.trialAt = performance.now() + suspect.trialGapMs;
  }

  /** Stops all hedging, for a cluster that has said to retry later. */
  pause(retryAfterMs: number): void {
    this.#pausedUntil = Math.max(this.#pausedUntil, performance.now() + retryAfterMs + pauseMarginMs);
  }

  #delayMs(coordinator: Coordinator): number {
    return coordinator.rtt + Math.min(Math.max(3 * this.#usualMs, leastDelayMs), mostDelayMs);
  }

  /** One batch may overdraw the budget. */
  #allows(coordinator: Coordinator, calls: number): boolean {
    if (calls === 0 || performance.now() < this.#pausedUntil) return false;
    if (this.slow(coordinator)) return true;
    if (this.#budget < 1) return false;
    this.#budget -= calls;
    return true;
  }
}
