// The connections to one coordinator: a stream for the calls of checks, and plain requests for the rest.

import { once } from "node:events";
import type { Agent as AnyAgent, IncomingMessage } from "node:http";
import { Agent, request } from "node:https";
import { json } from "node:stream/consumers";

import type { Problem } from "./api.js";
import { maxBodyBytes } from "./batch.js";
import type { Cancellation } from "./cancellation.js";
import { Lanes } from "./lanes.js";
import { keptLookup } from "./lookup.js";
import { proxyFor, TunnelAgent } from "./proxy.js";
import { BrokenConnectionError, NoStreamError, type Result, Stream } from "./stream.js";

/** One coordinator's time to answer. It outlasts the coordinator's own wait for the ledger. */
const callTimeoutMs = 3000;
/** Allows for a slow resolver, a proxy and several lost packets. With another coordinator to turn to, it is not waited out. */
const connectTimeoutMs = 30_000;
const pingTimeoutMs = 2000;
/** Makes a ping fill a packet, so that it is lost wherever large packets are. The answer is padded too. */
const padding = { Padding: "x".repeat(1600) };
/** Shorter than a coordinator keeps an idle connection, so that none closes under a request. */
const idleMs = 30_000;
/** How long a URL that refused a stream gets plain requests: briefly after a proxy's 5xx, which may also mean that a coordinator is restarting. */
const [plainForMs, plainBrieflyMs] = [60_000, 2000];
/** With one URL, a stream this old leaves an overloaded coordinator, so handshakes add little to the load. With more, the pool moves the calls. */
const moveWhenFullMs = 5000;
/** With one URL, new calls wait no longer for a handshake, which a load balancer may have passed to a frozen coordinator. */
const redialMs = 2000;

const paths = { ask: "/v1/challenges", prepare: "/v1/preparations", submit: "/v1/verdicts" };
export type CallKind = keyof typeof paths;

export class Transport {
  readonly #agent: AnyAgent;
  readonly #options;
  readonly lanes: Lanes;
  #plainUntil = -Infinity;

  constructor(
    readonly url: string,
    apiKey: string,
    ca: string | undefined,
    oneURL: boolean,
  ) {
    const keep = { keepAlive: true, timeout: idleMs, lookup: keptLookup() };
    const proxy = proxyFor(url);
    this.#agent = proxy ? new TunnelAgent(proxy, keep) : new Agent(keep);
    const headers = { "Content-Type": "application/json", Authorization: `Bearer ${apiKey}` };
    // Left to Node, NODE_TLS_REJECT_UNAUTHORIZED=0 would let anyone on the way publish the keys that a gate trusts.
    this.#options = { agent: this.#agent, ca, rejectUnauthorized: true, headers };
    const dial = (renewing: boolean) => {
      if (renewing) this.#dropIdle(); // A kept connection may be to an address that the name has left.
      return new Stream(url, { ...this.#options, handshakeTimeout: connectTimeoutMs }, callTimeoutMs, oneURL ? moveWhenFullMs : Infinity);
    };
    this.lanes = new Lanes(dial, oneURL ? redialMs : Infinity, (error) => {
      if (error instanceof NoStreamError && error.status < 500) this.#plainUntil = performance.now() + plainForMs;
    });
  }

  /** Makes calls of one kind, and gives a promise of each one's answer. */
  call(kind: CallKind, bodies: string[], signal: Cancellation, repeats = 0): Promise<Result>[] {
    const plain = (body: string | undefined) => this.fetch(paths[kind], body, signal);
    // A body that is too long could end the stream. It comes alone.
    if (performance.now() < this.#plainUntil || Buffer.byteLength(bodies[0] ?? "") > maxBodyBytes) return bodies.map(plain);
    return this.lanes.choose(bodies.length).send(kind, bodies, signal).map((answer, i) =>
      answer.catch((error: unknown) => {
        if (error instanceof BrokenConnectionError) {
          this.#dropIdle();
          const [repeat] = !signal.aborted && this.lanes.takesRepeat(repeats) ? this.call(kind, bodies.slice(i, i + 1), signal, repeats + 1) : [];
          if (repeat) return repeat;
        }
        if (!(error instanceof NoStreamError)) throw error;
        this.#plainUntil = performance.now() + (error.status >= 500 ? plainBrieflyMs : plainForMs);
        return plain(bodies[i]);
      }),
    );
  }

  /** Makes one plain request. It is a GET if it has no body. */
  async fetch(path: string, body: string | undefined, signal: Cancellation): Promise<Result> {
    const { response } = await this.#send(path, body, signal.toSignal());
    if (response.statusCode === 200) return { ok: await json(response) };
    if (response.headers["content-type"]?.startsWith("application/problem+json")) return { problem: (await json(response)) as Problem };
    response.resume();
    throw new Error(`${this.url} answered with the status ${String(response.statusCode)}`);
  }

  /** It sends no API key. A coordinator that says nothing of its load is judged by its backlog alone. */
  async ping(): Promise<{ ready: boolean; tripMs: number; load: number }> {
    const { response, tripMs } = await this.#send("/v1/ready", undefined, AbortSignal.timeout(pingTimeoutMs), padding);
    const said = (await json(response).catch(() => null)) as { load?: unknown } | null;
    return { ready: Number(response.statusCode) < 500, tripMs, load: Math.min(Number(said?.load) || 0, 1) };
  }

  /** Resolves to the URLs of the cluster's coordinators, or to none if there is no list, as with release 0.7.0. */
  async list(): Promise<string[]> {
    const { response } = await this.#send("/v1/coordinators", undefined, AbortSignal.timeout(pingTimeoutMs));
    const { urls } = (await json(response)) as { urls?: unknown };
    return response.statusCode === 200 && Array.isArray(urls) ? urls.map(String) : [];
  }

  /** Gives up the connections of a coordinator that has fallen silent. New ones are quicker than TCP to notice a healed network. */
  abandon(reason: Error): void {
    this.lanes.end(reason);
    this.#dropIdle();
  }

  /** Whatever has broken one connection has probably broken the idle ones too. */
  #dropIdle(): void {
    for (const sockets of Object.values(this.#agent.freeSockets)) for (const socket of [...(sockets ?? [])]) socket.destroy();
  }

  /** Resolves once the answer begins. Its time limit leaves out the making of a connection. */
  async #send(path: string, body: string | undefined, signal: AbortSignal, headers: Record<string, string> = this.#options.headers) {
    const began = performance.now();
    const sent = request(this.url + path, { ...this.#options, headers, method: body === undefined ? "GET" : "POST", signal }).end(body);
    const limit = (ms: number) => setTimeout(() => sent.destroy(new Error(`${this.url} did not answer in time`)), ms).unref();
    let timer = limit(connectTimeoutMs);
    let leftAt = began;
    sent.on("finish", () => {
      leftAt = performance.now();
      clearTimeout(timer);
      timer = limit(callTimeoutMs + leftAt - began);
    });
    sent.on("close", () => {
      clearTimeout(timer);
    });
    try {
      // A later error also ends the response, and is reported from there. A request that waits for a proxy reports none.
      const [response] = (await once(sent.on("error", () => undefined), "response", { signal })) as [IncomingMessage];
      return { response, tripMs: performance.now() - leftAt };
    } catch (cause) {
      if (!sent.reusedSocket) throw cause;
      this.#dropIdle();
      throw signal.aborted ? cause : new BrokenConnectionError((cause as Error).message, { cause });
    }
  }
}
