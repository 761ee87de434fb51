import { decodeJwt } from "jose";

import { type Ask, type Claims, type Network, networks, type Trigger, type Verdict } from "./api.js";
import type { Cancellation } from "./cancellation.js";
import { challengeLifeMs, ProblemError } from "./client.js";
import { type CallOptions, within } from "./deadline.js";
import { freshUntil, type Gate, GateError } from "./gate.js";
import type { Location } from "./locate.js";
import type { Want } from "./want.js";

/**
 * A session checks again at a random point between these shares of what is left of a verdict's life. So sessions that
 * began together drift apart, and there is time to wait out a retry-later.
 */
const [earliestShare, latestShare] = [0.6, 0.9];
/** Bounds how often a session checks by itself, however near the border its subject is. */
const leastPauseMs = 1000;
/** Bounds a check, and a call's wait for its turn. */
const stepLimitMs = challengeLifeMs;
const [leastPatienceMs, mostPatienceMs] = [100, 2000];

type KeyedWant = Want & { subjectKey: string };

export interface SessionConfig {
  gate: Gate;
  /**
   * An entry for each region that the subject may be in. They differ only in `region`, `regionHash` and `zonesHashes`.
   * The session sets `address`.
   */
  wants: KeyedWant[];
  nearKm: number;
  /** Says what kind of network an address is on, if that is known. Each ask names it. */
  networkOf?: (address: string) => Network | undefined | Promise<Network | undefined>;
  /** Lowers `nearKm` for some kinds of network. It needs `networkOf`. */
  nearKmOn?: Partial<Record<Network, number>>;
  /** Adds the device's present position to the ask and makes one check. The signal aborts when the session gives it up. */
  check: (ask: Ask, signal: AbortSignal) => Promise<Verdict>;
  /**
   * Where all of the subject's sessions keep their newest verdict. With "none", travel is followed only within this
   * session, so signing out clears `impossible_travel`, and two devices are never compared.
   */
  previous: PreviousStore | "none";
}

/** Keeps one token for one subject, such as in a column of the tenant's table of accounts. A failure of either method fails the check. */
export interface PreviousStore {
  /** Gives the token, if there is one. */
  load(): Promise<string | null | undefined> | string | null | undefined;
  /**
   * Stores `next` if the token is still `old`, and says whether it did. It must compare and store in one atomic step, as
   * UPDATE with WHERE does. An `old` of "" stands for no token.
   */
  swap(old: string, next: string): Promise<boolean> | boolean;
}

/** What a check ended with. `news` is the session's count when it began. */
type Result = { address: string; news: number } & (Obtained | { error: unknown });

/** What one check is for. */
interface Occasion {
  address: string;
  trigger: Trigger;
  patienceMs?: number;
}

interface Obtained {
  token: string;
  want: Want;
  nearKm: number;
  found: Location;
}

/**
 * Keeps one subject's newest verdict fresh, so that a wager waits for no check. Close it when the subject leaves.
 *
 * It holds the result of its last check, with the address that was checked. While that is a pass, a timer replaces it before
 * it expires, by a patient check. Any later check that fails ends the pass, whether by its verdict or by an error. The one exception is a
 * retry-later to the timer's check, which says nothing about the subject. With no pass there is no timer, and the next
 * call checks. Each ask carries the newest verdict, passed or not, so that the service can find impossible travel.
 *
 * One check runs at a time, and the calls that waited for it share its result. A call waits at most 30 s for its turn, and
 * a check has 30 s more. Its `options` can end it sooner. The sessions of all languages are held to api/session-cases.json.
 */
export class Session {
  readonly #config;
  readonly #first;
  readonly #previous;
  /** Settles when every call that was queued has ended. */
  #turn: Promise<unknown> = Promise.resolve();
  /** Zero until the first verdict. */
  #newestSeq = 0;
  #last?: Result;
  /** Counts the calls of `recheck`. A check that began before the latest serves no wager but the one that began it. */
  #news = 0;
  #timer?: NodeJS.Timeout;
  #closed = false;

  constructor(config: SessionConfig) {
    const [first] = config.wants;
    if (!first?.subjectKey) throw new GateError("bad_want", "a session needs a want with a subjectKey");
    checkLimits(config);
    this.#config = config;
    this.#first = first;
    this.#previous = storeOf(config.previous);
  }

  /** `Gate.locate` for a request from that address. It checks first unless the session holds a fresh pass for the address. */
  async locate(address: string, options?: CallOptions): Promise<Location> {
    const seen = this.#current();
    return within(options, 2 * stepLimitMs, async (left) => {
      let trigger: Trigger = "action";
      if (seen && seen.address !== address) {
        trigger = "address_change";
      } else if (seen) {
        const found = await this.#weigh(seen).catch(() => undefined);
        if (found && found.result !== "neither") return found;
        if (found) trigger = "retry";
      }
      return this.#inTurn(left, () => {
        const newer = this.#current();
        if (newer !== seen && newer?.address === address) return this.#weigh(newer);
        return this.#checkForCaller(left, address, this.#newestSeq ? trigger : "sign_in");
      });
    }, "the session had no answer");
  }

  /**
   * Drops any pass, and answers by a check that begins after this call. It is for news that only the tenant has, such as
   * that the device has moved.
   */
  recheck(address: string, trigger: Trigger, options?: CallOptions): Promise<Location> {
    const news = ++this.#news;
    return within(options, 2 * stepLimitMs, (left) => this.#inTurn(left, () => {
      if (this.#last?.address === address && this.#last.news >= news) return this.#weigh(this.#last);
      return this.#checkForCaller(left, address, trigger);
    }), "the session had no answer");
  }

  /** Drops any pass, and stops the timer. */
  close(): void {
    this.#closed = true;
    this.#hold();
  }

  /** The last result, unless there has been news since its check began. */
  #current(): Result | undefined {
    return this.#last?.news === this.#news ? this.#last : undefined;
  }

  /** Replaces the last result. It is refreshed after the wait, if there is one. */
  #hold(result?: Result, waitMs = result && refreshWaitMs(result)): void {
    clearTimeout(this.#timer);
    this.#last = this.#closed ? undefined : result;
    if (this.#closed || !result || waitMs === undefined) return;
    // The timer has no caller to tell of a failure. The next call checks again, and gets its own answer.
    this.#timer = setTimeout(() => void this.#inTurn(undefined, () => this.#refresh(result)).catch(() => undefined), waitMs);
    this.#timer.unref();
  }

  #inTurn<T>(left: Cancellation | undefined, work: () => Promise<T>): Promise<T> {
    const earlier = this.#turn;
    const result = within({ signal: left?.toSignal() }, stepLimitMs, () => earlier, "the session's earlier checks did not end").then(() => {
      if (this.#closed) throw new Error("the session is closed");
      return work();
    });
    // A call that gives up its place must not let the next one overtake the check that is running.
    this.#turn = result.catch(() => undefined).then(() => earlier);
    return result;
  }

  /** Needs the turn. */
  async #checkForCaller(left: Cancellation, address: string, trigger: Trigger): Promise<Location> {
    this.#hold();
    const result = await this.#check({ address, trigger }, left.toSignal());
    // That one caller has left is no failure for those that wait.
    if ("found" in result || !left.aborted) this.#hold(result);
    if ("error" in result) throw result.error;
    return result.found;
  }

  async #refresh(pass: Result): Promise<void> {
    if (this.#current() !== pass) return;
    const result = await this.#check({ address: pass.address, trigger: "timer", patienceMs: patienceMsAfter(pass) });
    const retryAfterMs = "error" in result && result.error instanceof ProblemError ? result.error.retryAfterMs : undefined;
    const stands = retryAfterMs !== undefined && (await this.#weigh(pass).catch(() => undefined));
    if (stands) this.#hold(pass, Math.max(retryAfterMs, leastPauseMs) * (1 + Math.random()));
    else this.#hold(result);
  }

  /** Needs the turn. It holds nothing, so a check that goes on after its time is up brings no pass. */
  async #check(occasion: Occasion, signal?: AbortSignal): Promise<Result> {
    const news = this.#news;
    const ended = await within({ signal }, stepLimitMs, (left) => this.#obtainNext(occasion, left), "the check did not end")
      .catch((error: unknown) => ({ error }));
    return { address: occasion.address, news, ...ended };
  }

  /**
   * If another session stores a verdict during the check, the service has not compared the two. A refusal stands all the
   * same, but a pass is checked again. `replaced` is then the token that the swap did not find.
   */
  async #obtainNext(occasion: Occasion, left: Cancellation, replaced?: string): Promise<Obtained> {
    const previous = (await this.#previous.load()) ?? "";
    if (previous === replaced) {
      throw new Error("the store of previous verdicts refused to swap the token that it still loads: it lags, or lacks the subject's row");
    }
    const ask = await this.#ask(occasion, previous);
    const nearKm = ask.near_km;
    const { token, region } = await this.#obtain(ask, left.toSignal());
    left.throwIfAborted();
    const want = { ...(this.#config.wants.find((one) => one.region === region) ?? this.#first), address: occasion.address };
    const found = await this.#weigh({ token, want, nearKm }).catch(async (error: unknown) => {
      // At the border a true verdict has no life at all.
      if (error instanceof GateError && error.code === "stale") await this.#remember(token, previous);
      throw error;
    });
    const stored = await this.#remember(token, previous);
    return stored || found.result === "neither" ? { token, want, nearKm, found } : this.#obtainNext(occasion, left, previous);
  }

  /** Makes the check, and repeats it without a previous verdict whose signing key has been revoked. */
  async #obtain(ask: Ask, signal: AbortSignal): Promise<Verdict> {
    signal.throwIfAborted();
    try {
      return await this.#config.check({ ...ask }, signal);
    } catch (error) {
      if (error instanceof ProblemError && error.code === "bad_previous" && ask.previous) return this.#obtain({ ...ask, previous: undefined }, signal);
      throw error;
    }
  }

  /**
   * Stores a token that the gate has found true, unless the store has changed, and says whether it did. It refuses an
   * earlier one, which the subject may have kept.
   */
  async #remember(token: string, previous: string): Promise<boolean> {
    const claims = decodeJwt<Claims>(token);
    if (!(claims.seq > this.#newestSeq && follows(claims, previous))) {
      throw new GateError("stale", "the verdict is not fresh: the session has had it, or a later one");
    }
    this.#newestSeq = claims.seq;
    const swapped: unknown = await this.#previous.swap(previous, token);
    // A database's result is truthy even if it changed no row.
    if (typeof swapped !== "boolean") throw new TypeError("previous.swap must give true or false");
    return swapped;
  }

  async #weigh(result: Omit<Obtained, "found"> | { error: unknown }): Promise<Location> {
    if ("error" in result) throw result.error;
    return this.#config.gate.locate(result.token, result.want, result.nearKm);
  }

  async #ask({ address, trigger, patienceMs }: Occasion, previous: string): Promise<Ask & { near_km: number }> {
    const { wants, nearKm, networkOf, nearKmOn } = this.#config;
    const network = await networkOf?.(address);
    const { region, subject, subjectKey, context, policy, zonesByDevice, maxTcpGapMs } = this.#first;
    return {
      ...(wants.length === 1 ? { region } : { regions: wants.map((want) => want.region) }),
      subject,
      subject_key: subjectKey,
      context,
      policy,
      zones_by_device: zonesByDevice,
      expect_address: address,
      near_km: (network && nearKmOn?.[network]) ?? nearKm,
      ...(network && { network }),
      patience_ms: patienceMs,
      max_tcp_gap_ms: maxTcpGapMs,
      trigger,
      previous: previous === "" ? undefined : previous,
    };
  }
}

function checkLimits({ nearKm, networkOf, nearKmOn = {} }: SessionConfig): void {
  for (const [name, km] of Object.entries(nearKmOn)) {
    if (!networkOf) throw new GateError("bad_want", "nearKmOn needs networkOf");
    if (!(networks.some((network) => network === name) && Number.isFinite(km) && km >= 0 && km <= nearKm)) {
      throw new GateError("bad_want", `nearKmOn takes ${networks.join(", ")}, each with a distance of at most nearKm`);
    }
  }
}

function storeOf(previous: Partial<PreviousStore> | "none" | undefined): PreviousStore {
  if (previous === "none") return ownStore();
  if (typeof previous?.load === "function" && typeof previous.swap === "function") return previous as PreviousStore;
  throw new GateError("bad_want", `a session needs previous: a store with load and swap that all of the subject's sessions share, or else "none"`);
}

/** The store of a session that shares nothing. */
function ownStore(): PreviousStore {
  let token = "";
  return {
    load: () => token,
    swap: (_, next) => {
      token = next;
      return true;
    },
  };
}

/** Whether a verdict is later than a stored one. That may be of another cell, whose numbers say nothing here, so a later date will do too. */
function follows(claims: Claims, stored: string): boolean {
  try {
    const earlier = decodeJwt<Claims>(stored);
    return !(claims.seq <= earlier.seq && claims.iat <= earlier.iat);
  } catch {
    return true;
  }
}

function leftMsOf({ found: { claims }, want: { maxAgeMs = Infinity } }: Obtained): number {
  return Math.min(freshUntil(claims), claims.iat * 1000 + maxAgeMs) - Date.now();
}

/** The patience of a check that nobody waits for. It leaves half of what is left of the pass. */
function patienceMsAfter(pass: Result): number | undefined {
  const ms = "error" in pass ? 0 : Math.floor(leftMsOf(pass) / 2);
  return ms >= leastPatienceMs ? Math.min(ms, mostPatienceMs) : undefined;
}

/** Undefined unless the result is a pass. */
function refreshWaitMs(result: Result): number | undefined {
  if ("error" in result || result.found.result === "neither") return undefined;
  return Math.max(leftMsOf(result) * (earliestShare + (latestShare - earliestShare) * Math.random()), leastPauseMs);
}
