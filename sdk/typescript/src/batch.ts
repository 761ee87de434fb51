// Lets calls that are made together share a message.

import type { Cancellation } from "./cancellation.js";

/** Bounds the calls that go to one coordinator at once, so that a burst is spread over several. */
const maxBatch = 64;
/** A longer body goes alone, so that its refusal is not its neighbours'. */
export const maxBodyBytes = 16 << 10;

export interface Item {
  body: string;
  /** Aborts when the caller has left. */
  signal: Cancellation;
  resolve: (answer: unknown) => void;
  reject: (error: unknown) => void;
}

/** Gathers the calls of one turn of the event loop. None waits for a timer. */
export class Batcher<T> {
  readonly #open: Item[] = [];

  /** `send` settles every item that it is given. */
  constructor(private readonly send: (items: Item[]) => void) {}

  add(body: string, signal: Cancellation): Promise<T> {
    return new Promise((resolve, reject) => {
      const item = { body, signal, resolve: resolve as Item["resolve"], reject };
      if (Buffer.byteLength(body) > maxBodyBytes) this.send([item]);
      else if (this.#open.push(item) === 1) setImmediate(() => this.#flush());
    });
  }

  #flush(): void {
    while (this.#open.length > 0) this.send(this.#open.splice(0, maxBatch));
  }
}
