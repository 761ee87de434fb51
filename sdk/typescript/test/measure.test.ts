// The prover's rules, against verifiers that are scripts.

import assert from "node:assert/strict";
import { beforeEach, test, type TestContext } from "node:test";
import { setImmediate as turn } from "node:timers/promises";

import type { Target } from "@regioncheck/sdk";

import { expects } from "../dist/browser/assignment.js";
import { measure } from "../dist/browser/measure.js";
import { Sockets } from "../dist/browser/sockets.js";

const challenge = "00".repeat(24);
const packet = (kind: number, size: number, ...body: number[]) => new Uint8Array(size).map((_, i) => [1, kind][i] ?? body[i - 26] ?? 0).buffer;
let opened: Verifier[] = [];
/** Verifiers keep their connections. */
let keeping = false;

/** Its host's name says how it behaves. `near5` has enough from its fifth probe on. */
class Verifier {
  static readonly OPEN = 1;
  readonly name: string;
  readonly greeted: boolean;
  readonly protocol: string;
  readyState = 0;
  answers = 0;
  onopen?: () => void;
  onclose?: () => void;
  onmessage?: (event: { data: ArrayBuffer }) => void;
  /** Nothing that is sent arrives, or it arrives after so many ms. */
  delay = 0;
  address = 1;
  #wanted = 0;

  constructor(url: URL) {
    this.name = url.hostname;
    this.protocol = this.name.startsWith("old") ? "regioncheck.v1" : "regioncheck.v2";
    const hello = url.searchParams.get("hello");
    this.greeted = hello !== null;
    opened.push(this);
    setImmediate(() => {
      if (this.name === "dead") this.close();
      if (this.name === "dead" || this.name === "silent") return;
      this.readyState = 1;
      this.onopen?.();
      if (hello && !this.name.startsWith("old")) this.send(Buffer.from(hello, "base64url"));
    });
  }

  send(sent: Uint8Array): void {
    if (this.name === "expiring" && !this.greeted) {
      this.close();
      return;
    }
    if (this.delay === Infinity || this.name === "ignoring" && opened.some((other) => other.delay > 0 && other !== this)) return;
    if (sent[1] === 1) [this.#wanted, this.answers] = [sent[83] ?? 0, 0];
    else this.answers++;
    const [old, stop, number] = [this.name.startsWith("old"), sent[1] === 3 && (sent[26] ?? 0) >= 0x80, this.answers + 1];
    assert.ok(!(old && stop), "a verifier of 0.2.0 was sent the stop bit");
    const status = old ? 0 : this.name === "short" ? 3 : number >= Number(this.name.slice("near".length)) ? 2 : 1;
    const ends = stop || number > Math.max(this.#wanted, 3);
    const data = ends ? packet(4, 111, 1, 1, ...new Array<number>(12).fill(0), 4, 10, 0, 0, this.address) : packet(2, 43, (status << 6) | number);
    const reply = () => {
      if (ends && keeping) this.onmessage?.({ data: packet(8, 28, 1, 44) });
      this.onmessage?.({ data });
    };
    if (this.delay > 0 && number === 1) setTimeout(reply, this.delay);
    else setImmediate(reply);
  }

  close(): void {
    this.readyState = 3;
    setImmediate(() => this.onclose?.());
  }
}

Object.assign(globalThis, { self: globalThis, WebSocket: Verifier });
beforeEach(() => {
  [opened, keeping] = [[], false];
});

function targetsOf(named: Record<string, Partial<Target>>) {
  return Object.entries(named).map(([id, more]) => ({ id, udp: "", websocket: `wss://${id}`, pass: btoa("p".repeat(25)), expect_us: 1000, bound_us: 5000, ...more }));
}

function run(named: Record<string, Partial<Target>>, sockets = new Sockets(), left?: AbortSignal, expect_address?: string[]): Promise<string[]> {
  const key = { publicKey: new Uint8Array(32), isNew: false, sign: () => Promise.resolve(new ArrayBuffer(64)) };
  return measure({ challenge, subject_key: "", verifiers: targetsOf(named), expect_address }, key, sockets, left);
}

const answersOf = () => Object.fromEntries(opened.map(({ name, answers }) => [name, answers]));
/** So patient that no busy machine makes a verifier late. */
const patient = { bound_us: 60_000_000, expect_us: 10_000_000 };
const [deciding, far] = [{ ...patient, needed_us: 900 }, { ...patient, probes: 2 }];

test("near verifiers go on until all are done, far ones stop at two, and spares are not called", async () => {
  await run({ near3: deciding, near7: deciding, far: { ...far, expect_us: 90_000_000 }, old: { ...far, expect_us: 50_000_000 }, spare: { spare: true } });
  const { near3 = 0, ...others } = answersOf();
  assert.deepEqual(others, { near7: 7, far: 2, old: 3 });
  assert.ok(near3 === 7 || near3 === 8, `${near3} answers`);
  assert.deepEqual(opened.map(({ name, greeted }) => `${name} ${greeted}`), ["far true", "old true", "near3 false", "near7 false"]);
});

test("a verifier that still falls short at its eighth probe is stopped", async () => {
  await run({ short: deciding, b: far, c: far, d: far });
  assert.equal(answersOf().short, 8);
});

test("a check that nothing decides gets every probe", async () => {
  await run({ near2: patient, old: patient, c: patient, d: patient });
  assert.deepEqual(answersOf(), { near2: 32, old: 32, c: 32, d: 32 });
});

for (const broken of ["dead", "silent"]) {
  test(`a verifier that is ${broken} brings in the spares, once`, async () => {
    const reports = await run({ near2: deciding, b: far, c: far, [broken]: {}, spare: { ...patient, spare: true } });
    assert.equal(reports.length, 4);
    assert.equal(opened.filter(({ name }) => name === "spare").length, 1);
  });
}

test("prepared connections are used, replaced if they have closed, and closed if they are not needed", async () => {
  const sockets = new Sockets();
  const verifiers = targetsOf({ near2: {}, closed: {}, expiring: {}, unused: {}, spare: { spare: true } });
  assert.deepEqual(sockets.prepare({ verifiers, idle_ms: 60_000 }), ["near2", "closed", "expiring", "unused"]);
  await turn();
  opened[1]?.close();
  assert.equal((await run({ near2: deciding, closed: far, expiring: far, other: far }, sockets)).length, 4);
  assert.deepEqual(opened.slice(4).map(({ name }) => name), ["closed", "other", "expiring"]);
  assert.ok(opened.every(({ readyState }) => readyState === 3));
});

const four = { near2: deciding, b: far, c: far, d: far };

/** Makes a first check, with verifiers that keep their connections. */
async function returning(t: TestContext, named: Record<string, Partial<Target>> = four): Promise<Sockets> {
  const sockets = new Sockets();
  t.after(() => sockets.closeAll());
  keeping = true;
  await run(named, sockets);
  return sockets;
}

test("connections that verifiers keep serve the next check, and a preparation", async (t) => {
  const sockets = await returning(t);
  assert.deepEqual(sockets.connected().sort(), ["b", "c", "d", "near2"]);
  sockets.prepare({ verifiers: targetsOf({ b: {}, e: {} }), idle_ms: 60_000 });
  assert.equal((await run(four, sockets)).length, 4);
  assert.deepEqual(opened.map(({ name, readyState }) => `${name} ${readyState}`).sort(), ["b 1", "c 1", "d 1", "e 3", "near2 1"]);
});

test("a kept connection that has died in silence is replaced", async (t) => {
  const sockets = await returning(t, { ...four, b: { probes: 2 } });
  const [dead] = opened.filter(({ name }) => name === "b");
  assert.ok(dead);
  dead.delay = Infinity;
  assert.equal((await run({ ...four, b: { probes: 2 } }, sockets)).length, 4);
  assert.equal(dead.readyState, 3);
});

test("a kept connection that is only slow still counts, since its verifier ignores a second", async (t) => {
  const named = { near2: deciding, b: far, c: far, ignoring: { probes: 2 } };
  const sockets = await returning(t, named);
  for (const slow of opened.filter(({ name }) => name === "ignoring")) slow.delay = 230;
  assert.equal((await run(named, sockets)).length, 4);
});

test("no connection is kept once verifiers see different addresses", async (t) => {
  const sockets = await returning(t);
  for (const moved of opened.slice(0, 1)) moved.address = 2;
  await run(four, sockets);
  assert.deepEqual(sockets.connected(), []);
});

test("a kept connection is not used once another address is expected", async (t) => {
  const sockets = await returning(t);
  const kept = [...opened];
  await run(four, sockets, undefined, ["10.0.0.0/24"]);
  assert.deepEqual(opened, kept);
  await run(four, sockets, undefined, ["10.0.0.2/32"]);
  assert.deepEqual([kept.map(({ readyState }) => readyState), opened.length], [[3, 3, 3, 3], 8]);
});

test("an expected address may be of either IP version", () => {
  const assignment = { challenge, subject_key: "", verifiers: [], expect_address: ["192.0.2.0/25", "2001:db8::100/120"] };
  const [inDb8, mapped] = ["32.1.13.184" + ".0".repeat(10), "0.".repeat(10) + "255.255"];
  const seen = ["192.0.2.127", `${inDb8}.1.9`, `${mapped}.192.0.2.1`, "192.0.2.128", `${inDb8}.2.9`, "32.1.13.184"];
  assert.deepEqual(seen.map((address) => expects(assignment, address)), [true, true, true, false, false, false]);
});

test("a silent verifier is not awaited longer for a large region", { timeout: 20_000 }, async () => {
  const large = { bound_us: 60_000_000 };
  await run({ near2: large, b: large, c: large, d: large, silent: large });
  assert.equal(opened.find(({ name }) => name === "silent")?.readyState, 3);
});

test("a measurement ends when its caller leaves", { timeout: 20_000 }, async () => {
  const left = new AbortController();
  setTimeout(() => left.abort(), 10);
  assert.deepEqual(await run({ silent: patient }, new Sockets(), left.signal), []);
  assert.ok(opened.every(({ readyState }) => readyState === 3));
});
