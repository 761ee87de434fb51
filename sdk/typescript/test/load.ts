// Measures how many checks a second one Node process carries. Each is an ask and an empty submission to a real cluster,
// and arrivals never wait for answers. Run it on a quiet machine: `npm run load -- 1000 4000`.

import { setTimeout as sleep } from "node:timers/promises";

import { denver, Lab, region } from "./lab.js";

const seconds = 4;
const subject_key = "ed25519:11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo";

const lab = await Lab.start(1);
const { client } = lab.direct();
let subjects = 0;

async function check(due: number): Promise<number> {
  const { token } = await client.challenge({ region, subject: `bettor-${subjects++}`, subject_key, hint: denver });
  await client.submit({ token, reports: [] });
  return performance.now() - due;
}

async function play(rate: number) {
  const checks: Promise<number>[] = [];
  const began = performance.now();
  const cpuBefore = process.cpuUsage();
  for (let due = began; due < began + 1000 * seconds; ) {
    await sleep(1);
    // Two milliseconds' arrivals at most, so that a late generator does not make batches for the client.
    for (const until = Math.min(performance.now(), due + 2); due < until; due += (-1000 * Math.log(1 - Math.random())) / rate) {
      checks.push(check(due).catch(() => Infinity));
    }
  }
  const waits = (await Promise.all(checks)).sort((a, b) => a - b);
  const { user, system } = process.cpuUsage(cpuBefore);
  const at = (share: number) => Math.round(waits[Math.floor(share * waits.length)] ?? 0);
  return {
    offered: rate,
    "verdicts a second": Math.round((1000 * waits.filter(Number.isFinite).length) / (performance.now() - began)),
    "p50 ms": at(0.5),
    "p99 ms": at(0.99),
    "CPU µs a check": Math.round((user + system) / waits.length),
  };
}

try {
  await check(0);
  await play(1000); // to warm up
  const rows = [];
  for (const rate of process.argv.slice(2)) rows.push(await play(Number(rate)));
  console.table(rows);
} finally {
  await lab.stop();
}
