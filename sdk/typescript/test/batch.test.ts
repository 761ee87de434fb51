import assert from "node:assert/strict";
import { test } from "node:test";

import { Batcher } from "../dist/batch.js";
import { Cancellation } from "../dist/cancellation.js";

test("the calls of one turn share batches, and a long one goes alone", async () => {
  const sizes: number[] = [];
  const batcher = new Batcher((items) => {
    sizes.push(items.length);
    for (const { resolve } of items) resolve(undefined);
  });
  await Promise.all(Array.from({ length: 71 }, (_, n) => batcher.add(n === 5 ? "x".repeat(20_000) : "{}", new Cancellation())));
  assert.deepEqual(sizes, [1, 64, 6]);
});
