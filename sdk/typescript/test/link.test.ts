// Patience, and the gap that a proxy leaves, with a real browser. $CHECKS sets how many checks are made of each kind.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import type { Ask, Verdict } from "@regioncheck/sdk";
import type { BrowserContextOptions } from "playwright-core";

import { launch, Tab } from "./chromium.js";
import { denver, Lab } from "./lab.js";
import { startSocks } from "./socks.js";

const lab = await Lab.start(1);
after(() => lab.stop());
const browser = await launch();
after(() => browser.close());

const checks = Number(process.env.CHECKS ?? 6);
const device = { position: denver, accuracy_km: 0.05 };

/** The lab's relay is a proxy too, so these go straight to the verifiers. Every other check has new connections. */
async function gapsThrough(options: BrowserContextOptions): Promise<Verdict[]> {
  const [profile, { client }] = [await browser.newContext(options), lab.direct()];
  const verdicts: Verdict[] = [];
  while (verdicts.length < checks) {
    const tab = await Tab.open(profile);
    const ask = { subject: `ann-${verdicts.length}`, device, near_km: 20_000, max_tcp_gap_ms: 8 };
    verdicts.push(await tab.check(client, ask), await tab.check(client, ask));
    await tab.page.close();
  }
  return verdicts;
}

for (const behind of [false, true]) {
  test(`a browser ${behind ? "behind a SOCKS proxy gets" : "with no proxy does not get"} the doubt tcp_gap`, async (t) => {
    const verdicts = await gapsThrough(behind ? { proxy: { server: await startSocks(10), bypass: "<-loopback>" } } : {});
    const gaps = verdicts.flatMap(({ tcp_gap_ms }) => tcp_gap_ms ?? []).sort((a, b) => a - b);
    const doubted = verdicts.filter(({ doubts }) => doubts?.includes("tcp_gap")).length;
    t.diagnostic(`${doubted} of ${checks} were doubted. ${gaps.length} gaps were from ${gaps.at(0)} to ${gaps.at(-1)} ms.`);
    assert.ok(gaps.length > checks / 2, "most are measured");
    // A busy machine can only widen a gap.
    assert.equal((gaps[0] ?? NaN) > 8, behind);
    if (behind) assert.ok(doubted >= gaps.length);
  });
}

test("a patient check stops once its limit is met, and otherwise makes every probe", async () => {
  const tab = await Tab.open(await browser.newContext({ userAgent: "Firefox/153.0" }));
  const { client } = await lab.at(denver, "cable");
  let answers = 0;
  tab.page.on("websocket", (socket) => socket.on("framesent", () => answers++));
  const mostAnswersEach = async (ask: Partial<Ask>) => {
    const tries = [];
    for (let i = 0; i < 3; i++) { // A verifier that finds itself busy makes three probes.
      answers = 0;
      const { evidence } = await tab.check(client, { subject: `bob-${i}`, device, ...ask });
      tries.push(answers / (evidence?.measurements.length ?? NaN));
    }
    return Math.max(...tries);
  };
  assert.ok((await mostAnswersEach({ near_km: 0 })) <= 4);
  assert.ok((await mostAnswersEach({ near_km: 0, patience_ms: 2000 })) > 16);
  assert.ok((await mostAnswersEach({ near_km: 10_000, patience_ms: 2000 })) < 10);
});
