import assert from "node:assert/strict";
import { test } from "node:test";

import { proxyFor } from "../dist/proxy.js";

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
