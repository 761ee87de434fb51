import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "@regioncheck/sdk";

import { Transport } from "../dist/transport.js";

type Answer = Awaited<ReturnType<Transport["fetch"]>>;

let serve: (by: Transport) => Promise<Answer>;
let calls: Transport[] = [];

// No connection is made.
mock.method(Transport.prototype, "ping", () => Promise.resolve({ ready: true, tripMs: 1, load: 0 }));
mock.method(Transport.prototype, "list", () => Promise.resolve([]));
mock.method(Transport.prototype, "call", function (this: Transport, _: string, bodies: string[]) {
  return bodies.map(() => (calls.push(this), serve(this)));
});

const newClient = () => new Client({ urls: ["https://127.0.0.1:1", "https://127.0.0.1:2"], apiKey: "key" });
const ask = { region: "US-CO", subject: "ann", subject_key: "key" };

test("a slow coordinator's calls are answered by another, and it gets few more until it is well", async () => {
  const client = newClient();
  let slow: Transport | undefined;
  const atSlow = () => calls.filter((by) => by === slow).length;
  [calls, serve] = [[], (by) => ((slow ??= by) === by ? sleep(2000, { ok: "late" }, { ref: false }) : Promise.resolve({ ok: "prompt" }))];
  for (let i = 0; i < 100; i++) assert.equal(await client.submit({ token: "t", reports: [] }), "prompt");
  assert.ok(atSlow() < 10, `it got ${String(atSlow())} calls`);

  [calls, serve] = [[], () => Promise.resolve({ ok: "prompt" })];
  await sleep(2000);
  for (let i = 0; i < 200; i++) await client.submit({ token: "t", reports: [] });
  assert.ok(atSlow() > 40, `it got ${String(atSlow())} calls`);
});

test("hedges keep to their budget when all are slow", async () => {
  const client = newClient();
  [calls, serve] = [[], () => sleep(1000, { ok: "late" })];
  const all = [];
  for (let i = 0; i < 200; i++) {
    all.push(client.challenge(ask));
    await sleep(1);
  }
  await Promise.all(all);
  assert.ok(calls.length >= 250 && calls.length <= 260, `there were ${String(calls.length)} calls`);
});

test("nothing is hedged after a retry-later", async () => {
  const client = newClient();
  serve = () => Promise.resolve({ problem: { status: 429, code: "overloaded", everywhere: true, retry_after_ms: 5000 } } as Answer);
  await assert.rejects(client.challenge(ask), { code: "overloaded" });
  [calls, serve] = [[], () => sleep(400, { ok: "late" })];
  await client.challenge(ask);
  assert.equal(calls.length, 1);
});

test("a hedge that finds the cluster full is the last", async () => {
  const client = newClient();
  const full = { problem: { status: 429, code: "overloaded", everywhere: true, retry_after_ms: 60_000 } } as Answer;
  let answerFirst: (answer: Answer) => void;
  calls = [];
  serve = () => {
    if (calls.length === 1) return new Promise((resolve) => (answerFirst = resolve));
    setImmediate(answerFirst, { ok: "late" });
    return Promise.resolve(full);
  };
  await client.challenge(ask);
  [calls, serve] = [[], () => sleep(400, { ok: "late" })];
  await client.challenge(ask);
  assert.equal(calls.length, 1);
});
