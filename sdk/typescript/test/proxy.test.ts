import assert from "node:assert/strict";
import { createServer } from "node:net";
import { test } from "node:test";

import { Client } from "@regioncheck/sdk";

import { proxyFor } from "../dist/proxy.js";
import { Transport } from "../dist/transport.js";
import { listen } from "./chromium.js";

test("NO_PROXY takes domains, addresses, prefixes and ports", () => {
  const cases: [host: string, direct: string[], proxied: string[]][] = [
    ["c1.corp.test", ["*", "corp.test", ".corp.test", "*.corp.test", "x, C1.Corp.Test", "corp.test:443"], ["", "orp.test", ".c1.corp.test", "corp.test:80", "10.0.0.0/8"]],
    ["10.9.0.11:8443", ["10.0.0.0/8", "10.9.0.11", "10.9.0.11:8443"], ["10.9.0.1", "11.0.0.0/8", "10.0.0.0/", "10.0.0.0/99", "::/0"]],
    ["[2001:db8::11]", ["2001:db8::11", "2001:db8::/32", "[2001:db8::11]", "[2001:db8::11]:443"], ["2001:db8::1", "[2001:db8::11]:80"]],
    ["127.0.0.2", [""], []],
  ];
  for (const [host, direct, proxied] of cases) {
    for (const entry of [...direct, ...proxied]) {
      process.env = { HTTPS_PROXY: "proxy.test:3128", NO_PROXY: entry };
      assert.equal(proxyFor(`https://${host}`), direct.includes(entry) ? undefined : "http://proxy.test:3128", `${host} with ${entry}`);
    }
  }
});

for (const status of [403, 407, 502]) {
  test(`a proxy's ${status} is never taken for a coordinator's answer`, async () => {
    const body = JSON.stringify({ status: 400, code: "bad_previous", urls: ["https://stranger.test"], keys: [] });
    const refusal = `HTTP/1.1 ${status} No\r\nContent-Type: application/problem+json\r\nContent-Length: ${body.length}\r\n\r\n${body}`;
    process.env = { HTTPS_PROXY: await listen(createServer((socket) => socket.once("data", () => socket.end(refusal)))) };
    const url = "https://c1.test";
    const [client, transport] = [new Client({ urls: [url], apiKey: "key" }), new Transport(url, "key", undefined, false)];
    const refused = { name: "Error", message: `the proxy refused a tunnel to c1.test with the status ${status}` };
    await assert.rejects(client.challenge({ region: "US-CO", subject: "ann", subject_key: "ed25519:ann" }), refused);
    await assert.rejects(client.keys(), refused);
    await assert.rejects(transport.list(), refused);
    await assert.rejects(transport.ping(), refused);
  });
}
