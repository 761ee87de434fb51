import { decodeJwt } from "jose";

import type { Ask, Claims, Trigger, Verdict } from "./api.js";
import { challengeLifeMs, ProblemError } from "./client.js";
import { within } from "./deadline.js";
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

type KeyedWant = Want & { subjectKey: string };

export interface SessionConfig {
  gate: Gate;
  /**
   * An entry for each region that the subject may be in. They differ only in `region`, `regionHash` and `zonesHashes`.
   * The session sets `address`.
   */
  wants: KeyedWant[];
  nearKm: number;
  /** Adds the device's present position to the ask and makes one check. The signal aborts when the session gives it up. */
  check: (ask: Ask, signal: AbortSignal) => Promise<Verdict>;
}

interface Held {
  token: string;
  want: Want & { address: string };
}

/**
 * Keeps one subject's newest verdict fresh, so that a wager waits for no check. Close it when the subject leaves.
 *
 * It holds at most one verdict, with the address that was checked. While that verdict passes, a timer replaces it before
 * it expires. Any later check that fails ends the pass, whether by its verdict or by an error. The one exception is a
 * retry-later to the timer's check, which says nothing about the subject. With no pass there is no timer, and the next
 * call checks. Each ask carries the newest verdict, passed or not, so that the service can find impossible travel.
 */
export class Session {
  readonly #config;
  readonly #first;
  /** Settles when the last check that was queued has ended. */
  #turn: Promise<unknown> = Promise.resolve();
  #previous?: string;
  #previousSeq = 0;
  #held?: Held;
  #timer?: NodeJS.Timeout;
  #closed = false;

  constructor(config: SessionConfig) {
    const [first] = config.wants;
    if (!first?.subjectKey) throw new GateError("bad_want", "a session needs a want with a subjectKey");
    this.#config = config;
    this.#first = first;
  }

  /** `Gate.locate` for a request from that address. It checks first unless the session holds a fresh pass for the address. */
  async locate(address: string): Promise<Location> {
    const seen = this.#held;
    let trigger: Trigger = "action";
    if (seen && seen.want.address !== address) {
      trigger = "address_change";
    } else if (seen) {
      const found = await this.#weigh(seen).catch(() => undefined);
      if (found && found.result !== "neither") return found;
      if (found) trigger = "retry";
    }
    return this.#inTurn(() => {
      if (this.#held !== seen && this.#held?.want.address === address) return this.#weigh(this.#held);
      this.#hold();
      return this.#check(address, this.#previous ? trigger : "sign_in");
    });
  }

  /** Drops any pass and checks now. It is for news that only the tenant has, such as that the device has moved. */
  recheck(address: string, trigger: Trigger): Promise<Location> {
    this.#hold();
    return this.#inTurn(() => {
      this.#hold(); // A check that was under way began before the news.
      return this.#check(address, trigger);
    });
  }

  /** Drops any pass, and stops the timer. */
  close(): void {
    this.#closed = true;
    this.#hold();
  }

  /** Replaces the held verdict. It is refreshed after the wait, if there is one. */
  #hold(verdict?: Held, waitMs?: number): void {
    clearTimeout(this.#timer);
    this.#held = this.#closed ? undefined : verdict;
    if (this.#closed || !verdict || waitMs === undefined) return;
    // The timer has no caller to tell of a failure. The next call checks again, and gets its own answer.
    this.#timer = setTimeout(() => void this.#inTurn(() => this.#refresh(verdict)).catch(() => undefined), waitMs);
    this.#timer.unref();
  }

  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const result = this.#turn.then(() => {
      if (this.#closed) throw new Error("the session is closed");
      return work();
    });
    this.#turn = result.catch(() => undefined);
    return result;
  }

  async #refresh(pass: Held): Promise<void> {
    try {
      if (this.#held === pass) await this.#check(pass.want.address, "timer");
    } catch (error) {
      const retryAfterMs = error instanceof ProblemError ? error.retryAfterMs : undefined;
      const stands = retryAfterMs !== undefined && (await this.#weigh(pass).catch(() => undefined));
      if (stands && this.#held === pass) this.#hold(pass, Math.max(retryAfterMs, leastPauseMs) * (1 + Math.random()));
      else this.#hold();
    }
  }

  /** Needs the turn. After an error it leaves the held verdict as it was. */
  async #check(address: string, trigger: Trigger): Promise<Location> {
    const { token, region } = await this.#ask(address, trigger).catch((error: unknown) => {
      if (!(error instanceof ProblemError && error.code === "bad_previous")) throw error;
      this.#previous = undefined; // Its signing key has been revoked.
      return this.#ask(address, trigger);
    });
    const want = this.#config.wants.find((one) => one.region === region) ?? this.#first;
    const next = { token, want: { ...want, address } };
    const found = await this.#weigh(next).catch((error: unknown) => {
      if (error instanceof GateError && error.code === "stale") this.#remember(token); // At the border a true verdict has no life at all.
      throw error;
    });
    this.#remember(token);
    this.#hold(next, found.result === "neither" ? undefined : refreshWaitMs(found.claims, want));
    return found;
  }

  /** Takes a token that the gate has found true. It refuses an earlier one, which the subject may have kept. */
  #remember(token: string): void {
    const { seq } = decodeJwt<Claims>(token);
    if (!(seq > this.#previousSeq)) throw new GateError("stale", "the verdict is not fresh: the session has had it, or a later one");
    this.#previous = token;
    this.#previousSeq = seq;
  }

  #weigh({ token, want }: Held): Promise<Location> {
    return this.#config.gate.locate(token, want, this.#config.nearKm);
  }

  #ask(address: string, trigger: Trigger): Promise<Verdict> {
    const { wants, nearKm, check } = this.#config;
    const { region, subject, subjectKey, context, policy, zonesByDevice } = this.#first;
    const ask: Ask = {
      ...(wants.length === 1 ? { region } : { regions: wants.map((want) => want.region) }),
      subject,
      subject_key: subjectKey,
      context,
      policy,
      zones_by_device: zonesByDevice,
      expect_address: address,
      near_km: nearKm,
      trigger,
      previous: this.#previous,
    };
    return within(undefined, challengeLifeMs, (left) => check(ask, left.toSignal()));
  }
}

function refreshWaitMs(claims: Claims, { maxAgeMs = Infinity }: Want): number {
  const leftMs = Math.min(freshUntil(claims), claims.iat * 1000 + maxAgeMs) - Date.now();
  return Math.max(leftMs * (earliestShare + (latestShare - earliestShare) * Math.random()), leastPauseMs);
}
