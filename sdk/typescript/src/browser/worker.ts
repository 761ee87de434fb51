// The prover's thread. Whatever the page is busy with would otherwise count as distance.

import type { Assignment } from "./measure.js";
import { start } from "./serve.js";

/** A call from the page. */
export interface Call {
  assignment?: Assignment;
  replyTo: MessagePort;
}

const serve = start();

self.onmessage = async ({ data: { assignment, replyTo } }: MessageEvent<Call>) => replyTo.postMessage(await serve(assignment));
