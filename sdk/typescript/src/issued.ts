import type { Wish } from "./deal.js";

/** Bounds each generation of challenges, since many may never be submitted here. */
const mostIssued = 1 << 15;

/** A number made of a token's end. A slice of the token would keep all of it in memory. */
function keyOf(token: string): number {
  let key = 0;
  for (let i = Math.max(0, token.length - 16); i < token.length; i++) key = (Math.imul(key, 131) + token.charCodeAt(i)) | 0;
  return key;
}

/** Remembers where challenges came from, until they are submitted. */
export class Issued {
  #recent = new Map<number, Wish>();
  #older = new Map<number, Wish>();

  put(token: unknown, wish: Wish): void {
    if (this.#recent.size >= mostIssued) [this.#older, this.#recent] = [this.#recent, new Map<number, Wish>()];
    if (typeof token === "string") this.#recent.set(keyOf(token), wish);
  }

  /** Forgets the challenge, so that a repeat of its submission goes anywhere. */
  take(token: unknown): Wish {
    if (typeof token !== "string") return {};
    const key = keyOf(token);
    const wish = this.#recent.get(key) ?? this.#older.get(key);
    if (!this.#recent.delete(key)) this.#older.delete(key);
    return wish ?? {};
  }
}
