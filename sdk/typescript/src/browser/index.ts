// The prover, for a page. It depends on nothing outside this folder, which can be served as it is.

import type { Assignment } from "./measure.js";
import { type Result, type Serve, start } from "./serve.js";
import type { Call } from "./worker.js";

export type { Assignment };

/** Lets verifiers time a key that this browser keeps and no script can read. Make one when the page loads. */
export class Prover {
  readonly #worker?: Worker;
  #serve: Serve;
  /** Rejects once it can answer no more. */
  readonly #stopped: Promise<never>;
  #stop: (why: Error) => void = () => undefined;

  constructor() {
    if (!isSecureContext) throw new Error("the prover needs a page that is served over HTTPS, or from localhost");
    this.#stopped = new Promise((_, reject) => (this.#stop = reject));
    this.#stopped.catch(() => undefined); // Reported to each call.
    // Firefox passes a worker's WebSocket messages through the page's thread, so a worker would only add 20 km.
    if (navigator.userAgent.includes("Firefox/")) {
      this.#serve = start();
      return;
    }
    const worker = (this.#worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" }));
    worker.onerror = () => this.#stop(new Error("the prover's worker.js failed, or could not be loaded"));
    this.#serve = (assignment) => callWorker(worker, assignment);
  }

  /** The public key, for the `subject_key` of an ask. It stays the same until the site's data is cleared. */
  async subjectKey(): Promise<string> {
    return (await this.#call()).subjectKey;
  }

  /**
   * Resolves to the verifiers' reports. Verifiers that are silent, busy or out of reach give none, and that is not an
   * error: submit what there is, even nothing, and the verdict says what was missing.
   */
  async measure(assignment: Assignment): Promise<string[]> {
    return (await this.#call(assignment)).reports;
  }

  /** Stops the worker. Calls that are open, and later ones, reject. */
  close(): void {
    this.#worker?.terminate();
    this.#serve = () => this.#stopped;
    this.#stop(new Error("the prover is closed"));
  }

  async #call(assignment?: Assignment) {
    const result = await Promise.race([this.#stopped, this.#serve(assignment)]);
    if ("error" in result) throw new Error(`the prover failed: ${result.error}`);
    return result;
  }
}

function callWorker(worker: Worker, assignment?: Assignment): Promise<Result> {
  const { port1, port2: replyTo } = new MessageChannel();
  worker.postMessage({ assignment, replyTo } satisfies Call, [replyTo]);
  return new Promise((resolve) => {
    port1.onmessage = ({ data }: MessageEvent<Result>) => {
      port1.close();
      resolve(data);
    };
  });
}
