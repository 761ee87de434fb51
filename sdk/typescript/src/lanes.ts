// Decides which streams one URL has, and which one carries a call, by the same rules as the Go client's lanes.go.

import { keepingUp } from "./deal.js";
import { BrokenConnectionError, type Stream } from "./stream.js";

/** Streams are replaced at an age between these, so that they follow a name that has moved, and a load balancer deals them anew. */
const [leastAgeMs, mostAgeMs] = [20_000, 30_000];
/** One URL for many coordinators gets a stream for each, up to so many, and up to one for every so many calls in the last ones' life. */
const [mostLanes, callsPerLane] = [16, 10];
/** How often streams that were lost are made up for, while others are left. */
const refillEveryMs = 1000;

export class Lanes {
  /** The oldest first. */
  #streams: Stream[] = [];
  #width = 1;
  #want = 1;
  #calls = 0;
  #renewAt = -Infinity;
  #refillAt = -Infinity;
  #dialledAt = -Infinity;

  /** New calls wait for a handshake for at most `redialMs`. `refused` is told why a stream that carried no call has failed. */
  constructor(
    private readonly dial: (renewing: boolean) => Stream,
    private readonly redialMs: number,
    private readonly refused: (error: unknown) => void,
  ) {}

  /** Says how many coordinators are behind the URL. */
  setWidth(coordinators: number): void {
    const width = Math.min(coordinators, mostLanes);
    if (width !== this.#width) [this.#width, this.#renewAt] = [width, -Infinity];
  }

  /** Returns the stream for so many calls. */
  choose(calls: number): Stream {
    const now = performance.now();
    this.#calls += calls;
    // The calls of a stream that has died of silence are repeated only once, and so must not go to another that is about to.
    const quiet = this.#streams.filter((stream) => stream.quiet);
    if (quiet.some(({ retired }) => retired)) for (const stream of quiet) stream.end(new BrokenConnectionError("the coordinator did not answer in time"));
    // An old stream is kept until a new one works.
    for (const old of this.#streams.filter(({ proven, retired }) => proven && !retired).slice(0, -this.#want)) old.retire();
    this.#streams = this.#streams.filter(({ retired }) => !retired);
    let more = now >= this.#refillAt ? this.#want - this.#streams.length : 0;
    if (now >= this.#renewAt) {
      // They are opened together, so that a load balancer that takes coordinators in turn gives one to each.
      more = this.#want = Math.max(1, Math.min(this.#width, Math.floor(this.#calls / callsPerLane)));
      [this.#calls, this.#renewAt] = [0, now + leastAgeMs + Math.random() * (mostAgeMs - leastAgeMs)];
    }
    const well = keepingUp(this.#streams.filter((stream) => stream.proven && !stream.quiet));
    let stream = well[Math.floor(Math.random() * well.length)] ?? this.#streams.find(({ connected }) => connected);
    if (now - this.#dialledAt <= this.redialMs) stream ??= this.#streams.at(-1);
    if (!stream) [stream, more] = [this.#start(now), more - 1];
    for (; more > 0; more--) {
      this.#start(now).putOnTrial().catch(this.refused);
      this.#refillAt = now + refillEveryMs;
    }
    return stream;
  }

  /**
   * Says whether a call whose stream has broken goes to another. What has reset one may have reset the others too, and the client repeats a
   * call only once. So a break is reported only when no proven stream is left, and that repeat goes on a new connection.
   */
  takesRepeat(repeats: number): boolean {
    return repeats < mostLanes && this.#streams.some(({ proven, retired }) => proven && !retired);
  }

  end(reason: Error): void {
    for (const stream of this.#streams) stream.end(reason);
  }

  #start(now: number): Stream {
    const stream = this.dial(this.#streams.length > 0);
    this.#streams.push(stream);
    this.#dialledAt = now;
    return stream;
  }
}
