// A gate's copy of the published keys.

import { createLocalJWKSet, type JSONWebKeySet } from "jose";

import { type CallOptions, within } from "./deadline.js";

/** A new signing key is published at least this long before it signs. */
export const keysLifeMs = 5 * 60_000;
/** Keeps tokens with made-up key ids, and an outage, from turning into many requests for the keys. */
export const refetchPauseMs = 1000;
/** The age at which keys are fetched again in the background. The rest of their life covers an outage. */
const renewAfterMs = 60_000;
const fetchTimeoutMs = 5000;

type Keys = ReturnType<typeof createLocalJWKSet>;

/** A clock that is set back must not keep a revoked key in use. */
const since = (then: number) => (Date.now() < then ? Infinity : Date.now() - then);

export class KeyCache {
  #cached: { keys: Keys; at: number } | undefined;
  #triedAt = -Infinity;
  #fetching: Promise<Keys> | undefined;
  #failed: { fetch: Promise<Keys>; at: number } | undefined;

  constructor(private readonly fetch: () => Promise<JSONWebKeySet>) {}

  /** Resolves to keys that are at most `maxAgeMs` old. It waits for a fetch only if it has none. */
  async get(maxAgeMs: number, options?: CallOptions): Promise<Keys> {
    if (!this.#cached || since(this.#cached.at) >= maxAgeMs) return within(options, fetchTimeoutMs, () => this.#renew());
    if (since(this.#cached.at) >= renewAfterMs && since(this.#triedAt) >= refetchPauseMs) this.#renew().catch(() => undefined);
    return this.#cached.keys;
  }

  /** Starts a fetch, or joins the one that is running. For `refetchPauseMs` after a failure, it gives that failure again. */
  #renew(): Promise<Keys> {
    if (this.#fetching) return this.#fetching;
    if (this.#failed && since(this.#failed.at) < refetchPauseMs) return this.#failed.fetch;
    const fetch = within(undefined, fetchTimeoutMs, async (left) => {
      const at = (this.#triedAt = Date.now());
      const keys = createLocalJWKSet(await this.fetch());
      // After its time is up, a later fetch may have brought newer keys.
      if (!left.aborted) this.#cached = { keys, at };
      return keys;
    });
    fetch.catch(() => (this.#failed = { fetch, at: Date.now() }));
    return (this.#fetching = fetch.finally(() => (this.#fetching = undefined)));
  }
}
