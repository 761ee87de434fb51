/** @import { Key } from "./types.js" */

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
  key = { scopes: [] };
  /** The key's tenant, or the one that an admin key acts for. */
  tenant = "";
  /** @type {string[]} The tenants that an admin key can choose from. */
  tenants = [];

  /** @param {string} secret */
  constructor(secret) {
    this.#secret = secret;
  }

  /** Finds out what the key may do. */
  async open() {
    if (!/^[!-~]+$/.test(this.#secret)) throw new Refusal(401, "that is not an API key");
    this.key = await /** @type {Promise<Key>} */ (this.get("console/key"));
    this.tenant = this.key.tenant ?? "";
    if (this.allows("admin")) {
      this.tenants = (await /** @type {Promise<{ name: string }[]>} */ (this.get("tenants"))).map(({ name }) => name);
    }
  }

  /** @param {string} scope */
  allows(scope) {
    return this.key.scopes.includes(scope) || this.key.scopes.includes("admin");
  }

  /**
   * @param {string} path
   * @returns {Promise<unknown>}
   */
  async get(path) {
    return (await this.#call(path)).json();
  }

  /**
   * Fetches a drawing. The service has escaped its text, and the page's policy lets no script in it run.
   * @param {string} path
   * @param {string} [body]
   */
  async picture(path, body) {
    const svg = await (await this.#call(path, body)).text();
    return document.importNode(new DOMParser().parseFromString(svg, "image/svg+xml").documentElement, true);
  }

  /**
   * @param {string} path
   * @param {string} [body]
   */
  async #call(path, body) {
    const headers = new Headers({ Authorization: `Bearer ${this.#secret}` });
    if (this.tenant) headers.set("Regioncheck-Tenant", this.tenant);
    const method = body === undefined ? "GET" : "POST";
    const response = await fetch(`../v1/${path}`, { method, headers, body, signal: AbortSignal.timeout(12_000) });
    if (response.ok) return response;
    // A load balancer's answer may not be JSON.
    const problem = await /** @type {Promise<{ detail?: string }>} */ (response.json()).catch(() => undefined);
    throw new Refusal(response.status, problem?.detail ?? `the answer was HTTP ${response.status}`);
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
