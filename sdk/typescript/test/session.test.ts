import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

import { type Ask, Gate, ProblemError, Session, type SessionConfig, type Verdict } from "@regioncheck/sdk";
import { exportJWK, generateKeyPair, SignJWT } from "jose";

const { publicKey, privateKey } = await generateKeyPair("EdDSA");
const [home, other] = ["192.0.2.1", "192.0.2.2"];
const problem = (status: number, code: string) => new ProblemError({ title: "", status, code, detail: "", retry_after_ms: 10_000 });

/** A bettor who has signed in, on a clock that only `wait` moves. */
async function signIn(t: TestContext, config: Partial<SessionConfig> = {}) {
  t.mock.timers.enable({ apis: ["Date", "setTimeout"], now: 1.8e12 });
  let signing = 0;
  const counted = <T>(work: Promise<T>) => (signing++, work.finally(() => signing--));
  const gate = new Gate({ keys: async () => ({ keys: [{ ...(await exportJWK(publicKey)), kid: "own" }] }) });
  const locate = gate.locate.bind(gate);
  gate.locate = (...args) => counted(locate(...args));

  const asks: (Ask & { at: number })[] = [];
  const verdicts: Verdict[] = [];
  const verdict = async (outcome: string, more = {}) => {
    const iat = Math.floor(Date.now() / 1000);
    const about = { iss: "regioncheck", tenant: "northline", sub: "ann", subject_key: "key", context: "", region: "US-CO" };
    const claims = { ...about, ...more, seq: asks.length, iat, exp: iat + 300, outcome, speed: 205, addresses: [home], policy: { anchor: true, survive_liar: true } };
    const token = await counted(new SignJWT(claims).setProtectedHeader({ alg: "EdDSA", typ: "JWT", kid: "own" }).sign(privateKey));
    const made = { token, region: "US-CO" } as Verdict;
    verdicts.push(made);
    return made;
  };
  const service: { answer: (ask: Ask) => Promise<Verdict> } = { answer: () => verdict("CONFIRMED") };
  const wants = ["US-NJ", "US-CO"].map((region) => ({ tenant: "northline", subject: "ann", subjectKey: "key", context: "", region }));
  const session = new Session({ gate, wants, nearKm: 500, previous: "none", ...config, check: (ask) => (asks.push({ ...ask, at: Date.now() }), service.answer(ask)) });
  const bet = async (address = home) => {
    const before = asks.length;
    return session.locate(address).then(({ result }) => result + (asks.length > before ? " after a check" : ""), String);
  };
  const wait = async (seconds: number) => {
    for (let i = 0; i < seconds; i++) {
      t.mock.timers.tick(1000);
      do await setImmediate();
      while (signing > 0);
    }
  };
  assert.equal(await bet(), "confirmed after a check");
  return { session, service, asks, verdicts, verdict, bet, wait };
}

test("with a session no wager waits for a check", async (t) => {
  const { session, asks, verdicts, bet, wait } = await signIn(t);
  for (let i = 0; i < 300; i++) {
    await wait(47);
    assert.equal(await bet(), "confirmed");
  }
  session.close();
  await wait(600);
  assert.match(await bet(), /closed/);
  assert.deepEqual(asks.map(({ previous }) => previous), [undefined, ...verdicts.slice(0, -1).map(({ token }) => token)]);
  assert.deepEqual([...new Set(asks.map(({ trigger, regions }) => String([trigger, regions])))], ["sign_in,US-NJ,US-CO", "timer,US-NJ,US-CO"]);
  assert.deepEqual([...new Set(asks.map(({ patience_ms }) => patience_ms))], [undefined, 2000], "only the timer's checks are patient");
  const gaps = asks.slice(1).map(({ at }, i) => at - (asks[i]?.at ?? NaN));
  assert.ok(Math.max(...gaps) - Math.min(...gaps) > 60_000, "the timers are spread");
  assert.ok(asks.every(({ at }) => at <= Date.now() - 600_000), "a closed session makes no check");
});

test("a session checks once when the address changes", async (t) => {
  const { asks, bet } = await signIn(t);
  assert.deepEqual(await Promise.all([bet(other), bet(other)]), ["neither after a check", "neither after a check"]);
  assert.deepEqual(asks.map(({ trigger, expect_address }) => [trigger, expect_address]), [["sign_in", home], ["address_change", other]]);
  assert.equal(await bet(), "confirmed after a check");
});

test("each kind of network is held to its limit", async (t) => {
  const { session, service, asks, verdict } = await signIn(t, { networkOf: (address) => (address === home ? "cable" : undefined), nearKmOn: { cable: 0 } });
  service.answer = () => verdict("INCONCLUSIVE", { rule: 3, counted: 5, max_km_outside: 400 });
  assert.deepEqual((await session.recheck(home, "movement")).doubts, ["too_far", "no_device"]);
  assert.deepEqual((await session.locate(other)).doubts, ["other_address", "no_device"]);
  assert.deepEqual(asks.slice(1).map(({ network, near_km }) => [network, near_km]), [["cable", 0], [undefined, 500]]);
  t.mock.timers.reset();
  await assert.rejects(signIn(t, { networkOf: () => "cable", nearKmOn: { cable: 501 } }), { code: "bad_want" });
});

type Bettor = Awaited<ReturnType<typeof signIn>>;

for (const [answer, spoil] of Object.entries<(bettor: Bettor) => Promise<Verdict>>({
  "neither after a check": ({ verdict }) => verdict("REJECTED"),
  outside_regions: () => Promise.reject(problem(409, "outside_regions")),
  "the app is silent": () => Promise.reject(new Error("the app is silent")),
  "or a later one": ({ verdicts }) => Promise.resolve(verdicts[0] ?? assert.fail()),
})) {
  test(`a session drops a pass once a later check fails: ${answer}`, async (t) => {
    const bettor = await signIn(t);
    bettor.service.answer = () => spoil(bettor);
    await bettor.wait(280);
    assert.match(await bettor.bet(), new RegExp(answer));
  });
}

test("a pass outlasts retry-later, but not its own life or news of the device", async (t) => {
  const { session, service, asks, verdict, bet, wait } = await signIn(t);
  const full = () => Promise.reject(problem(429, "overloaded"));
  service.answer = full;
  await wait(299);
  assert.equal(await bet(), "confirmed");
  await wait(1);
  assert.match(await bet(), /overloaded/);
  await wait(600);
  assert.ok(asks.length >= 4 && asks.length <= 16, "it waits as it is told, and gives up with the pass");

  service.answer = ({ previous }) => (previous ? Promise.reject(problem(400, "bad_previous")) : verdict("CONFIRMED"));
  assert.equal(await bet(), "confirmed after a check");
  service.answer = full;
  await assert.rejects(session.recheck(home, "movement"));
  assert.match(await bet(), /overloaded/);
});

test("a session needs a store that swaps, or an explicit none", () => {
  const wants = [{ tenant: "northline", subject: "ann", subjectKey: "key", context: "", region: "US-CO" }];
  const config = { gate: new Gate({ keys: () => assert.fail() }), wants, nearKm: 500, check: () => assert.fail() };
  for (const previous of [undefined, null, "", "None", { load: () => "", save: () => undefined }]) {
    assert.throws(() => new Session({ ...config, previous: previous as never }), { code: "bad_want" });
  }
});
