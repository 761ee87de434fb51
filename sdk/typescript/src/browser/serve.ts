import { loadKey } from "./key.js";
import { type Assignment, measure } from "./measure.js";

export type Result = { subjectKey: string; reports: string[] } | { error: string };

/** Without an assignment, it gives only the key. */
export type Serve = (assignment?: Assignment) => Promise<Result>;

/** Loads the key, and returns what serves a Prover's calls on this thread. */
export function start(): Serve {
  const loading = loadKey();
  /** Measurements take turns, since each would lengthen the other's round trips. */
  let queue: Promise<unknown> = Promise.allSettled([loading]);

  async function serve(assignment?: Assignment): Promise<Result> {
    try {
      const key = await loading;
      return { subjectKey: key.text, reports: assignment ? await measure(assignment, key) : [] };
    } catch (error) {
      return { error: String(error) };
    }
  }

  return (assignment) => {
    const result = queue.then(() => serve(assignment));
    queue = result;
    return result;
  };
}
