// Lets calls that are made together share a message.

import type { Cancellation } from "./cancellation.js";
import type { Wish } from "./deal.js";

/** Bounds the calls that are sent at once, so that a burst begins to leave before all of it is dealt. */
const maxBatch = 64;
/** A longer body goes alone, so that its refusal is not its neighbours'. */
export const maxBodyBytes = 16 << 10;

export interface Item {
  body: string;
  wish: Wish;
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

  add(body: string, signal: Cancellation, wish: Wish = {}): Promise<T> {
    return new Promise((resolve, reject) => {
      const item = { body, wish, signal, resolve: resolve as Item["resolve"], reject };
      if (Buffer.byteLength(body) > maxBodyBytes) this.send([item]);
      else if (this.#open.push(item) === 1) setImmediate(() => this.#flush());
    });
  }

  #flush(): void {
    while (this.#open.length > 0) this.send(this.#open.splice(0, maxBatch));
  }
}
