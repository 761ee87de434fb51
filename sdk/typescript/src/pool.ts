// Chooses among coordinators by the same rules as the Go client, which docs/libraries.md gives.

import { Backlog } from "./backlog.js";
import type { Cancellation } from "./cancellation.js";
import { Dealer, hashOf, prefer, type Wish } from "./deal.js";
import type { Transport } from "./transport.js";

/** One that shed a call shares its work with farther ones for this long. */
const fullForMs = 1000;
/** A submission keeps to its issuer unless the queue there is longer than this. */
const issuerPatienceMs = 50;
/** The least time that one which failed is tried only after the others. */
const failedForMs = 500;
const pingEveryMs = 1000;
/** One that has had so many calls since its last ping gets the next this soon, to follow its load in a rush. */
const [busyCalls, busyPingMs] = [100, 100];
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
/** The coordinators are listed once checks have been made for the first of these times, and then at the second while more are. */
const [firstListingMs, listEveryMs] = [1000, 5000];
/** Far more than a cluster has. */
const mostListed = 256;

export const isHTTPS = (url: string) => URL.canParse(url) && new URL(url).protocol === "https:";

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
  /** The calls since its last ping. */
  unpinged = 0;
  trips: number[] = [];
  #trippedAt = -Infinity;
  /** The shortest recent round trip, as the longer ones met a queue. It is infinite until one is known. */
  rtt = Infinity;
  readonly backlog = new Backlog();
  /** The recent calls that it was dealt, and what it last said of its cores. */
  dealt = 0;
  load = 0;
  /** It has not been down since `dealt` was set. */
  counted = false;
  readonly hash: number;
  /** It was given to the client, and has been on the cluster's list. */
  listed = false;

  constructor(
    readonly transport: Transport,
    readonly learned = false,
  ) {
    this.hash = hashOf(transport.url);
  }

  /** Keeps the shortest trip of each second, so that many pings in a rush do not push out those from before it. */
  noteTrip(tripMs: number): void {
    const now = performance.now();
    const merges = this.trips.length >= firstTrips && now - this.#trippedAt < pingEveryMs;
    if (!merges) this.#trippedAt = now;
    const shortest = Math.min(tripMs, (merges ? this.trips.pop() : undefined) ?? Infinity);
    this.trips = [...this.trips, shortest].slice(-keptTrips);
    this.rtt = Math.min(...this.trips);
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
    [this.down, this.counted] = [true, false];
    this.downUntil = Math.max(this.downUntil, performance.now() + forMs);
  }

  shed(): void {
    this.fullUntil = performance.now() + fullForMs;
  }
}

export class Pool {
  members: Coordinator[];
  readonly dealer = new Dealer();
  #listAt: number | undefined;

  constructor(
    urls: string[],
    private readonly connect: (url: string) => Transport,
  ) {
    this.members = urls.map((url) => new Coordinator(connect(url)));
  }

  /**
   * Returns the coordinator for a call that those have failed already. One that is down is left only if all are. After
   * one has shed the call, only those that have shed nothing lately are left.
   */
  take({ area, issuer, dealt }: Wish, tried: Coordinator[], shed: boolean, avoid?: (c: Coordinator) => boolean): Coordinator | undefined {
    let left = prefer(this.members, (c) => !c.down).filter((c) => !tried.includes(c) && !(shed && (c.down || c.full)));
    if (avoid) left = prefer(left, (c) => !avoid(c));
    const wanted = dealt ?? (issuer && issuer.backlog.waitMs <= issuerPatienceMs ? issuer : undefined);
    const taken = wanted && left.includes(wanted) ? wanted : this.dealer.deal(left, this.members, area);
    if (taken) taken.unpinged++;
    return taken;
  }

  /** Sends the pings that are due. */
  pingAll(): void {
    if (this.members.length === 1) return;
    const now = performance.now();
    for (const c of this.members) {
      const unsure = !c.down && c.trips.length < firstTrips;
      if (!c.pinging && (unsure || now - c.pingedAt >= (c.unpinged >= busyCalls ? busyPingMs : pingEveryMs))) void this.#ping(c);
    }
  }

  /** Reads the cluster's list of coordinators, if that is due. */
  learn(): void {
    const now = performance.now();
    if (now < (this.#listAt ??= now + firstListingMs)) return;
    this.#listAt = now + listEveryMs;
    const well = prefer(this.members, (c) => !c.down);
    const transport = well[Math.floor(Math.random() * well.length)]?.transport;
    transport
      ?.list()
      .then(async (urls) => {
        if (urls.length === 0 || urls.length > mostListed) return;
        if (this.members.length > 1) await this.relist(urls);
        else if (!urls.includes(transport.url)) transport.lanes.setWidth(urls.length);
      })
      .catch(() => undefined);
  }

  /**
   * Drops those that were learned and are no longer listed, and adds each new one if it answers a ping. It learns only
   * while the URLs that it was given are the coordinators' own. Others are of proxies, which it must not go around.
   */
  async relist(listed: string[]): Promise<void> {
    const given = this.members.filter((c) => !c.learned);
    for (const c of given) c.listed ||= listed.includes(c.transport.url);
    const urls = given.some((c) => c.listed) && given.every((c) => c.listed || c.trips.length === 0) ? listed : [];
    const gone = this.members.filter((c) => c.learned && !urls.includes(c.transport.url));
    this.members = this.members.filter((c) => !gone.includes(c));
    for (const { transport } of gone) transport.abandon(new Error(`${transport.url} is no longer a coordinator`));
    const isNew = (url: string) => isHTTPS(url) && !this.members.some((c) => c.transport.url === url);
    await Promise.all(
      urls.filter(isNew).map(async (url) => {
        const c = new Coordinator(this.connect(url), true);
        await this.#ping(c);
        if (!c.down && isNew(url)) this.members.push(c);
      }),
    );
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

  /** The witnesses are those that were pinged longest ago. */
  #pingWithWitnesses(quiet: Coordinator): void {
    if (!quiet.pinging) void this.#ping(quiet);
    const others = this.members.filter((c) => !c.pinging).sort((a, b) => a.pingedAt - b.pingedAt);
    for (const witness of others.slice(0, witnesses)) void this.#ping(witness);
  }

  async #ping(coordinator: Coordinator): Promise<void> {
    coordinator.pinging = true;
    [coordinator.pingedAt, coordinator.unpinged] = [performance.now(), 0];
    try {
      const { ready, tripMs, load } = await coordinator.transport.ping();
      coordinator.noteTrip(tripMs);
      coordinator.load = load;
      coordinator.hear(ready);
    } catch {
      coordinator.fail();
    }
    coordinator.pinging = false;
  }
}
