import type { JSONWebKeySet } from "jose";

import type { Ask, Challenge, Preparation, PreparationRequest, Problem, Submission, Verdict } from "./api.js";
import { Batcher, type Item } from "./batch.js";
import { Cancellation } from "./cancellation.js";
import { type CallOptions, defaultTime, within } from "./deadline.js";
import { areaOf, type Wish } from "./deal.js";
import { Hedger } from "./hedger.js";
import { Issued } from "./issued.js";
import { type Coordinator, isHTTPS, Pool } from "./pool.js";
import { BrokenConnectionError } from "./stream.js";
import { type CallKind, Transport } from "./transport.js";

/** The mean wait before a submission that no coordinator answered is repeated. */
const lostPauseMs = 200;
/** A whole call's time, unless its caller gives another. It outlasts the ledger's election of a new leader. */
const defaultTimeoutMs = 5000;
/** A submission that has only a signal is not repeated after a challenge's whole life. */
export const challengeLifeMs = 30_000;
/** Going on at once after `unavailable` costs 1, and a success earns a tenth, so that retries cannot multiply an outage's load. */
const [mostRetries, retriesEarned] = [100, 0.1];

/** A refusal or a retry-later from a coordinator. */
export class ProblemError extends Error {
  override name = "ProblemError";
  readonly status: number;
  /** Stable, unlike the message: `unknown_region`, `overloaded` and so on. */
  readonly code: string;
  /** Set on retry-later: the same request may succeed after this long. */
  readonly retryAfterMs: number | undefined;
  /** Every coordinator would answer the same. */
  readonly everywhere: boolean;

  constructor({ status, code, detail, retry_after_ms = 0, everywhere = false }: Problem) {
    super(`${detail} (${code})`);
    this.status = status;
    this.code = code;
    this.everywhere = everywhere;
    this.retryAfterMs = status === 429 || status >= 500 ? retry_after_ms : undefined;
  }
}

/** Says whether another coordinator might answer otherwise. */
function isLocal({ code, everywhere }: Problem | ProblemError): boolean {
  return code === "unavailable" || (code === "overloaded" && !everywhere);
}

/** A call of a batch, with the last retry-later that it got. It is settled once its caller has an answer. */
type Pending = Item & { problem?: ProblemError; settled?: boolean };

export interface ClientConfig {
  /** The coordinators' URLs, such as https://c1.example.com:8443. With two or more, it learns the rest from the cluster. */
  urls: string[];
  apiKey: string;
  /** The PEM of the authority that vouches for the coordinators. By default Node's own are trusted. */
  ca?: string;
  /** The time for each call, with all its tries. By default it is 5 s, except for a call that has a `signal`. */
  timeoutMs?: number;
}

/**
 * Calls a cluster from Node. It spreads calls over the nearest coordinators, and tries another when one fails or is
 * slow. Its checks share one stream to each coordinator. It honours HTTPS_PROXY and NO_PROXY.
 */
export class Client {
  readonly #pool: Pool;
  readonly #timeoutMs: number | undefined;
  #retries = mostRetries;
  readonly #hedgers: Partial<Record<CallKind, Hedger>>;
  readonly #issued = new Issued();
  readonly #preparations = new Batcher<Preparation>((items) => this.#deal("prepare", items));
  readonly #asks = new Batcher<Challenge>((items) => this.#deal("ask", items));
  readonly #submissions = new Batcher<Verdict>((items) => this.#deal("submit", items));

  constructor({ urls, apiKey, ca, timeoutMs }: ClientConfig) {
    if (urls.length === 0) throw new TypeError("no coordinator URL was given");
    for (const url of urls) {
      if (!isHTTPS(url)) {
        throw new TypeError(`the coordinator URL ${JSON.stringify(url)} is not of the form https://HOST:PORT`);
      }
    }
    const distinct = new Set(urls.map((url) => url.trim().replace(/\/$/, "")));
    this.#pool = new Pool([...distinct], (url) => new Transport(url, apiKey.trim(), ca, distinct.size === 1));
    this.#hedgers = distinct.size > 1 ? { ask: new Hedger(), submit: new Hedger() } : {};
    this.#timeoutMs = timeoutMs;
  }

  /** Names the verifiers that an ask would likely get, for `Prover.prepare`. If it fails, go on without preparing. */
  prepare(request: PreparationRequest, options?: CallOptions): Promise<Preparation> {
    return within(options, this.#time(options), (signal) => this.#preparations.add(JSON.stringify(request), signal, { area: areaOf(request) }));
  }

  /** Asks for a challenge. It does not wait out a retry-later: whether to is the caller's choice. */
  challenge(ask: Ask, options?: CallOptions): Promise<Challenge> {
    // JSON would drop an address or a commitment that is undefined, and its check with it. The service refuses null.
    const checks = Object.fromEntries((["expect_address", "data"] as const).filter((name) => name in ask).map((name) => [name, ask[name] ?? null]));
    return within(options, this.#time(options), (signal) => this.#asks.add(JSON.stringify({ ...ask, ...checks }), signal, { area: areaOf(ask) }));
  }

  /**
   * Hands in reports, and resolves to the challenge's one verdict. It repeats the submission until it gets the verdict
   * or a refusal, or its time is up. A call that was left may still be saved, and a repeat gets that verdict.
   */
  submit(submission: Submission, options?: CallOptions): Promise<Verdict> {
    const body = JSON.stringify(submission);
    return within(options, this.#time(options), async (signal, deadline) => {
      const giveUp = (options?.timeoutMs ?? this.#timeoutMs) ? deadline : Math.min(deadline, performance.now() + challengeLifeMs);
      for (;;) {
        try {
          return await this.#submissions.add(body, signal, this.#issued.take(submission.token));
        } catch (error) {
          const pause = error instanceof ProblemError ? error.retryAfterMs : lostPauseMs * (0.5 + Math.random());
          if (pause === undefined || performance.now() + pause > giveUp) throw error;
          await signal.sleep(pause);
        }
      }
    });
  }

  /** Fetches the keys that verdicts are signed with. */
  keys(options?: CallOptions): Promise<JSONWebKeySet> {
    return within(options, this.#time(options), (left) =>
      this.#call(left, undefined, {}, async ({ transport }, signal) => {
        const { ok, problem } = await transport.fetch("/v1/keys", undefined, signal);
        if (problem) throw new ProblemError(problem);
        return ok as JSONWebKeySet;
      }),
    );
  }

  #time(options: CallOptions | undefined): number {
    return this.#timeoutMs ?? defaultTime(options, defaultTimeoutMs);
  }

  /** Splits a batch by the coordinator that each item should go to first. */
  #deal(kind: CallKind, items: Item[]): void {
    this.#pool.learn();
    const hedger = this.#hedgers[kind];
    const hands = new Map<Coordinator | undefined, Item[]>();
    for (const item of items) {
      const first = this.#pool.take(item.wish, [], false, (c) => hedger?.avoids(c) ?? false);
      if (!hands.get(first)?.push(item)) hands.set(first, [item]);
    }
    for (const [first, hand] of hands) void this.#callAll(kind, hand, first);
  }

  /** Gives an item its answer. */
  #resolve(kind: CallKind, item: Item, ok: unknown, from: Coordinator): void {
    if (kind === "ask" && this.#pool.members.length > 1) this.#issued.put((ok as Challenge | null)?.token, { area: item.wish.area, issuer: from });
    item.resolve(ok);
  }

  /** Gives each item the tries that it would get alone: those that one coordinator could not serve go on to the next. */
  async #callAll(kind: CallKind, items: Item[], first: Coordinator | undefined): Promise<void> {
    let pending: Pending[] = items;
    const hedger = this.#hedgers[kind];
    const fail = (item: Pending, error: unknown) => {
      if (error instanceof ProblemError && error.retryAfterMs !== undefined) hedger?.pause(error.retryAfterMs);
      item.reject(error);
    };
    const left = new Cancellation();
    const noteLeaving = () => pending.every(({ signal, settled }) => settled ?? signal.aborted) && left.abort(new Error("every caller has its answer or has left"));
    for (const { signal } of items) signal.onAbort(noteLeaving);
    noteLeaving();
    try {
      await this.#call(left, hedger, { dealt: first }, async (coordinator, signal) => {
        for (const item of pending) if (item.signal.aborted) item.reject(item.signal.reason);
        pending = pending.filter((item) => !item.signal.aborted && !item.settled);
        const sent = pending;
        const sentAt = performance.now();
        const open = () => sent.filter((item) => !item.settled && !item.problem && !item.signal.aborted);
        hedger?.watch(coordinator, signal, () => open().length, () => {
          void this.#overtake(kind, hedger, { coordinator, sentAt }, open(), signal).then(noteLeaving);
        });
        const answers = coordinator.transport.call(kind, sent.map(({ body }) => body), signal);
        const outcomes = await Promise.allSettled(
          sent.map(async (item, i) => {
            const { ok, problem } = (await answers[i]) ?? {};
            if (!problem && kind === "submit") this.#pool.dealer.noteSubmission(item.wish.area, performance.now() - sentAt - coordinator.rtt);
            if (!problem) this.#resolve(kind, item, ok, coordinator);
            else if (!isLocal(problem)) fail(item, new ProblemError(problem));
            else throw (item.problem = new ProblemError(problem));
            item.settled = true;
          }),
        );
        pending = sent.filter((_, i) => outcomes[i]?.status === "rejected");
        if (pending.length > 0) noteLeaving();
        for (const outcome of outcomes) if (outcome.status === "rejected") throw outcome.reason;
        const now = performance.now();
        hedger?.answered(coordinator, now - sentAt, sent.length);
        if (kind === "ask") coordinator.backlog.note(now - sentAt - coordinator.rtt, now);
      });
    } catch (error) {
      for (const item of pending) fail(item, item.problem ?? error);
    }
  }

  /** Sends late calls to a second coordinator too, if one is well and has room. A failure there ends no call. */
  async #overtake(kind: CallKind, hedger: Hedger, late: { coordinator: Coordinator; sentAt: number }, items: Pending[], signal: Cancellation): Promise<void> {
    const fit = this.#pool.members.filter((c) => c !== late.coordinator && !hedger.slow(c));
    const moving = fit.filter((c) => !c.down && !hedger.stalled(c));
    const unfit = this.#pool.members.filter((c) => !(moving.length > 0 ? moving : fit).includes(c));
    // One that has said nothing since may be behind the same fault.
    const second = this.#pool.take({}, unfit, true, (c) => c.heardAt < late.sentAt);
    if (!second) return;
    const answers = second.transport.call(kind, items.map(({ body }) => body), signal);
    await Promise.allSettled(
      items.map(async (item, i) => {
        const { ok, problem } = (await answers[i]) ?? {};
        if (problem?.code === "overloaded") second.shed();
        if (problem?.everywhere) hedger.pause(problem.retry_after_ms ?? 0);
        second.answer(problem?.code !== "unavailable");
        if (problem || item.settled) return;
        item.settled = true;
        this.#resolve(kind, item, ok, second);
        hedger.overtaken(late.coordinator);
      }),
    );
  }

  /** Tries coordinators until one gives an answer that another would not better. It can come back to one that was silent, or whose connection broke. */
  async #call<T>(
    left: Cancellation,
    hedger: Hedger | undefined,
    wish: Wish,
    attempt: (coordinator: Coordinator, signal: Cancellation) => Promise<T>,
  ): Promise<T> {
    this.#pool.pingAll();
    const tried: Coordinator[] = [];
    const broken = new Set<Coordinator>();
    let failure: unknown;
    let shed = false;
    const avoid = (c: Coordinator) => hedger?.avoids(c) ?? false;
    for (let next, tries = 2 * this.#pool.members.length; tries > 0 && (next = this.#pool.take(wish, tried, shed, avoid)); tries--) {
      left.throwIfAborted();
      const call = new Cancellation();
      left.onAbort(() => call.abort(left.reason));
      if (this.#pool.members.length > 1) {
        const { transport } = next;
        const leave = () => {
          const silence = new BrokenConnectionError("the coordinator has fallen silent");
          call.abort(silence);
          transport.abandon(silence);
        };
        this.#pool.silence(next, call).then(leave, () => undefined);
      }
      next.open++;
      try {
        const answer = await attempt(next, call);
        next.answer(true);
        this.#retries = Math.min(this.#retries + retriesEarned, mostRetries);
        return answer;
      } catch (error) {
        if (error instanceof ProblemError) {
          next.answer(error.code !== "unavailable");
          if (!isLocal(error)) throw error;
          if (error.code === "overloaded") next.shed();
          else if (this.#retries >= 1) this.#retries--;
          else throw error;
          shed ||= error.code === "overloaded";
        } else if (!left.aborted) {
          next.fail();
        }
        if (!(failure instanceof ProblemError)) failure = error;
        if (error instanceof BrokenConnectionError && !broken.has(next)) broken.add(next);
        else if (!call.aborted) tried.push(next);
      } finally {
        next.open--;
        call.abort(null);
      }
    }
    throw failure;
  }
}
