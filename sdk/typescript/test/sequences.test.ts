// The sequences of events that the sessions and gates of the other languages play too.

import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

import { type Ask, Gate, GateError, type Location, ProblemError, Session, type Verdict, type Want } from "@regioncheck/sdk";

import { inRepository } from "./lab.js";

type Sequences = { name: string; steps: string[] }[];

const read = (name: string): unknown => JSON.parse(readFileSync(inRepository("api/" + name), "utf8"));
const { usual, keyCases } = read("gate-cases.json") as { usual: { claims: object; want: Want & { subjectKey: string } }; keyCases: Sequences };
const { cases } = read("session-cases.json") as { cases: Sequences };
assert.ok(cases.length > 0 && keyCases.length > 0);

const { publicKey, privateKey } = generateKeyPairSync("ed25519");
const publish = (kid: string) => Promise.resolve({ keys: [{ ...publicKey.export({ format: "jwk" }), kid }] });

function tokenOf(kid: string, changes = {}): string {
  const iat = Math.floor(Date.now() / 1000);
  const parts = [{ alg: "EdDSA", typ: "JWT", kid }, { ...usual.claims, iat, exp: iat + 300, ...changes }];
  const text = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  return `${text}.${sign(null, Buffer.from(text), privateKey).toString("base64url")}`;
}

function codeOf(error: unknown): string {
  if (error instanceof GateError || error instanceof ProblemError) return error.code;
  if (String(error).includes("still loads")) return "store_behind";
  return /timeout|closed|store_down|typeerror/.exec(String(error).toLowerCase())?.[0] ?? String(error);
}

/** A call's step may end with its `timeoutMs`. */
async function playSession(t: TestContext, steps: string[]): Promise<void> {
  t.mock.timers.enable({ apis: ["Date", "setTimeout"], now: 1.8e12 });
  // Signatures are checked on other threads, which the mock clock does not wait for.
  let verifying = 0;
  const gate = new Gate({ keys: () => publish("own") });
  const locate = gate.locate.bind(gate);
  gate.locate = (...args) => (verifying++, locate(...args).finally(() => verifying--));
  const settle = async () => {
    do await setImmediate();
    while (verifying > 0);
  };
  const wait = async (seconds: number, enough = () => false) => {
    for (let i = 0; i < seconds && !enough(); i++) {
      t.mock.timers.tick(1000);
      await settle();
    }
  };

  const store = { state: "up", token: undefined as string | undefined };
  const reach = () => (store.state !== "down" ? Promise.resolve(store) : Promise.reject(new Error("store_down")));
  const swap = async (old: string, next: string) => {
    if ((await reach()).state === "raced") Object.assign(store, { state: "up", token: newVerdict("REJECTED") });
    const swaps = store.state === "up" && (store.token ?? "") === old;
    if (swaps) store.token = next;
    return store.state === "careless" ? ({ rowCount: 0 } as never) : swaps;
  };
  const previous = { load: async () => (await reach()).token, swap };
  const asks: Ask[] = [];
  const verdicts: string[] = [];
  const newVerdict = (outcome: string) => {
    verdicts.push(tokenOf("own", { outcome, seq: verdicts.length + 1 }));
    return verdicts.at(-1);
  };
  let answer: (word: string) => void = (word) => assert.fail(word);
  const check = async (ask: Ask) => {
    asks.push(ask);
    const word = await new Promise<string>((resolve) => (answer = resolve));
    if (word === "replay") return { token: verdicts[0] } as Verdict;
    if (word !== word.toUpperCase()) throw new ProblemError({ title: "", status: word === "overloaded" ? 429 : 400, code: word, detail: "" });
    return { token: newVerdict(word) } as Verdict;
  };
  const open = () => new Session({ gate, wants: [usual.want], nearKm: 2500, check, previous });
  let session = open();
  const ended = new Map<string, string>();
  const follow = (name: string, call: Promise<Location>) => void call.then(({ result }) => result, codeOf).then((word) => ended.set(name, word));

  for (const step of steps) {
    const [verb = "", first = "", second = "", timeoutMs] = step.split(" ");
    const address = second === "home" ? "192.0.2.1" : "192.0.2.2";
    const verbs: Record<string, () => unknown> = {
      locate: () => follow(first, session.locate(address, timeoutMs ? { timeoutMs: Number(timeoutMs) } : undefined)),
      recheck: () => follow(first, session.recheck(address, "movement")),
      asks: () => {
        const made = asks.splice(0).map((ask) => `asks ${ask.trigger ?? "-"} ${ask.previous === undefined ? "-" : verdicts.indexOf(ask.previous) + 1}`);
        assert.deepEqual(made, [step]);
      },
      answer: () => answer(first),
      ends: () => assert.equal(ended.get(first), second, step),
      wait: () => wait(Number(first)),
      timer: () => wait(300, () => asks.length > 0),
      close: () => session.close(),
      open: () => (session = open()),
      saved: () => (store.token = first === "verdict" ? newVerdict("REJECTED") : ""),
      store: () => (store.state = first),
    };
    await (verbs[verb] ?? assert.fail(step))();
    await settle();
  }
  assert.deepEqual(asks, []);
}

for (const { name, steps } of cases) test(`session: ${name}`, (t) => playSession(t, steps));

test("session: a caller that leaves fails no other", (t) => playSession(t, [
  "locate a home 2000", "asks sign_in -", "locate b home 1000", "locate c home", "wait 1", "ends b timeout", "wait 1", "ends a timeout",
  "asks sign_in -", "answer CONFIRMED", "ends c confirmed",
]));

test("session: a database's result is not taken for a swap", (t) => playSession(t, [
  "store careless", "locate a home", "asks sign_in -", "answer CONFIRMED", "ends a typeerror",
]));

for (const { name, steps } of keyCases) {
  test(`gate: ${name}`, async (t) => {
    t.mock.timers.enable({ apis: ["Date"], now: 1.8e12 });
    let [state, fetches] = ["up", 0];
    const keys = async () => {
      fetches++;
      if (state === "silent") await new Promise(() => undefined);
      if (state === "down") throw new Error("down");
      return state === "garbled" ? ("<html>" as never) : publish(state === "revoked" ? "next" : "own");
    };
    const gate = new Gate({ keys });
    for (const step of steps) {
      const [verb = "", word = ""] = step.split(" ");
      if (verb === "service") state = word;
      else if (verb === "wait") t.mock.timers.tick(Number(word) * 1000);
      else if (verb === "fetches") assert.equal(fetches, Number(word));
      else assert.equal(await gate.pass(tokenOf(verb), usual.want).then(() => "ok", (e: unknown) => (e instanceof GateError ? e.code : "no_keys")), word, step);
    }
  });
}
