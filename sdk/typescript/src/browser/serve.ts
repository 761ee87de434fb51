import type { Preparation } from "../api.js";
import { type Assignment, checkAssignment } from "./assignment.js";
import type { ProverError } from "./errors.js";
import { loadKey, type SubjectKey } from "./key.js";
import { measure } from "./measure.js";
import { Sockets } from "./sockets.js";
import { toBase64Url } from "./wire.js";

export type Call = { to: "key" | "connected" | "disconnect" } | { to: "prepare"; preparation: Preparation } | { to: "measure"; assignment: Assignment };

export interface Answer {
  subjectKey: string;
  isNew: boolean;
  /** The reports of a measurement, or the ids of verifiers. */
  list: string[];
}

/** An error's class does not survive the way from a worker. */
export type Result = Answer | Pick<ProverError, "code" | "message">;

/** The signal says that the caller has left. */
export type Serve = (call: Call, left?: AbortSignal) => Promise<Result>;

/** Returns what serves a Prover's calls on this thread. */
export function start(): Serve {
  const sockets = new Sockets();
  let key: SubjectKey | undefined;
  /** Calls take turns, since each would lengthen a measurement's round trips. */
  let queue: Promise<unknown> = Promise.resolve();

  async function serve(call: Call, left?: AbortSignal): Promise<Answer> {
    if (call.to === "disconnect") sockets.closeAll();
    key ??= await loadKey();
    left?.throwIfAborted();
    const answer = { subjectKey: "ed25519:" + toBase64Url(key.publicKey), isNew: key.isNew, list: [] };
    if (call.to === "prepare") return { ...answer, list: sockets.prepare(call.preparation) };
    if (call.to === "connected") return { ...answer, list: sockets.connected() };
    if (call.to !== "measure") return answer;
    checkAssignment(call.assignment, answer.subjectKey);
    return { ...answer, list: await measure(call.assignment, key, sockets, left) };
  }

  return (call, left) => {
    const result = queue.then(() => serve(call, left)).catch(describe);
    queue = result;
    return result;
  };
}

/** Loading a key gives its own codes, so any other error comes of what the page passed in. */
function describe(error: unknown): Result {
  const { name, code, message } = Object(error) as ProverError; // A signal's reason can be null.
  return name === "ProverError" ? { code, message } : { code: "bad_challenge", message: `the challenge or preparation is malformed: ${message}` };
}

/** Serves the calls that a page sends to this worker, after saying that it has started. */
export function serveAsWorker(): void {
  const serve = start();
  self.onmessage = async ({ data, ports: [replyTo] }: MessageEvent<Call>) => {
    const left = new AbortController();
    if (replyTo) replyTo.onmessage = () => left.abort();
    replyTo?.postMessage(await serve(data, left.signal));
    replyTo?.close();
  };
  self.postMessage("started");
}
