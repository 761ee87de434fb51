import assert from "node:assert/strict";
import { after, test } from "node:test";

import { type Claims, Gate, NotConfirmedError, NotNearError, type Want } from "@regioncheck/sdk";
import { base64url, CompactSign, decodeJwt, decodeProtectedHeader, exportJWK, generateKeyPair } from "jose";

import { launch, Tab } from "./chromium.js";
import { cheyenne, denver, Lab, region, tenant } from "./lab.js";

const lab = await Lab.start();
after(() => lab.stop());
const browser = await launch();
after(() => browser.close());
const { client } = await lab.at(denver);
const tab = await Tab.open(await browser.newContext());

const want: Want = { tenant, region, subject: "ann", context: "wager 1 ⚽" };
const { token } = await tab.check(client, { context: want.context });
const claims = decodeJwt<Claims>(token);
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

test("a verdict for anything else is stopped", async () => {
  for (const other of [
    { tenant: "cobalt" },
    { subject: "bob" },
    { region: "US-WY" },
    { context: "wager 2" },
    { context: "" },
    { policy: { min_verifiers: 5 } },
    { policy: { two_anchors: true } },
    { subjectKey: "ed25519:other" },
    { subjectKey: "" },
    { regionHash: "0".repeat(64) },
    { data: "data1:wanted" },
    { data: "" },
    { address: "192.0.2.1" },
    { address: ["192.0.2.0/24", "2001:db8::/32"] },
  ]) {
    await assert.rejects(newGate().pass(token, { ...want, ...other }), { code: "mismatch" }, JSON.stringify(other));
    await assert.rejects(newGate().near(token, { ...want, ...other }, 100), { code: "mismatch" }, JSON.stringify(other));
  }
  await assert.rejects(ownGate.pass(await signOwn({ iss: "other" }), want), { code: "mismatch" });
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
    { regionHash: null },
    { data: undefined },
    { address: undefined },
    { address: "" },
    { address: [] },
    { address: "192.0.2.1:80" },
    { address: "0.0.0.0/0" },
    { address: "::ffff:0.0.0.0/96" },
    { address: "192.0.2.1/33" },
    { policy: "strict" },
    { policy: { twoAnchors: true } },
    { policy: { two_anchors: "yes" } },
    { policy: { min_verifiers: "many" } },
    { policy: { waive: "anchor" } },
    { policy: { waive: ["anchors"] } },
    { policy: { anchor: true, waive: ["anchor"] } },
  ]) {
    await assert.rejects(newGate().pass(token, { ...want, ...mistake } as Want), { code: "bad_want" }, JSON.stringify(mistake));
  }
  for (const km of [-1, NaN, Infinity, 20_016, undefined, "50"]) {
    await assert.rejects(newGate().near(token, want, km as number), { code: "bad_want" }, String(km));
  }
});

test("a verdict is bound to its key, its border and every address that was seen", async () => {
  await newGate().pass(token, { ...want, subjectKey: claims.subject_key, regionHash: claims.region_hash, address: claims.addresses });
  const behindNat = await signOwn({ addresses: ["192.0.2.1", "192.0.2.9"] });
  await ownGate.pass(behindNat, { ...want, address: "192.0.2.0/28" });
  await ownGate.pass(behindNat, { ...want, address: ["::ffff:192.0.2.1", "192.0.2.9"] });
  await assert.rejects(ownGate.pass(behindNat, { ...want, address: "192.0.2.1" }), { code: "mismatch" });
  await assert.rejects(ownGate.pass(await signOwn({ addresses: undefined }), { ...want, address: "192.0.2.1" }), { code: "mismatch" });
});

test("a wanted commitment must be the one that was proven", async () => {
  const proven = await signOwn({ proof: "data", data: "data1:wanted" });
  await ownGate.pass(proven, want);
  await ownGate.pass(proven, { ...want, data: "data1:wanted" });
  await assert.rejects(ownGate.pass(proven, { ...want, data: "data1:other" }), { code: "mismatch" });
});

test("nearness passes up to the signed bound, and never without one that is protected", async () => {
  const slow = { outcome: "INCONCLUSIVE", reason: "too_slow", max_km_outside: 900 } as const;
  assert.equal((await ownGate.near(await signOwn(slow), want, 900)).outcome, "INCONCLUSIVE");
  await assert.rejects(ownGate.near(await signOwn(slow), want, 899), NotNearError);
  await assert.rejects(ownGate.near(await signOwn({ ...slow, rule: undefined }), want, 900), { code: "not_near" });
  const elsewhere = await tab.check(client, { context: want.context, expect_address: "192.0.2.1" });
  assert.equal(elsewhere.reason, "address_mismatch");
  await assert.rejects(newGate().near(elsewhere.token, want, 20_000), { code: "not_near" });
});

test("a verdict is fresh from a minute before its issue until it expires", async (t) => {
  const [issued, expires] = [claims.iat * 1000, claims.exp * 1000];
  const passAt = (now: number, maxAgeMs?: number) => {
    t.mock.method(Date, "now", () => now);
    return newGate().pass(token, { ...want, maxAgeMs });
  };
  await passAt(issued - 60_000);
  await passAt(expires - 1);
  await passAt(issued + 5000, 5000);
  await assert.rejects(passAt(issued - 60_001), { code: "stale" });
  await assert.rejects(passAt(expires), { code: "stale" });
  await assert.rejects(passAt(issued + 5001, 5000), { code: "stale" });
  await assert.rejects(passAt(issued, NaN), { code: "stale" });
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

test("without the keys nothing passes, and nothing is called forged", async () => {
  const outage = new Error("no coordinator answered");
  await assert.rejects(new Gate({ keys: () => Promise.reject(outage), lab: true }).pass(token, want), outage);
});
