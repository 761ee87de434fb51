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

export class KeyCache {
  #cached: { keys: Keys; at: number } | undefined;
  #triedAt = -Infinity;
  #fetching: Promise<Keys> | undefined;

  constructor(private readonly fetch: () => Promise<JSONWebKeySet>) {}

  /** Resolves to keys that are at most `maxAgeMs` old. It waits for a fetch only if it has none. */
  async get(maxAgeMs: number, options?: CallOptions): Promise<Keys> {
    const now = Date.now();
    if (!this.#cached || now - this.#cached.at >= maxAgeMs) return within(options, fetchTimeoutMs, () => this.#renew());
    if (now - this.#cached.at >= renewAfterMs && now - this.#triedAt >= refetchPauseMs) this.#renew().catch(() => undefined);
    return this.#cached.keys;
  }

  /** Starts a fetch, or joins the one that is running. */
  #renew(): Promise<Keys> {
    return (this.#fetching ??= within(undefined, fetchTimeoutMs, async () => {
      const at = (this.#triedAt = Date.now());
      this.#cached = { keys: createLocalJWKSet(await this.fetch()), at };
      return this.#cached.keys;
    }).finally(() => (this.#fetching = undefined)));
  }
}
