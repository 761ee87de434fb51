import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type Ask, Client } from "@regioncheck/sdk";
import { WebSocketServer } from "ws";

import { Cancellation } from "../dist/cancellation.js";
import { areaOf, hashOf } from "../dist/deal.js";
import { Lanes } from "../dist/lanes.js";
import { inTurn } from "../dist/lookup.js";
import { Pool } from "../dist/pool.js";
import { Stream } from "../dist/stream.js";
import { Transport } from "../dist/transport.js";
import { listen } from "./chromium.js";
import { inRepository } from "./lab.js";

interface Table {
  deals: {
    name: string;
    asks: Record<string, number>;
    submit_ms?: Record<string, number>;
    issuer?: number;
    coordinators: { rtt_ms: number; backlog_ms?: number; load?: number; open?: number; down?: boolean; full?: boolean; joins?: number; share: [number, number] }[];
    homes?: Record<string, [number, number]>;
    least_together?: number;
  }[];
  areas: { ask: Ask; hash: number }[];
  lists: { name: string; given: string[]; silent?: string[]; lists: string[][]; members: string[] }[];
}

const { deals, areas, lists } = JSON.parse(readFileSync(inRepository("api/spread-cases.json"), "utf8")) as Table;
const answering = (url: string) => ({ url, ping: () => Promise.resolve({ ready: true, tripMs: 1, load: 0 }), abandon: () => undefined }) as unknown as Transport;
const sum = (numbers: number[]) => numbers.reduce((a, b) => a + b, 0);

for (const { name, asks, submit_ms = {}, issuer = 0, coordinators, homes = {}, least_together = 0 } of deals) {
  test(name, () => {
    const calls = 6000;
    const pool = new Pool(coordinators.map((_, i) => `https://c${i + 1}.test`), answering);
    for (const [i, c] of pool.members.entries()) {
      const { rtt_ms = 0, backlog_ms = 0, load = 0, open = 0, down = false, full = false } = coordinators[i] ?? {};
      c.noteTrip(rtt_ms);
      Object.assign(c, { load, open, down, fullUntil: full ? Infinity : -Infinity }).backlog.waitMs = backlog_ms;
    }
    const regions = Object.keys(asks).sort().flatMap((region) => Array<string>(asks[region] ?? 0).fill(region));
    const regionOf = (i: number) => regions[(37 * i) % regions.length] ?? "";
    for (let i = 0; i < 2000; i++) pool.dealer.noteSubmission(hashOf(regionOf(i)), submit_ms[regionOf(i)] ?? 0);
    const taken = Array.from({ length: calls }, (_, i) => {
      for (const [n, c] of pool.members.entries()) {
        const { joins = 0 } = coordinators[n] ?? {};
        if (i < joins) c.fail();
        else if (joins > 0) c.down = false;
      }
      return pool.take({ area: regionOf(i) ? hashOf(regionOf(i)) : undefined, issuer: pool.members[issuer - 1] }, [], false);
    });
    const counts = (region?: string) => pool.members.map((c) => taken.filter((to, i) => to === c && (region ?? regionOf(i)) === regionOf(i)).length);
    for (const [i, count] of counts().entries()) {
      const [least = 1, most = 0] = coordinators[i]?.share ?? [];
      assert.ok(least <= count / calls && count / calls <= most, `c${i + 1} of ${counts().join()}`);
    }
    for (const [region, [home, least]] of Object.entries(homes)) assert.ok((counts(region)[home - 1] ?? 0) / sum(counts(region)) >= least, region);
    assert.ok(sum(Object.keys(asks).map((region) => Math.max(...counts(region)))) / calls >= least_together);
  });
}

test("asks have the table's areas", () => {
  for (const { ask, hash } of areas) assert.equal(areaOf(ask), hash);
});

for (const { name, given, silent = [], lists: read, members } of lists) {
  test(name, async () => {
    const pool = new Pool(given, answering);
    for (const c of pool.members) if (!silent.includes(c.transport.url)) c.noteTrip(1);
    for (const list of read) await pool.relist(list);
    assert.deepEqual(pool.members.map((c) => c.transport.url), members);
  });
}

test("a client uses the listed coordinators that answer a ping, and submits where it asked", async (t) => {
  const urls = [1, 2, 3, 4].map((n) => `https://c${n}.test`);
  let [now, made] = [0, 0];
  t.mock.method(performance, "now", () => now);
  t.mock.method(Transport.prototype, "list", () => Promise.resolve(urls));
  t.mock.method(Transport.prototype, "ping", function (this: Transport) {
    return this.url === urls[3] ? Promise.reject(new Error("its certificate is of another authority")) : Promise.resolve({ ready: true, tripMs: 1, load: 0 });
  });
  t.mock.method(Transport.prototype, "call", function (this: Transport, _: string, bodies: string[]) {
    return bodies.map(() => Promise.resolve({ ok: { token: `${this.url} ${made++}` } }));
  });
  const client = new Client({ urls: urls.slice(0, 2), apiKey: "key" });
  const used = new Set<string | undefined>();
  for (; now < 3000; now += 100) {
    const checks = Array.from({ length: 20 }, async (_, i) => {
      const { token } = await client.challenge({ region: `R${i}`, subject: "ann", subject_key: "key" });
      used.add(token.split(" ")[0]);
      assert.equal((await client.submit({ token, reports: [] })).token.split(" ")[0], token.split(" ")[0]);
    });
    await Promise.all(checks);
  }
  assert.deepEqual([...used].sort(), urls.slice(0, 3));
});

test("streams behind one URL move to the coordinators that are ready", { timeout: 60_000 }, async (t) => {
  const server = createServer();
  let [now, turn, ready] = [0, 0, [0]];
  t.mock.method(performance, "now", () => now);
  new WebSocketServer({ server }).on("connection", (socket) => {
    const n = turn++ % 3;
    socket.on("message", (message: Buffer) => {
      socket.send(message.toString().replace(/^\S+ (\d+) .*$/gm, ready.includes(n) ? `ok $1 ${n}` : 'problem $1 {"code":"unavailable"}'));
    });
  });
  const url = `http://${await listen(server)}`;
  const lanes = new Lanes(() => new Stream(url, {}, 30_000), Infinity, () => undefined);
  t.after(() => lanes.end(new Error("the test is over")));
  const ask = async () => (await Promise.all([...lanes.choose(100).send("ask", ["{}"], new Cancellation()), sleep(2)]))[0]?.ok;
  await ask();
  lanes.setWidth(3);
  for (let i = 0; i < 100; i++) assert.equal(await ask(), 0);

  [now, ready] = [30_000, [0, 1, 2]];
  for (const used = new Set(); used.size < 3; ) used.add((await ask()) ?? assert.fail("a call failed"));
  assert.equal(turn, 7, "one stream, and then three twice");
});

test("a break is reported only once no old stream is left, so its repeat gets a new connection", { timeout: 60_000 }, async (t) => {
  const server = createServer();
  let [opened, forgotten] = [0, 0];
  t.mock.method(performance, "now", () => 0);
  new WebSocketServer({ server }).on("connection", (socket) => {
    const n = opened++;
    socket.on("message", (message: Buffer) => {
      if (n < forgotten) socket.terminate();
      else socket.send(message.toString().replace(/^\S+ (\d+) .*$/gm, `ok $1 ${n}`));
    });
  });
  const url = `http://${await listen(server)}`;
  const lanes = new Lanes(() => new Stream(url, {}, 30_000), Infinity, () => undefined);
  const transport = Object.assign(new Transport(url, "key", undefined, true), { lanes });
  const running = setInterval(() => undefined, 1000); // No stream keeps a process alive.
  t.after(() => {
    clearInterval(running);
    transport.abandon(new Error("the test is over"));
  });
  const ask = async () => (await Promise.all(transport.call("ask", ["{}"], new Cancellation())))[0]?.ok;
  for (let i = 0; i < 40; i++) await ask();
  transport.lanes.setWidth(4);
  for (const used = new Set<unknown>([0]); used.size < 5; ) used.add(await ask());

  forgotten = opened;
  assert.equal(await ask().catch(ask), forgotten);
});

test("connections take the addresses of the preferred version in turn", () => {
  const [a, b, six] = [{ address: "192.0.2.1", family: 4 }, { address: "192.0.2.2", family: 4 }, { address: "2001:db8::1", family: 6 }];
  assert.deepEqual(inTurn([b, six, a], 0), [a, b, six]);
  assert.deepEqual(inTurn([a, b, six], 1), [b, a, six]);
});
