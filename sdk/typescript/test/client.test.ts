import assert from "node:assert/strict";
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import dns from "node:dns";
import { once } from "node:events";
import type { ClientRequest } from "node:http";
import { connect, createServer, type Socket } from "node:net";
import { pipeline } from "node:stream";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type CallOptions, Client, ProblemError } from "@regioncheck/sdk";

import { listen } from "./chromium.js";
import { denver, Lab, region } from "./lab.js";

const lab = await Lab.start();
after(() => lab.stop());
const { client, config } = await lab.at(denver);
const [coordinator = ""] = config.urls;
const ask = { region, subject: "ann", subject_key: "ed25519:11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo" };

test("a coordinator that is frozen or hangs up is passed over, and then avoided", async (t) => {
  const frozen = await listen(createServer((socket) => socket.unref().resume()));
  const hangsUp = await listen(createServer((socket) => socket.destroy()));
  const asked: unknown[] = [];
  const note = (message: unknown) => {
    const { request } = message as { request: ClientRequest };
    if (request.path === "/v1/stream") asked.push(request.getHeader("host"));
  };
  subscribe("http.client.request.start", note);
  t.after(() => unsubscribe("http.client.request.start", note));
  const patchy = new Client({ ...config, urls: [`https://${frozen}`, `https://${hangsUp}`, coordinator] });
  for (let i = 0; i < 10; i++) assert.equal((await patchy.challenge({ ...ask, subject: `ann-${String(i)}` })).verifiers.length, 5);
  const times = (host: string) => asked.filter((to) => to === host).length;
  assert.equal(times(new URL(coordinator).host), 1);
  for (const broken of [frozen, hangsUp]) assert.ok(times(broken) <= 1, `${String(times(broken))} streams went to ${broken}`);
});

const port = Number(new URL(coordinator).port);

/** Stands in front of the coordinator, holds each answer back, and counts the bytes of long requests, which pings are not. */
async function front(delayMs: number) {
  const way = { url: "", sent: 0, silent: false };
  const server = createServer((socket) => {
    const far = connect(port, "127.0.0.1").unref();
    for (const end of [socket.unref(), far]) end.on("error", () => undefined);
    socket.on("data", (data: Buffer) => {
      if (data.length > longSubject.length) way.sent++;
      far.write(data);
    });
    far.on("data", (data: Buffer) => setTimeout(() => way.silent || socket.write(data), delayMs));
  });
  way.url = `https://${await listen(server)}`;
  return way;
}

const longSubject = "x".repeat(4000);

test("calls go to the nearest coordinator, leave it while it is silent, and return", async () => {
  const [near, far] = [await front(0), await front(200)];
  const hangsUp = await listen(createServer((socket) => socket.destroy()));
  const spread = new Client({ ...config, urls: [far.url, `https://${hangsUp}`, near.url] });
  const call = () => assert.rejects(spread.challenge({ ...ask, subject: longSubject }), { code: "bad_request" });
  /** Calls until five in a row have gone by that way alone. */
  async function settlesOn(way: typeof near) {
    for (const giveUp = Date.now() + 60_000; Date.now() < giveUp; ) {
      near.sent = far.sent = 0;
      for (let i = 0; i < 5; i++) await call();
      if (way.sent === 5 && near.sent + far.sent === 5) return;
    }
    assert.fail("the calls never settled");
  }
  await settlesOn(near);
  near.silent = true;
  await settlesOn(far);
  near.silent = false;
  await settlesOn(near);
});

for (const [direction, outwards] of [["to", true], ["from", false]] as const) {
  test(`pings find out that large packets ${direction} a coordinator are lost`, async () => {
    let losing = false;
    const lost: Socket[] = [];
    const narrow = createServer((socket) => {
      const far = connect(port, "127.0.0.1").unref();
      for (const [from, to, loses] of [[socket.unref(), far, outwards], [far, socket, !outwards]] as const) {
        from.on("error", () => undefined).on("data", (data: Buffer) => {
          if (losing && loses && data.length > 1400) lost.push(from.pause());
          else to.write(data);
        });
      }
    });
    const spread = new Client({ ...config, urls: [`https://${await listen(narrow)}`, (await front(200)).url], timeoutMs: 30_000 });
    for (let i = 0; i < 5; i++) await spread.keys().then(() => sleep(300));
    losing = true;
    // The keys are small, so only a ping can meet the fault.
    for (const giveUp = Date.now() + 20_000; lost.length === 0; ) {
      assert.ok(Date.now() < giveUp, "no ping filled a packet");
      await spread.keys();
      await sleep(100);
    }
    assert.equal((await spread.challenge({ ...ask, subject: direction })).verifiers.length, 5);
  });
}

test("the proxy in the environment is used", async (t) => {
  let asked = "";
  const proxy = createServer((socket) => {
    socket.once("data", (data: Buffer) => {
      asked = data.toString();
      socket.end("HTTP/1.1 403 Forbidden\r\n\r\n");
    });
  });
  const before = { ...process.env };
  t.after(() => (process.env = before));
  process.env = { https_proxy: await listen(proxy) };
  // Loopback is never proxied. This address is, and without a proxy it would still mean the test's own coordinator.
  await assert.rejects(new Client({ ...config, urls: [`https://0.0.0.0:${String(port)}`] }).keys(), /403/);
  assert.match(asked, /^CONNECT 0\.0\.0\.0:/);
});

test("the environment cannot turn off the check of a coordinator's certificate", async (t) => {
  process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0";
  t.after(() => delete process.env.NODE_TLS_REJECT_UNAUTHORIZED);
  const trustsNobody = new Client({ ...config, ca: undefined });
  await assert.rejects(trustsNobody.keys(), /certificate/);
  await assert.rejects(trustsNobody.challenge(ask), /certificate/);
});

test("a submission rides out an outage, and a repeat gets the same verdict", async () => {
  let refusals = 3;
  const flaky = createServer((socket) => {
    if (refusals-- > 0) {
      socket.destroy();
      return;
    }
    const far = connect(port, "127.0.0.1").unref();
    for (const end of [socket.unref(), far]) end.on("error", () => undefined);
    socket.pipe(far).pipe(socket);
  });
  const { token } = await client.challenge(ask);
  const verdict = await new Client({ ...config, urls: [`https://${await listen(flaky)}`] }).submit({ token, reports: [] });
  assert.equal(verdict.reason, "too_few_verifiers");
  assert.deepEqual(await client.submit({ token, reports: [] }), verdict);
});

test("a call to a frozen coordinator ends at its deadline or its signal, and so does its connection", async () => {
  const ends: Promise<unknown>[] = [];
  const frozen = await listen(createServer((socket) => ends.push(once(socket.resume(), "close"))));
  const stuck = new Client({ ...config, urls: [`https://${frozen}`], timeoutMs: 200 });
  const calls = [
    (options?: CallOptions) => stuck.challenge(ask, options),
    (options?: CallOptions) => stuck.submit({ token: "any" }, options),
    (options?: CallOptions) => stuck.prepare({ region }, options),
    (options?: CallOptions) => stuck.keys(options),
  ];
  for (const call of calls) {
    await assert.rejects(call(), { name: "TimeoutError", message: /200 ms/ });
    await assert.rejects(call({ timeoutMs: NaN }), RangeError);
    const [leaving, why] = [new AbortController(), new Error("the bettor has left")];
    setTimeout(() => leaving.abort(why), 50);
    await assert.rejects(call({ signal: leaving.signal, timeoutMs: 60_000 }), why);
    await assert.rejects(call({ signal: leaving.signal }), why);
  }
  await Promise.race([Promise.all(ends), sleep(10_000, undefined, { ref: false }).then(() => assert.fail("a connection was left open"))]);
});

test("a call that is left does not end the others of its batch", async () => {
  const leaving = new AbortController();
  const calls = [undefined, leaving.signal, undefined].map((signal, n) => client.challenge({ ...ask, subject: `leaver-${n}` }, { signal }));
  leaving.abort();
  assert.deepEqual((await Promise.allSettled(calls)).map(({ status }) => status), ["fulfilled", "rejected", "fulfilled"]);
});

test("a refusal comes back with its code, and is not repeated", async () => {
  const refusal = (code: string) => ({ name: "ProblemError", code, retryAfterMs: undefined });
  await assert.rejects(client.challenge({ ...ask, region: "Atlantis" }), refusal("unknown_region"));
  await assert.rejects(new Client({ ...config, apiKey: "wrong" }).challenge(ask), refusal("unauthorized"));
  for (const expect_address of ["", undefined]) await assert.rejects(client.challenge({ ...ask, expect_address }), refusal("bad_request"));
  for (const data of ["", undefined]) await assert.rejects(client.challenge({ ...ask, data }), refusal("bad_request"));
  await assert.rejects(client.submit({ token: "junk", reports: [] }), refusal("bad_token"));
});

test("retry-later says how long to wait", async () => {
  // Colorado has five verifiers.
  await assert.rejects(client.challenge({ ...ask, policy: { min_verifiers: 8 } }), (error) => {
    assert.ok(error instanceof ProblemError);
    assert.equal(error.code, "no_coverage");
    return (error.retryAfterMs ?? 0) > 0;
  });
});

test("only a trusted coordinator over HTTPS is sent the API key", async () => {
  assert.throws(() => new Client({ ...config, urls: [coordinator.replace("https", "http")] }), /https:\/\/HOST:PORT/);
  await assert.rejects(new Client({ ...config, ca: undefined }).challenge(ask), /certificate/);
});

test("calls that are made together share a stream, and each gets its own answer", async () => {
  let connections = 0;
  const counting = createServer((socket) => {
    connections++;
    pipeline(socket.unref(), connect(Number(new URL(coordinator).port), "127.0.0.1").unref(), socket, () => undefined);
  });
  const busy = new Client({ ...config, urls: [`https://${await listen(counting)}`] });
  const check = async (n: number) => {
    const subject = `bettor-${String(n)}`;
    const odd = { 7: { region: "Atlantis" }, 9: { context: "x".repeat(2 << 20) } }[n];
    const { token, challenge } = await busy.challenge({ ...ask, subject, ...odd });
    const verdict = await busy.submit({ token, reports: [] });
    assert.deepEqual([verdict.challenge, verdict.subject], [challenge, subject]);
  };
  const results = await Promise.allSettled(Array.from({ length: 150 }, (_, n) => check(n)));
  const failed = results.flatMap((result, n) => (result.status === "rejected" ? [n] : []));
  assert.deepEqual(failed, [7, 9]);
  assert.equal(connections, 2, "the stream, and a request for the call that is too long");
});

for (const silently of [false, true]) {
  test(`a connection that a NAT has forgotten fails no ask (silently: ${String(silently)})`, async () => {
    const sockets: Socket[] = [];
    const nat = createServer((socket) => {
      sockets.push(socket);
      pipeline(socket.unref(), connect(port, "127.0.0.1").unref(), socket, () => undefined);
    });
    const behind = new Client({ ...config, urls: [`https://${await listen(nat)}`], timeoutMs: 30_000 });
    await Promise.all([behind.challenge(ask), behind.keys(), behind.keys(), behind.keys()]);
    for (const socket of sockets.splice(0)) {
      socket.unpipe().on("data", () => silently || socket.resetAndDestroy()).resume();
    }
    assert.equal((await behind.challenge(ask)).verifiers.length, 5);
    assert.ok((await behind.keys()).keys.length > 0);
    assert.equal(sockets.length, 2);
  });
}

test("a signal takes the place of the default time", async () => {
  const frozen = await listen(createServer((socket) => socket.unref().resume()));
  const [leaving, why] = [new AbortController(), new Error("the bettor has left")];
  setTimeout(() => leaving.abort(why), 5500);
  await assert.rejects(new Client({ ...config, urls: [`https://${frozen}`] }).submit({ token: "any" }, { signal: leaving.signal }), why);
});

test("a look-up that outlasts its call serves the next ones", async (t) => {
  const answers: ((addresses: unknown) => void)[] = [];
  t.mock.method(dns.promises, "lookup", () => new Promise((resolve) => answers.push(resolve)));
  const slow = new Client({ ...config, urls: [`https://localhost:${String(port)}`], timeoutMs: 30_000 });
  await assert.rejects(slow.keys({ timeoutMs: 100 }), { name: "TimeoutError" });
  answers[0]?.([{ address: "127.0.0.1", family: 4 }]);
  await sleep(0);
  // It gets as far as the certificate, which is for the address alone.
  await slow.keys().catch((error: unknown) => assert.match(String(error), /altnames/));
  assert.equal(answers.length, 2);
});
