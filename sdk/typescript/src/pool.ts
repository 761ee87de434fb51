// Chooses among coordinators by the same rules as the Go client, which docs/libraries.md gives.

import { Backlog } from "./backlog.js";
import type { Cancellation } from "./cancellation.js";
import type { Transport } from "./transport.js";

/** Coordinators are equally near if their round trips are within this and a quarter of the shortest. */
const nearSlackMs = 1;
/** One with this many more than twice the open calls of another is falling behind. */
const spareCalls = 8;
/** One that shed a call shares its work with farther ones for this long. */
const fullForMs = 1000;
/** The least time that one which failed is tried only after the others. */
const failedForMs = 500;
const pingEveryMs = 1000;
/** The first few are timed at once, as any one may have met a queue. */
const firstTrips = 4;
const keptTrips = 16;
/** One that owes an answer is pinged after this and two round trips with no word, or after the second if it is new. */
const leastQuietMs = 60;
const firstQuietMs = 500;
/** So many others are pinged with it. To ping all would flood a cluster that is slow. */
const witnesses = 2;
/** One that answers pings, but no call for the first of these times, is tried only after the others for the second. */
const [stuckAfterMs, stuckForMs] = [3000, 10_000];

export class Coordinator {
  open = 0;
  down = false;
  downUntil = -Infinity;
  /** When it last answered a call or a ping, and when it last answered a call. */
  heardAt = -Infinity;
  answeredAt = -Infinity;
  fullUntil = -Infinity;
  pingedAt = -Infinity;
  pinging = false;
  trips: number[] = [];
  readonly backlog = new Backlog();

  constructor(readonly transport: Transport) {}

  /** The shortest recent round trip, as the longer ones met a queue. It is infinite until one is known. */
  get rtt(): number {
    return Math.min(...this.trips);
  }

  get full(): boolean {
    return performance.now() < this.fullUntil;
  }

  hear(serving: boolean): void {
    this.heardAt = performance.now();
    if (!serving) this.fail();
    else if (this.heardAt >= this.downUntil) this.down = false;
  }

  answer(serving: boolean): void {
    this.hear(serving);
    this.answeredAt = this.heardAt;
  }

  fail(forMs = failedForMs): void {
    this.down = true;
    this.downUntil = Math.max(this.downUntil, performance.now() + forMs);
  }

  shed(): void {
    this.fullUntil = performance.now() + fullForMs;
  }
}

/** Keeps the coordinators that are good, unless none is. */
function prefer(from: Coordinator[], good: (c: Coordinator) => boolean): Coordinator[] {
  return from.some(good) ? from.filter(good) : from;
}

export class Pool {
  readonly members: Coordinator[];

  constructor(transports: Transport[]) {
    this.members = transports.map((transport) => new Coordinator(transport));
  }

  /**
   * Returns the coordinator for a call that those have failed already. One that is down is left only if all are. After
   * one has shed the call, only those that have shed nothing lately are left.
   */
  take(tried: Coordinator[], shed: boolean, avoid?: (c: Coordinator) => boolean): Coordinator | undefined {
    this.#pingAll();
    let left = prefer(this.members, (c) => !c.down).filter((c) => !tried.includes(c) && !(shed && (c.down || c.full)));
    if (avoid) left = prefer(left, (c) => !avoid(c));
    // A random part of a backlog counts as distance, so the longer it is, the more calls are shared with farther ones.
    const part = Math.random();
    const reach = Math.min(...left.filter((c) => !c.full).map((c) => 1.25 * c.rtt + nearSlackMs + part * c.backlog.waitMs));
    left = prefer(left, (c) => c.rtt <= reach);
    const fewest = Math.min(...left.map((c) => c.open));
    left = prefer(left, (c) => c.open <= 2 * fewest + spareCalls);
    return left[Math.floor(Math.random() * left.length)];
  }

  /**
   * Resolves once the coordinator has fallen silent or answers only pings, and rejects when the signal aborts. Either counts
   * only if another has answered meanwhile, since it may be the client's own network that is slow.
   */
  async silence(coordinator: Coordinator, signal: Cancellation): Promise<void> {
    const patience = () => (coordinator.trips.length > 0 ? leastQuietMs + 2 * coordinator.rtt : firstQuietMs);
    const answeredAfter = (then: number) => this.members.some((other) => other !== coordinator && !other.down && other.heardAt > then);
    const began = performance.now();
    while (!answeredAfter(Math.max(began, coordinator.answeredAt) + stuckAfterMs + patience())) {
      const since = performance.now();
      await signal.sleep(patience());
      const quietAt = performance.now();
      while (coordinator.heardAt < since) {
        this.#pingWithWitnesses(coordinator);
        await signal.sleep(patience());
        if (coordinator.heardAt < since && answeredAfter(quietAt)) return;
      }
    }
    coordinator.fail(stuckForMs);
  }

  #pingAll(): void {
    if (this.members.length === 1) return;
    for (const c of this.members) {
      const unsure = !c.down && c.trips.length < firstTrips;
      if (!c.pinging && (unsure || performance.now() - c.pingedAt >= pingEveryMs)) void this.#ping(c);
    }
  }

  /** The witnesses are those that were pinged longest ago. */
  #pingWithWitnesses(quiet: Coordinator): void {
    if (!quiet.pinging) void this.#ping(quiet);
    const others = this.members.filter((c) => !c.pinging).sort((a, b) => a.pingedAt - b.pingedAt);
    for (const witness of others.slice(0, witnesses)) void this.#ping(witness);
  }

  async #ping(coordinator: Coordinator): Promise<void> {
    coordinator.pinging = true;
    coordinator.pingedAt = performance.now();
    try {
      const { ready, tripMs } = await coordinator.transport.ping();
      coordinator.trips = [...coordinator.trips, tripMs].slice(-keptTrips);
      coordinator.hear(ready);
    } catch {
      coordinator.fail();
    }
    coordinator.pinging = false;
  }
}
