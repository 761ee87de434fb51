// The connections to one coordinator: a stream for the calls of checks, and plain requests for the rest.

import { once } from "node:events";
import type { Agent as AnyAgent, IncomingMessage } from "node:http";
import { Agent, request } from "node:https";
import { json } from "node:stream/consumers";

import { HttpsProxyAgent } from "https-proxy-agent";

import type { Problem } from "./api.js";
import { maxBodyBytes } from "./batch.js";
import type { Cancellation } from "./cancellation.js";
import { keptLookup } from "./lookup.js";
import { proxyFor } from "./proxy.js";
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
  /** The oldest first. There is more than one only after a slow handshake. */
  #streams: Stream[] = [];
  #dialledAt = -Infinity;
  #plainUntil = -Infinity;

  constructor(
    private readonly url: string,
    apiKey: string,
    ca: string | undefined,
    private readonly oneURL: boolean,
  ) {
    const keep = { keepAlive: true, timeout: idleMs, lookup: keptLookup() };
    const proxy = proxyFor(url);
    this.#agent = proxy ? new HttpsProxyAgent(proxy, keep) : new Agent(keep);
    this.#options = { agent: this.#agent, ca, headers: { "Content-Type": "application/json", Authorization: `Bearer ${apiKey}` } };
  }

  /** Makes calls of one kind, and gives a promise of each one's answer. */
  call(kind: CallKind, bodies: string[], signal: Cancellation): Promise<Result>[] {
    const plain = (body: string | undefined) => this.fetch(paths[kind], body, signal);
    // A body that is too long could end the stream. It comes alone.
    if (performance.now() < this.#plainUntil || Buffer.byteLength(bodies[0] ?? "") > maxBodyBytes) return bodies.map(plain);
    return this.#stream().send(kind, bodies, signal).map((answer, i) =>
      answer.catch((error: unknown) => {
        if (error instanceof BrokenConnectionError) this.#dropIdle();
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

  async ping(): Promise<{ ready: boolean; tripMs: number }> {
    const { response, tripMs } = await this.#send("/v1/ready", undefined, AbortSignal.timeout(pingTimeoutMs), padding);
    return { ready: Number(response.resume().statusCode) < 500, tripMs };
  }

  /** Gives up the connections of a coordinator that has fallen silent. New ones are quicker than TCP to notice a healed network. */
  abandon(reason: Error): void {
    for (const stream of this.#streams) stream.end(reason);
    this.#dropIdle();
  }

  #stream(): Stream {
    this.#streams = this.#streams.filter(({ retired }) => !retired);
    const hung = this.oneURL && performance.now() - this.#dialledAt > redialMs;
    const usable = this.#streams.find(({ connected }) => connected) ?? (hung ? undefined : this.#streams.at(-1));
    if (usable) return usable;
    const options = { ...this.#options, handshakeTimeout: connectTimeoutMs };
    const stream = new Stream(this.url, options, callTimeoutMs, this.oneURL ? moveWhenFullMs : Infinity);
    this.#streams.push(stream);
    this.#dialledAt = performance.now();
    return stream;
  }

  /** Whatever has broken one connection has probably broken the idle ones too. */
  #dropIdle(): void {
    for (const sockets of Object.values(this.#agent.freeSockets)) for (const socket of [...(sockets ?? [])]) socket.destroy();
  }

  /** Resolves once the answer begins. Its time limit leaves out the making of a connection. */
  async #send(path: string, body: string | undefined, signal: AbortSignal, moreHeaders = {}) {
    const began = performance.now();
    const headers = { ...this.#options.headers, ...moreHeaders };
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
