// The cases that the Go gate runs too.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { type Device, Gate, type GateError, type Want } from "@regioncheck/sdk";
import { exportJWK, generateKeyPair, SignJWT } from "jose";

import { inRepository } from "./lab.js";

interface Case {
  name: string;
  claims: object;
  want: object;
  ageSeconds: number;
  nearKm: number;
  device: Device | null;
  gives: string[];
  doubts?: string[];
}

const { usual, cases } = JSON.parse(readFileSync(inRepository("api/gate-cases.json"), "utf8")) as { usual: Case; cases: Case[] };
const { publicKey, privateKey } = await generateKeyPair("EdDSA");
const gate = new Gate({ keys: async () => ({ keys: [{ ...(await exportJWK(publicKey)), kid: "own" }] }) });

test("the gate gives the table's answers", async () => {
  assert.ok(cases.length > 0);
  for (const one of cases) {
    const { ageSeconds, nearKm, device } = { ...usual, ...one };
    const want = Object.fromEntries(Object.entries<unknown>({ ...usual.want, ...one.want }).filter(([, value]) => value !== null)) as unknown as Want;
    const iat = Math.floor(Date.now() / 1000) - ageSeconds;
    const claims = Object.entries<unknown>({ iat, exp: iat + 300, ...usual.claims, ...one.claims }).filter(([, value]) => value !== null);
    const token = await new SignJWT(Object.fromEntries(claims)).setProtectedHeader({ alg: "EdDSA", typ: "JWT", kid: "own" }).sign(privateKey);
    const answers = [
      gate.pass(token, want).then(() => "ok"),
      gate.near(token, want, nearKm).then(() => "ok"),
      gate.locate(token, want, nearKm, device ?? undefined).then(({ result, doubt = "" }) => `${result} ${doubt}`.trim()),
    ].map((answer) => answer.catch((error: unknown) => (error as GateError).code));
    assert.deepEqual(await Promise.all(answers), one.gives, JSON.stringify(one));
    if (one.doubts) assert.deepEqual((await gate.locate(token, want, nearKm, device ?? undefined)).doubts, one.doubts, one.name);
  }
});
