import assert from "node:assert/strict";
import https from "node:https";
import { syncBuiltinESMExports } from "node:module";
import { PassThrough, Readable } from "node:stream";
import { mock, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "@regioncheck/sdk";

let problem: object = {};
let asks = 0;
/** This URL gets no answer. While it is undefined, the next one that is called takes its place. */
let stuck: string | undefined = "";

// Every other coordinator refuses every call in the same way. No connection is made.
mock.method(https, "request", (url: string) => {
  const ping = url.endsWith("/v1/ready");
  if (!ping) asks++;
  if (!ping && (stuck ??= url) === url) return new PassThrough().resume();
  const sent = new PassThrough().resume();
  const response = Object.assign(Readable.from([JSON.stringify(problem)]), {
    statusCode: ping ? 200 : 503,
    headers: { "content-type": "application/problem+json" },
  });
  setImmediate(() => sent.emit("response", response));
  return sent;
});
syncBuiltinESMExports();

/** Resolves to how many requests one call made. */
async function requestsOf(client: Client, refusal: { status: number; code: string; everywhere?: boolean }): Promise<number> {
  [problem, asks] = [refusal, 0];
  await assert.rejects(client.keys(), { code: refusal.code });
  return asks;
}

const newClient = (timeoutMs?: number) => new Client({ urls: ["https://127.0.0.1:1", "https://127.0.0.1:2"], apiKey: "key", timeoutMs });

test("an overload is tried elsewhere only if it is not everywhere", async () => {
  assert.equal(await requestsOf(newClient(), { status: 429, code: "overloaded" }), 2);
  assert.equal(await requestsOf(newClient(), { status: 429, code: "overloaded", everywhere: true }), 1);
});

test("an outage is tried elsewhere only until the retries are spent", async () => {
  const [client, outage] = [newClient(), { status: 503, code: "unavailable" }];
  assert.equal(await requestsOf(client, outage), 2);
  for (let i = 0; i < 100; i++) await requestsOf(client, outage);
  assert.equal(await requestsOf(client, outage), 1);
});

test("a coordinator that answers only pings is left, and then avoided", async () => {
  const [client, refusal] = [newClient(30_000), { status: 400, code: "bad_request" }];
  stuck = undefined;
  assert.equal(await requestsOf(client, refusal), 2);
  for (let i = 0; i < 20; i++) assert.equal(await sleep(100).then(() => requestsOf(client, refusal)), 1);
});
