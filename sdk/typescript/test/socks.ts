// A SOCKS 5 proxy that stands beside the verifiers, some way from the browser. It connects only to this machine.

import { once } from "node:events";
import { connect, createServer, type Socket } from "node:net";
import { setTimeout } from "node:timers/promises";

import { listen } from "./chromium.js";

const [version, ipv4] = [5, 1];

/** Resolves to the proxy's URL. The round trip is that between it and the browser. */
export async function startSocks(roundTripMs: number): Promise<string> {
  const serve = (browser: Socket) => void carry(browser.unref(), roundTripMs / 2).catch(() => browser.destroy());
  return `socks5://${await listen(createServer({ noDelay: true }, serve))}`;
}

async function carry(browser: Socket, oneWayMs: number): Promise<void> {
  browser.on("error", () => undefined);
  await once(browser, "data");
  browser.write(Buffer.of(version, 0));
  const [request] = (await once(browser, "data")) as [Buffer];
  const host = request[3] === ipv4 ? request.subarray(4, -2).join(".") : request.subarray(5, -2).toString();
  if (!/^127\.\d+\.\d+\.\d+$/.test(host)) throw new Error(`${host} is not this machine`);
  const onward = connect({ host, port: request.readUInt16BE(request.length - 2), noDelay: true }).unref();
  onward.on("error", () => undefined);
  await once(onward, "connect");
  browser.write(Buffer.of(version, 0, 0, ipv4, 0, 0, 0, 0, 0, 0));
  for (const [from, to] of [[browser, onward], [onward, browser]] as const) {
    from.on("data", (data) => void setTimeout(oneWayMs).then(() => to.write(data)));
    from.on("close", () => void setTimeout(2 * oneWayMs).then(() => to.end()));
  }
}
