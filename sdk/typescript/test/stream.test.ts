import assert from "node:assert/strict";
import { once } from "node:events";
import { Agent, createServer, get } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { WebSocketServer } from "ws";

import { Cancellation } from "../dist/cancellation.js";
import { BrokenConnectionError, NoStreamError, Stream } from "../dist/stream.js";
import { Transport } from "../dist/transport.js";
import { listen } from "./chromium.js";

const staying = new Cancellation();

test("a stream whose coordinator is not ready is retired, and a call that was left is never sent", { timeout: 30_000 }, async () => {
  const server = createServer();
  let received = "";
  new WebSocketServer({ server }).on("connection", (socket) => {
    socket.on("message", (message: Buffer) => {
      received += message.toString();
      socket.send(message.toString().replace(/^\S+ (\d+) .*$/gm, 'problem $1 {"code":"unavailable"}'));
    });
  });
  const stream = new Stream(`http://${await listen(server)}`, {}, 30_000);
  const leaving = new Cancellation();
  const calls = [...stream.send("ask", ['"left"'], leaving), ...stream.send("ask", ['"kept"'], staying)];
  leaving.abort(new Error("left"));
  assert.deepEqual((await Promise.allSettled(calls)).map(({ status }) => status), ["rejected", "fulfilled"]);
  while (!stream.retired) await sleep(50);
  assert.equal(received, 'ask 2 "kept"\nping 3 {}\n');
});

test("an upgrade that a proxy passes to a frozen coordinator is given up", { timeout: 30_000 }, async () => {
  const server = createServer().on("upgrade", (_, socket) => socket.resume().on("end", () => socket.destroy()));
  const stream = new Stream(`http://${await listen(server)}`, {}, 100);
  await assert.rejects(Promise.all(stream.send("ask", ["{}"], staying)), /did not answer the upgrade/);
});

test("a stream that was slow to open gets no more time once it is quick", { timeout: 60_000 }, async () => {
  const [timeoutMs, openingMs] = [3000, 4000];
  const server = createServer();
  const pinged = new Promise<void>((resolve) => {
    const verifyClient = (_: unknown, accept: (ok: boolean) => void) => void setTimeout(accept, openingMs, true);
    new WebSocketServer({ server, verifyClient }).on("connection", (socket) => {
      let pings = 0;
      socket.on("message", (message: Buffer) => {
        if (++pings <= 2) socket.send(message.toString().replace("ping", "ok"));
        if (pings === 3) resolve();
      });
    });
  });
  const stream = new Stream(`http://${await listen(server)}`, {}, timeoutMs);
  await pinged;
  const began = performance.now();
  await assert.rejects(Promise.all(stream.send("ask", ["{}"], staying)), /did not answer in time/);
  assert.ok(performance.now() - began < timeoutMs + openingMs - 500);
});

test("a stream whose coordinator is ready but cannot serve is retired", { timeout: 20_000 }, async () => {
  const server = createServer();
  new WebSocketServer({ server }).on("connection", (socket) => {
    socket.on("message", (message: Buffer) => {
      socket.send(message.toString().replace(/^ping/gm, "ok").replace(/^ask (\d+) .*$/gm, 'problem $1 {"code":"unavailable"}'));
    });
  });
  const stream = new Stream(`http://${await listen(server)}`, {}, 30_000);
  while (!stream.retired) await Promise.all([...stream.send("ask", ["{}"], new Cancellation()), sleep(100)]);
});

test("a stream leaves an overloaded coordinator, unless all are", async () => {
  for (const everywhere of [true, false]) {
    const server = createServer();
    new WebSocketServer({ server }).on("connection", (socket) => {
      socket.on("message", (message: Buffer) => {
        const problem = JSON.stringify({ code: "overloaded", everywhere });
        socket.send(message.toString().replace(/^ping/gm, "ok").replace(/^ask (\d+) .*$/gm, `problem $1 ${problem}`));
      });
    });
    const stream = new Stream(`http://${await listen(server)}`, {}, 30_000, 0);
    await Promise.all(stream.send("ask", ["{}"], staying));
    assert.equal(stream.retired, !everywhere);
    stream.end(undefined);
  }
});

test("an upgrade on a kept connection that has died may be tried again", async () => {
  const server = createServer((_, response) => response.end()).on("upgrade", (_, socket) => socket.destroy());
  const [url, agent] = [`http://${await listen(server)}`, new Agent({ keepAlive: true })];
  server.keepAliveTimeout = 0;
  get(url, { agent }, (response) => response.resume());
  await once(agent, "free");
  for (const kept of [true, false]) {
    const calls = new Stream(url, { agent }, 30_000).send("ask", ["{}"], staying);
    await assert.rejects(Promise.all(calls), (error) => error instanceof BrokenConnectionError === kept);
  }
});

test("a 5xx to the upgrade means plain requests, unless it is a coordinator's own", async () => {
  for (const [type, plain] of [["text/html", true], ["application/problem+json", false]] as const) {
    const server = createServer((_, response) => response.writeHead(501, { "Content-Type": type }).end());
    const stream = new Stream(`http://${await listen(server)}`, {}, 30_000);
    await assert.rejects(Promise.all(stream.send("ask", ["{}"], staying)), (error) => error instanceof NoStreamError === plain);
  }
});

test("with one URL, a handshake that hangs holds up no later call", { timeout: 20_000 }, async (t) => {
  let connections = 0;
  const server = createServer().removeAllListeners("connection").on("connection", (socket) => (++connections === 1 ? socket.unref() : socket.destroy()));
  const transport = new Transport(`https://${await listen(server)}`, "key", undefined, true);
  const first = Promise.allSettled(transport.call("ask", ["{}"], staying));
  await once(server, "connection");
  const later = performance.now() + 2001;
  t.mock.method(performance, "now", () => later);
  await assert.rejects(Promise.all(transport.call("ask", ["{}"], staying)), { code: "ECONNRESET" });
  assert.equal(connections, 2);
  transport.abandon(new Error("the test is over"));
  await first;
});
