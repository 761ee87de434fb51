// The prover, for a page. Once built it depends on nothing outside this folder, which can be served as it is or bundled.

import type { Preparation } from "../api.js";
import type { Assignment } from "./assignment.js";
import { ProverError } from "./errors.js";
import { type Answer, type Call, type Result, type Serve, start } from "./serve.js";
import workerText from "./worker-text.js";

export { ProverError };
export type { Assignment, Preparation };

export interface CallOptions {
  /** Ends the call, which then rejects with the signal's reason. */
  signal?: AbortSignal;
  /** The time for this call. It then rejects with an error whose name is `TimeoutError`. */
  timeoutMs?: number;
}

/** A timer set for longer fires at once. */
const longestMs = 2 ** 31 - 1;

/** Lets verifiers time a key that this browser keeps. Make one when the page loads. Its calls reject with a ProverError, unless their options end them. */
export class Prover {
  readonly #serve: Promise<Serve>;
  /** Rejects once it can answer no more. */
  readonly #stopped: Promise<never>;
  #stop: (why: ProverError) => void = () => undefined;

  constructor() {
    if (!isSecureContext) throw new ProverError("insecure_page", "the prover needs a page that is served over HTTPS, or from localhost");
    this.#stopped = new Promise((_, reject) => (this.#stop = reject));
    this.#serve = this.#start().catch((error: unknown) => {
      throw new ProverError("worker", `the prover's code could not be loaded: ${String(error)}`);
    });
    this.key().catch(() => undefined); // The first call need not wait for the key, and tries again if this fails.
    // Browsers leave a page that has a connection open out of their cache for going back.
    const disconnect = () => void this.#call({ to: "disconnect" }).catch(() => undefined);
    addEventListener("pagehide", disconnect);
    this.#stopped.catch(() => removeEventListener("pagehide", disconnect));
  }

  /** The public key, for the `subject_key` of an ask. It stays the same until the site's data is cleared. */
  async subjectKey(options?: CallOptions): Promise<string> {
    return (await this.key(options)).subjectKey;
  }

  /** The same, and whether this prover made the key, as on a first visit, in a private window or after the site's data was cleared. */
  async key(options?: CallOptions): Promise<{ subjectKey: string; isNew: boolean }> {
    const { subjectKey, isNew } = await this.#call({ to: "key" }, options);
    return { subjectKey, isNew };
  }

  /**
   * Starts to connect to the likely verifiers, in place of any earlier preparation, and resolves at once to their ids,
   * for the ask's `prepared`. The connections serve the next measurement, if that comes within `idle_ms`.
   *
   * Preparing is optional. It takes about 12 ms off a first check's wait while verifiers have time to spare, and nothing at
   * the peak, where unused connections cost them handshakes. Use it where a check is all but sure to follow within seconds,
   * as when a bet slip opens. journal/prepared.md has the measurements.
   */
  async prepare(preparation: Preparation, options?: CallOptions): Promise<string[]> {
    return (await this.#call({ to: "prepare", preparation }, options)).list;
  }

  /**
   * The ids of the verifiers to which it still has a connection, from an earlier check or a preparation. Put them in the
   * ask's `prepared`, so that they are picked again and the check needs no handshake.
   */
  async connected(options?: CallOptions): Promise<string[]> {
    return (await this.#call({ to: "connected" }, options)).list;
  }

  /**
   * Resolves to the verifiers' reports. Verifiers that are silent, busy or out of reach give none, and that is not an
   * error: submit what there is, even nothing, and the verdict says what was missing.
   */
  async measure(assignment: Assignment, options?: CallOptions): Promise<string[]> {
    return (await this.#call({ to: "measure", assignment }, options)).list;
  }

  /** Stops the worker. Calls that are open, and later ones, reject. */
  close(): void {
    this.#stop(new ProverError("closed", "the prover is closed"));
  }

  async #start(): Promise<Serve> {
    // Firefox passes a worker's WebSocket messages through the page's thread, so a worker would only add 20 km.
    if (navigator.userAgent.includes("Firefox/")) {
      const serve = start();
      const closed = new AbortController();
      this.#stopped.catch(() => {
        closed.abort();
        return serve({ to: "disconnect" });
      });
      return (call, left) => serve(call, AbortSignal.any([closed.signal, left ?? closed.signal]));
    }
    // A worker's file must have the page's origin, which a CDN's lacks, and bundlers may leave it behind. So it starts
    // from its text, unless the page's policy forbids that.
    const blob = URL.createObjectURL(new Blob([workerText], { type: "text/javascript" }));
    const worker = await startWorker(blob)
      .catch(() => startWorker(new URL("worker.js", import.meta.url)))
      .finally(() => URL.revokeObjectURL(blob));
    worker.onerror = ({ message }) => this.#stop(new ProverError("worker", `the prover's worker failed: ${message}`));
    this.#stopped.catch(() => worker.terminate());
    return (call, left) => callWorker(worker, call, left);
  }

  async #call(call: Call, { signal, timeoutMs }: CallOptions = {}): Promise<Answer> {
    if (timeoutMs !== undefined && !(timeoutMs > 0 && timeoutMs <= longestMs)) {
      throw new ProverError("bad_option", `timeoutMs must be a number above 0, and at most ${longestMs}`);
    }
    signal?.throwIfAborted();
    const left = new AbortController();
    const abort = () => left.abort(signal?.reason);
    const timer = timeoutMs && setTimeout(() => left.abort(new DOMException(`the prover took over ${timeoutMs} ms`, "TimeoutError")), timeoutMs);
    signal?.addEventListener("abort", abort);
    const gone = new Promise<never>((_, reject) => left.signal.addEventListener("abort", () => reject(left.signal.reason as Error)));
    const served = Promise.race([this.#stopped, this.#serve]).then((serve) => serve(call, left.signal));
    const result = await Promise.race([this.#stopped, gone, served]).finally(() => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    });
    if ("code" in result) throw new ProverError(result.code, result.message);
    return result;
  }
}

function startWorker(url: string | URL): Promise<Worker> {
  return new Promise((resolve, reject) => {
    const worker = new Worker(url);
    worker.onmessage = () => resolve(worker);
    worker.onerror = () => reject(new Error(`no worker starts from a blob: URL, or from ${String(url)}`));
  });
}

function callWorker(worker: Worker, call: Call, left?: AbortSignal): Promise<Result> {
  left?.throwIfAborted();
  const { port1, port2: replyTo } = new MessageChannel();
  // A framework's proxy of a challenge cannot be cloned.
  worker.postMessage(JSON.parse(JSON.stringify(call)), [replyTo]);
  left?.addEventListener("abort", () => port1.postMessage("left"));
  return new Promise((resolve) => {
    port1.onmessage = ({ data }: MessageEvent<Result>) => {
      port1.close();
      resolve(data);
    };
  });
}
