import assert from "node:assert/strict";
import { after, test } from "node:test";

import { type Claims, type Device, Gate, NotConfirmedError, type Want } from "@regioncheck/sdk";
import { base64url, CompactSign, decodeJwt, decodeProtectedHeader, exportJWK, generateKeyPair } from "jose";

import { launch, Tab } from "./chromium.js";
import { cheyenne, denver, Lab, region, tenant } from "./lab.js";

const lab = await Lab.start();
after(() => lab.stop());
const browser = await launch();
after(() => browser.close());
const { client } = await lab.at(denver);
const tab = await Tab.open(await browser.newContext());

const context = "wager 1 ⚽";
const { token } = await tab.check(client, { context });
const claims = decodeJwt<Claims>(token);
const want = { tenant, region, subject: "ann", context, subjectKey: claims.subject_key } satisfies Want;
const keys = await client.keys();
const newGate = () => new Gate({ keys: () => Promise.resolve(keys), lab: true });

// A second signer, for the tokens that a lab's cluster does not make.
const own = await generateKeyPair("EdDSA");
const ownKeys = { keys: [{ ...(await exportJWK(own.publicKey)), kid: "own" }] };
const ownGate = new Gate({ keys: () => Promise.resolve(ownKeys) });

function signOwn(changes: Partial<Claims>, header = {}): Promise<string> {
  const payload = new TextEncoder().encode(JSON.stringify({ ...claims, speed: 205, ...changes }));
  return new CompactSign(payload).setProtectedHeader({ alg: "EdDSA", typ: "JWT", kid: "own", ...header }).sign(own.privateKey);
}

test("another outcome is stopped, with what was proven", async () => {
  const verdict = await tab.check((await lab.at(cheyenne)).client, { context: want.context });
  await assert.rejects(newGate().pass(verdict.token, want), (error) => {
    assert.ok(error instanceof NotConfirmedError);
    assert.deepEqual([error.claims.outcome, error.claims.within], [verdict.outcome, verdict.within]);
    return true;
  });
  await assert.rejects(ownGate.pass(await signOwn({ outcome: "REJECTED" }), want), { code: "not_confirmed" });
});

test("a fresh CONFIRMED passes", async () => {
  assert.deepEqual(await newGate().pass(token, want), claims);
  assert.equal(claims.outcome, "CONFIRMED");
});

test("a policy that was asked for is met", async () => {
  const policy = { min_verifiers: 5, anchor: true };
  const strict = await tab.check(client, { context: want.context, policy });
  assert.deepEqual((await newGate().pass(strict.token, { ...want, policy })).policy, { ...policy, survive_liar: true });
});

test("a waiver passes only a gate that is told of it", async () => {
  for (const [waiver, other] of [
    ["anchor", "survive_liar"],
    ["survive_liar", "anchor"],
  ] as const) {
    const weak = await tab.check(client, { context: want.context, policy: { waive: [waiver] } });
    await assert.rejects(newGate().pass(weak.token, want), { code: "mismatch" });
    await assert.rejects(newGate().near(weak.token, want, 100), { code: "mismatch" });
    await assert.rejects(newGate().pass(weak.token, { ...want, policy: { waive: [other] } }), { code: "mismatch" });
    assert.deepEqual((await newGate().pass(weak.token, { ...want, policy: { waive: [waiver] } })).waived, [waiver]);
  }
  const released = await signOwn({ rule: undefined, policy: undefined });
  await assert.rejects(ownGate.pass(released, want), { code: "mismatch" });
});

test("no mistake passes as a weaker check", async () => {
  for (const mistake of [
    { context: undefined },
    { maxAge: 1000 },
    { subject_key: "ed25519:other" },
    { subjectKey: undefined },
    { subjectKey: undefined, anySubjectKey: true },
    { anySubjectKey: "yes" },
    { regionHash: null },
    { data: undefined },
    { address: undefined },
    { maxAgeMs: undefined },
    { maxAgeMs: NaN },
    { maxAgeMs: Infinity },
    { maxAgeMs: 0 },
    { policy: undefined },
    { policy: new Map([["two_anchors", true]]) },
    { policy: { min_verifiers: undefined } },
    { policy: "strict" },
    { policy: { twoAnchors: true } },
    { policy: { two_anchors: "yes" } },
    { policy: { min_verifiers: "many" } },
    { policy: { waive: "anchor" } },
  ]) {
    await assert.rejects(newGate().pass(token, { ...want, ...mistake } as Want), { code: "bad_want" }, JSON.stringify(mistake));
  }
  const inherited = Object.assign(Object.create({ maxAgeMs: undefined }) as object, want);
  await assert.rejects(newGate().pass(token, inherited), { code: "bad_want" });
  for (const device of [null, {}, { position: denver, accuracy: 20, kmInside: 9 }, { position: denver, accuracyKm: 1, kmInside: NaN }]) {
    await assert.rejects(newGate().locate(token, want, 100, device as Device), { code: "bad_want" }, JSON.stringify(device));
  }
  for (const km of [NaN, Infinity, undefined, "50"]) {
    await assert.rejects(newGate().near(token, want, km as number), { code: "bad_want" }, String(km));
  }
});

test("a verdict is bound to its key, its border and every address that was seen", async () => {
  await newGate().pass(token, { ...want, regionHash: claims.region_hash, address: claims.addresses });
});

test("a bettor whose probes are blocked, or come from another address, gets an answer", async () => {
  const ask = { context: want.context, expect_address: "2001:db8::1" };
  const locate = async (verdict: { token: string }) => {
    const { result, doubt } = await newGate().locate(verdict.token, { ...want, address: ask.expect_address }, 2500);
    return [result, doubt];
  };
  assert.deepEqual(await locate(await tab.check(client, ask)), ["neither", "other_address"]);
  const blocked = await client.challenge({ ...ask, region, subject: "ann", subject_key: claims.subject_key });
  assert.deepEqual(await locate(await client.submit({ token: blocked.token, reports: [] })), ["neither", "unmeasured"]);

  const both = [ask.expect_address, ...(claims.addresses ?? [])];
  const second = await tab.check(client, { ...ask, expect_address: both });
  assert.equal((await newGate().locate(second.token, { ...want, address: both }, 2500)).result, "confirmed");
});

test("a verdict is fresh from a minute before its issue until it expires", async (t) => {
  const [issued, expires] = [claims.iat * 1000, claims.exp * 1000];
  const clock = t.mock.method(Date, "now");
  const passAt = (now: number, maxAgeMs?: number) => {
    clock.mock.mockImplementation(() => now);
    return newGate().pass(token, { ...want, ...(maxAgeMs && { maxAgeMs }) });
  };
  await passAt(issued - 60_000);
  await passAt(expires - 1);
  await passAt(issued + 5000, 5000);
  await assert.rejects(passAt(issued - 60_001), { code: "stale" });
  await assert.rejects(passAt(expires), { code: "stale" });
  await assert.rejects(passAt(issued + 5001, 5000), { code: "stale" });
});

test("a slowed map's verdict passes only a lab's gate", async () => {
  await assert.rejects(new Gate({ keys: () => client.keys() }).pass(token, want), { code: "lab" });
  assert.equal((await ownGate.pass(await signOwn({}), want)).speed, 205);
});

test("forgeries are stopped", async () => {
  const [header = "", payload = "", signature = ""] = token.split(".");
  const { kid } = decodeProtectedHeader(token);
  const encode = (value: unknown) => base64url.encode(JSON.stringify(value));
  const respelt = token.slice(0, -1) + String.fromCharCode(token.charCodeAt(token.length - 1) + 1);
  for (const forged of [
    "",
    "junk",
    undefined as unknown as string,
    `${header}.${encode({ ...claims, seq: 99 })}.${signature}`,
    `${encode({ alg: "none", typ: "JWT", kid })}.${payload}.`,
    `${encode({ alg: "HS256", typ: "JWT", kid })}.${payload}.${signature}`,
    await signOwn({}),
    await signOwn({}, { kid }),
    respelt,
    `${token}==`,
    `${token}\n`,
  ]) {
    await assert.rejects(newGate().pass(forged, want), { code: "forged" }, forged);
  }
  for (const other of [{ typ: "regioncheck-head+jwt" }, { kid: undefined }]) {
    await assert.rejects(ownGate.pass(await signOwn({}, other), want), { code: "forged" });
  }
});

test("a new key is fetched at most once a second, and a revoked one is dropped within five minutes", async (t) => {
  let now = Date.now();
  t.mock.method(Date, "now", () => now);
  let published = keys;
  const fetchKeys = t.mock.fn(() => Promise.resolve(published));
  const gate = new Gate({ keys: fetchKeys });
  const lasting = await signOwn({ exp: claims.iat + 3600 });

  for (let i = 0; i < 5; i++) await assert.rejects(gate.pass(lasting, want), { code: "forged" });
  assert.equal(fetchKeys.mock.callCount(), 1);
  [published, now] = [ownKeys, now + 1000];
  await gate.pass(lasting, want);
  [published, now] = [keys, now + 5 * 60_000];
  await assert.rejects(gate.pass(lasting, want), { code: "forged" });
});

test("a clock that is set back does not keep a revoked key in use", async (t) => {
  let now = Date.now();
  let published: typeof keys = ownKeys;
  t.mock.method(Date, "now", () => now);
  const gate = new Gate({ keys: () => Promise.resolve(published) });
  const lasting = await signOwn({ exp: claims.iat + 3600 });
  await gate.pass(lasting, want);
  [published, now] = [keys, now - 1000];
  await assert.rejects(gate.pass(lasting, want), { code: "forged" });
});

test("keys outlast a short outage, and then a call waits no longer than it is told", async (t) => {
  let now = Date.now();
  t.mock.method(Date, "now", () => now);
  const outage = now + 299_000;
  const gate = new Gate({ keys: () => (now < outage ? Promise.resolve(ownKeys) : new Promise(() => undefined)) });
  const lasting = await signOwn({ exp: claims.iat + 3600 });
  for (; now < outage + 180_000; now += 10_000) await gate.pass(lasting, want);
  now += 120_000;
  await assert.rejects(gate.pass(lasting, want, { timeoutMs: 50 }), { name: "TimeoutError", message: /50 ms/ });
});

test("without the keys nothing passes, and nothing is called forged", async () => {
  const outage = new Error("no coordinator answered");
  await assert.rejects(new Gate({ keys: () => Promise.reject(outage), lab: true }).pass(token, want), outage);
});

test("a fetch of the keys that fails is repeated at most once a second", async (t) => {
  let now = Date.now();
  t.mock.method(Date, "now", () => now);
  const outage = new Error("no coordinator answered");
  const fetchKeys = t.mock.fn(() => Promise.reject(outage));
  const gate = new Gate({ keys: fetchKeys, lab: true });
  for (let i = 0; i < 30; i++, now += 100) await assert.rejects(gate.pass(token, want), outage);
  assert.equal(fetchKeys.mock.callCount(), 3);
});
