import assert from "node:assert/strict";
import { connect, createServer, type Socket } from "node:net";
import { after, test } from "node:test";

import type { Challenge, Verdict } from "@regioncheck/sdk";

import { firefox, launch, listen, Tab } from "./chromium.js";
import { cheyenne, denver, Lab, region } from "./lab.js";

const lab = await Lab.start();
after(() => lab.stop());
const browser = await launch();
after(() => browser.close());
const { client } = await lab.at(denver);
const tab = await Tab.open(await browser.newContext());

function missing({ evidence }: Verdict): string[] | undefined {
  return evidence?.measurements.filter(({ reason }) => reason === "missing").map(({ verifier }) => verifier);
}

/** Has the browser's connections to the verifiers that match go to `serve`, which is given the true address. */
function intercept(verifiers: RegExp, serve: (browser: Socket, verifier: URL) => void) {
  return async (challenge: Challenge) => {
    for (const target of challenge.verifiers.filter(({ id }) => verifiers.test(id))) {
      const actual = new URL(target.websocket ?? "");
      const server = createServer((socket) => serve(socket.unref().on("error", () => undefined), actual));
      target.websocket = `wss://${await listen(server)}`;
    }
  };
}

const staysSilent = () => undefined;

/** Carries the handshakes, and then nothing more from the verifier: the browser's hello is its third flight. */
function freezesAfterHandshakes(browser: Socket, verifier: URL): void {
  const onward = connect(Number(verifier.port), verifier.hostname).unref().on("error", () => undefined);
  let flights = 0;
  let speaker: Socket | undefined;
  browser.pipe(onward);
  browser.on("data", () => {
    if (speaker !== browser) flights++;
    speaker = browser;
  });
  onward.on("data", (data) => {
    speaker = onward;
    if (flights < 3) browser.write(data);
  });
}

test("a browser in Denver is CONFIRMED", async () => {
  const verdict = await tab.check(client);
  assert.equal(verdict.outcome, "CONFIRMED", verdict.reason);
  assert.deepEqual(missing(verdict), []);
});

test("a prepared check opens no more connections, and is CONFIRMED", async () => {
  const own = await Tab.open(await browser.newContext({ userAgent: firefox }));
  const opened: string[] = [];
  own.page.on("websocket", (socket) => opened.push(socket.url()));
  const preparation = await client.prepare({ region, hint: denver });
  const prepared = await own.prover.evaluate((prover, given) => prover.prepare(given), preparation);
  const verdict = await own.check(client, { prepared });
  assert.equal(verdict.outcome, "CONFIRMED", verdict.reason);
  for (const { id, websocket } of preparation.verifiers.filter(({ spare }) => !spare)) {
    assert.ok(prepared.includes(id));
    assert.deepEqual(opened.filter((url) => url.startsWith(websocket)), [new URL(websocket).href]);
  }
});

test("a returning browser uses its connections again, and is CONFIRMED", async () => {
  const own = await Tab.open(await browser.newContext({ userAgent: firefox }));
  await own.check(client);
  const prepared = await own.prover.evaluate((prover) => prover.connected());
  assert.ok(prepared.length >= 4);
  let opened = 0;
  own.page.on("websocket", () => opened++);
  const verdict = await own.check(client, { prepared });
  assert.equal(verdict.outcome, "CONFIRMED", verdict.reason);
  assert.ok(opened <= 5 - prepared.length, `${opened} new connections beside ${prepared.length}`);
});

test("a call keeps its caller's deadline, and the prover then serves the next", async () => {
  const challenge = await client.challenge({ region, subject: "hasty", subject_key: await tab.prover.evaluate((prover) => prover.subjectKey()) });
  await intercept(/./, staysSilent)(challenge);
  for (const target of challenge.verifiers) target.expect_us = 600_000_000;
  const ending = await tab.prover.evaluate((prover, given) => prover.measure(given, { timeoutMs: 50 }).catch((error: unknown) => (error as Error).name), challenge);
  assert.equal(ending, "TimeoutError");
  assert.equal((await tab.check(client)).outcome, "CONFIRMED");
});

test("a browser in Cheyenne that claims to be in Denver is measured, and not confirmed", async () => {
  const verdict = await tab.check((await lab.at(cheyenne)).client);
  assert.notEqual(verdict.outcome, "CONFIRMED");
  assert.deepEqual(missing(verdict), []);
  assert.ok((verdict.max_km_outside ?? 0) >= 15, "max_km_outside is less than Cheyenne's distance from the border");
});

test("a page that never yields its thread is still CONFIRMED", async () => {
  const challenge = await client.challenge({ region, subject: "ann", subject_key: await tab.subjectKey(), hint: denver });
  const reports = await tab.prover.evaluate(async (prover, assignment) => {
    const hog = setInterval(() => {
      for (const until = performance.now() + 200; performance.now() < until; );
    });
    return prover.measure(assignment).finally(() => clearInterval(hog));
  }, challenge);
  assert.equal((await client.submit({ token: challenge.token, reports })).outcome, "CONFIRMED");
});

test("a browser that says it is Firefox is measured on the page's own thread, until the prover is closed", async () => {
  const onPage = await Tab.open(await browser.newContext({ userAgent: firefox }));
  assert.equal((await onPage.check(client)).outcome, "CONFIRMED");
  assert.deepEqual(onPage.page.workers(), []);
  await onPage.prover.evaluate((prover) => prover.close());
  await assert.rejects(onPage.subjectKey(), /closed/);
});

for (const [name, serve] of Object.entries({
  "hangs up": (socket: Socket) => socket.destroy(),
  "never replies": staysSilent,
  "freezes after the handshakes": freezesAfterHandshakes,
})) {
  test(`a verifier that ${name} is left out, and the other four confirm`, async () => {
    const verdict = await tab.check(client, {}, intercept(/^slc/, serve));
    assert.equal(verdict.outcome, "CONFIRMED", verdict.reason);
    assert.deepEqual(missing(verdict), ["slc-1"]);
  });
}

test("with every verifier silent, there is still a verdict", async () => {
  const verdict = await tab.check(client, {}, async (challenge) => {
    await intercept(/./, staysSilent)(challenge);
    // On the slowed map, its patience would outlast the challenge.
    for (const target of challenge.verifiers) target.bound_us /= lab.slow;
  });
  assert.equal(verdict.reason, "too_few_verifiers");
  assert.equal(missing(verdict)?.length, 5);
});

test("tabs that start together share one key, which later tabs keep and other profiles lack", async () => {
  const profile = await browser.newContext();
  const tabs = await Promise.all([1, 2, 3].map(() => Tab.open(profile)));
  const keys = await Promise.all(tabs.map((one) => one.subjectKey()));
  await Promise.all(tabs.map(({ page }) => page.close()));
  keys.push(await (await Tab.open(profile)).subjectKey());
  assert.equal(new Set(keys).size, 1);
  assert.notEqual(keys[0], await tab.subjectKey());
});

test("the stored key is the subject's, and cannot be exported or wrapped", async () => {
  const subjectKey = await tab.subjectKey();
  const found = await tab.page.evaluate(async () => {
    const result = <T>(request: IDBRequest<T>) => new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));
    const store = (await result(indexedDB.open("regioncheck"))).transaction("keys").objectStore("keys");
    const [pair, ...others] = (await result(store.getAll())) as [CryptoKeyPair];
    const wrapper = await crypto.subtle.generateKey({ name: "AES-KW", length: 256 }, true, ["wrapKey"]);
    const attempts = await Promise.allSettled([
      crypto.subtle.exportKey("pkcs8", pair.privateKey),
      crypto.subtle.exportKey("jwk", pair.privateKey),
      crypto.subtle.wrapKey("pkcs8", pair.privateKey, wrapper, "AES-KW"),
    ]);
    return {
      others,
      publicKey: `ed25519:${(await crypto.subtle.exportKey("jwk", pair.publicKey)).x ?? ""}`,
      attempts: attempts.map((attempt) => (attempt.status === "rejected" ? (attempt.reason as Error).name : "exported")),
    };
  });
  assert.deepEqual(found, { others: [], publicKey: subjectKey, attempts: Array(3).fill("InvalidAccessError") });
});

test("a challenge that cannot be answered is refused with the cause", async () => {
  for (const [cause, alter] of [
    [/different key/, (challenge: Challenge) => (challenge.subject_key = "ed25519:other")],
    [/hexadecimal/, (challenge: Challenge) => (challenge.challenge = "junk")],
    [/WebSocket address/, (challenge: Challenge) => challenge.verifiers.map((target) => delete target.websocket)],
  ] as const) {
    await assert.rejects(tab.check(client, {}, alter), cause);
  }
});

// RFC 8032 takes the nonce from the message. One that is drawn earlier would sign two messages on a machine that is cloned meanwhile.
test("every answer is signed by WebCrypto, even on a page that asks to sign in script", async () => {
  const profile = await browser.newContext({ userAgent: firefox });
  await profile.addInitScript(`{
    const [{ sign }, { send }, signed] = [SubtleCrypto.prototype, WebSocket.prototype, new Set()];
    self.answers = [];
    SubtleCrypto.prototype.sign = async function (...args) {
      const signature = await sign.apply(this, args);
      signed.add(new Uint8Array(signature).join());
      return signature;
    };
    WebSocket.prototype.send = function (packet) {
      if (packet[1] === 3) answers.push(signed.has(packet.slice(-64).join()) ? "WebCrypto" : "script");
      send.call(this, packet);
    };
  }`);
  const own = await Tab.open(profile, { options: { signing: "script" } });
  const verdict = await own.check(client);
  assert.equal(verdict.outcome, "CONFIRMED", verdict.reason);
  assert.deepEqual(await own.page.evaluate("[...new Set(answers)]"), ["WebCrypto"]);
});
