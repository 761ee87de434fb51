// A gate's copy of the published keys.

import { createLocalJWKSet, type JSONWebKeySet } from "jose";

import { type CallOptions, within } from "./deadline.js";

/** A new signing key is published at least this long before it signs. */
export const keysLifeMs = 5 * 60_000;
/** Keeps tokens with made-up key ids, and an outage, from turning into many requests for the keys. */
export const refetchPauseMs = 1000;
/** The age at which keys are fetched again in the background, so that a gate in use waits for no fetch. */
const renewAfterMs = 30_000;
/** Bounds how long a gate that can reach the service keeps a revoked key. */
const askWithinMs = 60_000;
const fetchTimeoutMs = 5000;

type Keys = ReturnType<typeof createLocalJWKSet>;

/** A clock that is set back must not keep a revoked key in use. */
const since = (then: number) => (Date.now() < then ? Infinity : Date.now() - then);

/**
 * It gives keys only if a fetch that began within `askWithinMs` has ended. So older keys are used only by a gate that has just
 * found itself cut off, and never by one that was merely idle.
 */
export class KeyCache {
  #cached: { keys: Keys; at: number } | undefined;
  /** When the latest fetch that has ended began. */
  #triedAt = -Infinity;
  #fetching: Promise<Keys> | undefined;
  #failed: { fetch: Promise<Keys>; at: number } | undefined;

  constructor(private readonly fetch: () => Promise<JSONWebKeySet>) {}

  /** Resolves to keys that are at most `maxAgeMs` old. */
  async get(maxAgeMs: number, options?: CallOptions): Promise<Keys> {
    const held = this.#held(maxAgeMs);
    if (held && since(this.#triedAt) < askWithinMs) {
      if (!this.#held(renewAfterMs)) this.#renew().catch(() => undefined);
      return held;
    }
    // The fetch's own limit must end the wait, or a silent service would never count as an outage.
    return within(options, 2 * fetchTimeoutMs, () => this.#renew().catch((error: unknown) => this.#held(maxAgeMs) ?? Promise.reject(error as Error)));
  }

  #held(maxAgeMs: number): Keys | undefined {
    return this.#cached && since(this.#cached.at) < maxAgeMs ? this.#cached.keys : undefined;
  }

  /** Starts a fetch, or joins the one that is running. For `refetchPauseMs` after a failure, it gives that failure again. */
  #renew(): Promise<Keys> {
    if (this.#fetching) return this.#fetching;
    if (this.#failed && since(this.#failed.at) < refetchPauseMs) return this.#failed.fetch;
    const at = Date.now();
    const fetch = within(undefined, fetchTimeoutMs, async (left) => {
      const keys = createLocalJWKSet(await this.fetch());
      // After its time is up, a later fetch may have brought newer keys.
      if (!left.aborted) this.#cached = { keys, at };
      return keys;
    });
    fetch.catch(() => (this.#failed = { fetch, at: Date.now() }));
    this.#fetching = fetch.finally(() => {
      this.#fetching = undefined;
      this.#triedAt = at;
    });
    return this.#fetching;
  }
}
