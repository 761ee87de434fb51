// One WebSocket to a coordinator, which carries the calls of checks. docs/stream.md has the protocol.

import type { ClientRequest, IncomingMessage } from "node:http";

import WebSocket, { type ClientOptions } from "ws";

import type { Problem } from "./api.js";
import type { Cancellation } from "./cancellation.js";

/** Time is counted in ticks, so that a stall of this process does not pass for silence of the coordinator. */
const tickMs = 250;
/** A stream is pinged every second, and closed after this long with no call. */
const [pingEveryMs, idleMs] = [1000, 30_000];
/** It is quiet while a call has waited this long with no word from the coordinator. */
const quietAfterMs = 2 * tickMs;
/** A UTF-16 code unit takes up to three bytes, and a message may have 64 KiB. */
const mostMessageLength = (64 << 10) / 3;

export type Word = "ask" | "prepare" | "submit" | "ping";

/** The answer to one call. */
export interface Result {
  ok?: unknown;
  problem?: Problem;
}

/** The coordinator, or a proxy before it, answered the upgrade but does not take streams. */
export class NoStreamError extends Error {
  constructor(
    message: string,
    readonly status: number,
  ) {
    super(message);
  }
}

/** A connection that had worked has broken, as when a NAT forgets it. A new one to the same coordinator may work. */
export class BrokenConnectionError extends Error {}

interface Call {
  madeAt: number;
  resolve: (result: Result) => void;
  reject: (error: unknown) => void;
}

export class Stream {
  /** Set once new calls must go to another stream. */
  retired = false;
  quiet = false;
  #onTrial = false;
  readonly #socket: WebSocket;
  readonly #open = new Map<number, Call>();
  readonly #unsent = new Map<number, string>();
  #upgrade: ClientRequest | undefined;
  #lastId = 0;
  #ping = 0;
  #slackMs = 0;
  #watch: NodeJS.Timeout | undefined;
  // These are times since the stream connected.
  #now = 0;
  #heardAt = 0;
  #usedAt = 0;
  #pingedAt = 0;

  /** `timeoutMs` is the coordinator's time to answer a call. From the age of `moveWhenFullMs`, the stream leaves one that alone is overloaded. */
  constructor(
    private readonly url: string,
    options: ClientOptions,
    timeoutMs: number,
    private readonly moveWhenFullMs = Infinity,
  ) {
    const began = performance.now();
    // A proxy may accept the connection, and pass the upgrade to a coordinator that is frozen.
    const finishRequest = (upgrade: ClientRequest) => {
      this.#upgrade = upgrade.end(() => {
        const late = () => this.#watch ?? this.#fail(new Error(`${url} did not answer the upgrade in time`));
        setTimeout(late, 2 * timeoutMs + performance.now() - began).unref();
      });
    };
    this.#socket = new WebSocket(`${url}/v1/stream`, "regioncheck.v1", { ...options, finishRequest, perMessageDeflate: false })
      .on("upgrade", ({ socket }) => socket.unref())
      .on("open", () => {
        // A network that was slow to connect needs as long for an answer.
        this.#slackMs = performance.now() - began;
        this.#watch = setInterval(() => this.#tick(timeoutMs + this.#slackMs), tickMs).unref();
        this.#flush();
      })
      .on("message", (message: Buffer) => this.#receive(message.toString()))
      .on("unexpected-response", (_, { statusCode = 0, headers }: IncomingMessage) => {
        const retryLater = statusCode === 429 || (statusCode >= 500 && headers["content-type"]?.startsWith("application/problem+json"));
        const message = `${url} answered the upgrade with the status ${statusCode}`;
        this.end(retryLater ? new Error(message) : new NoStreamError(message, statusCode));
      })
      .on("error", (error) => this.#fail(error))
      .on("close", (code) => this.#fail(new Error(`the stream to ${url} was closed with the status ${code}`)));
  }

  get connected(): boolean {
    return this.#watch !== undefined;
  }

  /** Says that it has connected, and has passed its trial if it had one. */
  get proven(): boolean {
    return this.connected && !this.#onTrial;
  }

  /** The calls that have no answer yet. */
  get open(): number {
    return this.#open.size;
  }

  /** Has it proven only once its coordinator has said that it is ready. */
  async putOnTrial(): Promise<void> {
    this.#onTrial = true;
    const { problem } = await this.#add("ping", "{}");
    if (problem) this.retire();
    else this.#onTrial = false;
  }

  /** Closes the stream once its open calls are answered. */
  retire(): void {
    this.retired = true;
    this.#closeIfDone();
  }

  /** Sends calls together, and gives a promise of each one's answer. If `left` aborts, they are given up. */
  send(word: Word, bodies: string[], left: Cancellation): Promise<Result>[] {
    this.#usedAt = this.#now;
    const first = this.#lastId + 1;
    const answers = bodies.map((body) => this.#add(word, body));
    this.#flush();
    left.onAbort(() => {
      for (let id = first; id < first + bodies.length; id++) this.#finish(id)?.reject(left.reason);
      // Nobody waits for this connection any more.
      if (this.#open.size === 0 && !this.#watch) this.end(left.reason);
    });
    return answers;
  }

  /** Closes the stream at once, and fails its open calls. */
  end(reason: unknown): void {
    this.retired = true;
    clearInterval(this.#watch);
    for (const id of this.#open.keys()) this.#finish(id)?.reject(reason);
    this.#socket.terminate();
  }

  #fail(cause: Error): void {
    const hadWorked = this.#watch ?? this.#upgrade?.reusedSocket;
    this.end(hadWorked ? new BrokenConnectionError(cause.message, { cause }) : cause);
  }

  #add(word: Word, body: string): Promise<Result> {
    const id = ++this.#lastId;
    this.#unsent.set(id, `${word} ${id} ${body}\n`);
    return new Promise((resolve, reject) => this.#open.set(id, { madeAt: this.#now, resolve, reject }));
  }

  #finish(id: number): Call | undefined {
    const call = this.#open.get(id);
    this.#open.delete(id);
    this.#unsent.delete(id);
    return call;
  }

  #flush(): void {
    if (this.#socket.readyState !== WebSocket.OPEN) return;
    let message = "";
    for (const line of this.#unsent.values()) {
      if (message && message.length + line.length > mostMessageLength) {
        this.#socket.send(message);
        message = "";
      }
      message += line;
    }
    this.#unsent.clear();
    if (message) this.#socket.send(message);
  }

  #receive(message: string): void {
    [this.#heardAt, this.quiet] = [this.#now, false];
    try {
      for (const [, word, id, json = ""] of message.matchAll(/(\S+) (\d+) ([^\n]*)\n/gy)) {
        if (word === "bye") this.retired = true;
        if (word !== "ok" && word !== "problem") continue;
        const result: Result = { [word]: JSON.parse(json) as unknown };
        // Behind a load balancer, a new stream may reach a coordinator that can serve.
        const { code, everywhere } = result.problem ?? {};
        this.retired ||= code === "unavailable" && this.#now >= pingEveryMs;
        this.retired ||= code === "overloaded" && !everywhere && this.#now >= this.moveWhenFullMs;
        this.#finish(Number(id))?.resolve(result);
      }
    } catch (error) {
      this.end(error);
    }
    this.#closeIfDone();
  }

  #closeIfDone(): void {
    if (this.retired && this.#open.size === 0) this.end(undefined);
  }

  /** Ends calls that have waited too long, and the stream if it is silent or idle. */
  #tick(patienceMs: number): void {
    this.#now += tickMs;
    for (const [id, { madeAt }] of this.#open) {
      this.quiet ||= this.#now - Math.max(madeAt, this.#heardAt) >= quietAfterMs;
      if (this.#now - madeAt <= patienceMs) break;
      const late = new Error(`${this.url} did not answer in time`);
      if (this.#heardAt <= madeAt) this.#fail(late);
      else this.#finish(id)?.reject(late);
    }
    this.retired ||= this.#now - this.#usedAt > idleMs;
    this.#closeIfDone();
    // Callers may give up too soon to tell that the connection is dead.
    if (!this.retired && this.#now - this.#pingedAt >= pingEveryMs && !this.#open.has(this.#ping)) {
      // If the last was answered so soon, the network is no longer slow.
      if (this.#ping && this.#now - this.#pingedAt === pingEveryMs) this.#slackMs = Math.min(this.#slackMs, pingEveryMs);
      this.#add("ping", "{}").then(({ problem }) => (this.retired ||= problem !== undefined), () => undefined);
      [this.#ping, this.#pingedAt] = [this.#lastId, this.#now];
      this.#flush();
    }
  }
}
