/** @import { Key } from "./types.js" */
import { hashOf } from "./address.js";

/** The service's own refusal of a call. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} detail
   */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** Calls the API with one key, which travels only in a header. */
export class Session {
  #secret;
  /** @type {Key} */
  key = { scopes: [], tenants: [] };
  /** The key's tenant, or the one that an admin key acts for. */
  tenant = "";

  /**
   * @param {string} secret
   * @param {AbortSignal} signal Ends the session, and its calls.
   */
  constructor(secret, signal) {
    this.#secret = secret;
    this.signal = signal;
  }

  /**
   * Each view has a session of its own, so its tenant never changes and its calls end when it is left.
   * @param {string} tenant Only an admin key can choose one.
   * @param {AbortSignal} left
   */
  forView(tenant, left) {
    const session = new Session(this.#secret, AbortSignal.any([this.signal, left]));
    return Object.assign(session, { key: this.key, tenant: this.allows("admin") ? tenant : this.tenant });
  }

  /** Finds out what the key may do. */
  async open() {
    if (!/^[!-~]+$/.test(this.#secret)) throw new Refusal(401, "that is not an API key");
    this.key = await /** @type {Promise<Key>} */ (this.call("console/key"));
    this.tenant = this.key.tenant ?? "";
  }

  /** @param {string} scope */
  allows(scope) {
    return this.key.scopes.includes(scope) || this.key.scopes.includes("admin");
  }

  /**
   * The address of a view. It names the tenant, so it can be passed on.
   * @param {string} view
   * @param {string} [detail]
   * @param {Record<string, string>} [values]
   */
  link(view, detail = "", values = {}) {
    return hashOf(view, detail, Object.entries({ tenant: this.tenant, ...values }));
  }

  /**
   * @param {string} path
   * @param {string} [body] JSON to post.
   * @returns {Promise<unknown>}
   */
  async call(path, body) {
    const headers = new Headers({ Authorization: `Bearer ${this.#secret}` });
    if (this.tenant) headers.set("Regioncheck-Tenant", this.tenant);
    if (body) headers.set("Content-Type", "application/json");
    const method = body === undefined ? "GET" : "POST";
    const late = new AbortController();
    const timer = setTimeout(() => late.abort(new Error("no answer in time")), 12_000);
    try {
      const response = await fetch(`../v1/${path}`, { method, headers, body, redirect: "error", signal: AbortSignal.any([this.signal, late.signal]) });
      if (response.ok) return await /** @type {Promise<unknown>} */ (response.json());
      // A load balancer's answer may not be JSON.
      const problem = await /** @type {Promise<{ detail?: string }>} */ (response.json()).catch(() => undefined);
      throw new Refusal(response.status, problem?.detail ?? `the answer was HTTP ${response.status}`);
    } finally {
      clearTimeout(timer);
    }
  }
}

/**
 * Says what went wrong, as a sentence.
 * @param {unknown} error
 */
export function explain(error) {
  if (error instanceof Refusal) return `${error.message.charAt(0).toUpperCase()}${error.message.slice(1)}.`;
  return `The coordinator cannot be reached (${error instanceof Error ? error.message : "no answer"}).`;
}
