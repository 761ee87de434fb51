// How the prover gets into a page, and keeps its key. It needs no cluster.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { build } from "esbuild";

import { cdn, firefox, launch, Tab } from "./chromium.js";
import { inRepository } from "./lab.js";

const browser = await launch();
after(() => browser.close());

test("it starts in a worker from a CDN, through esbuild, and where only the page's own workers are allowed", async () => {
  const profile = await browser.newContext();
  const stdin = { contents: 'export * from "@regioncheck/sdk/browser"', resolveDir: inRepository("") };
  const { outputFiles } = await build({ stdin, bundle: true, minify: true, format: "esm", write: false });
  await profile.route("**/app/*", (route) =>
    route.request().url().endsWith("/bundle.js") ? route.fulfill({ contentType: "text/javascript", body: outputFiles[0]?.text }) : route.abort(),
  );
  for (const way of [{ from: `http://${cdn}/index.js` }, { from: "/app/bundle.js" }, { policy: "worker-src 'self'" }]) {
    const tab = await Tab.open(profile, way);
    assert.match(await tab.subjectKey(), /^ed25519:/, JSON.stringify(way));
    assert.notDeepEqual(tab.page.workers(), []);
  }
});

test("a worker that is forbidden or closed fails calls, and does not hang them", async () => {
  const profile = await browser.newContext();
  const closed = await Tab.open(profile);
  await closed.prover.evaluate((prover) => prover.close());
  assert.equal(await closed.keyState(), "closed");
  assert.equal(await (await Tab.open(profile, { policy: "worker-src 'none'" })).keyState(), "worker");
});

test("only the prover that made a key says that it is new", async () => {
  const profile = await browser.newContext();
  const tabs = await Promise.all([1, 2, 3].map(() => Tab.open(profile)));
  assert.deepEqual((await Promise.all(tabs.map((tab) => tab.keyState()))).sort(), ["kept", "kept", "new"]);
});

for (const [name, fault] of Object.entries({
  "does not open": "IDBFactory.prototype.open = () => { throw new DOMException('lost', 'UnknownError') }",
  "cannot store a key": "IDBObjectStore.prototype.add = () => { throw new DOMException('no', 'DataCloneError') }",
  "never answers": "IDBFactory.prototype.open = () => ({}); AbortSignal.timeout = () => timeout.call(AbortSignal, 50)",
})) {
  test(`a database that ${name} is named, and the next call tries again`, async () => {
    const profile = await browser.newContext({ userAgent: firefox });
    await profile.addInitScript(`{
      const [{ open }, { add }, { timeout }] = [IDBFactory.prototype, IDBObjectStore.prototype, AbortSignal];
      self.mend = () => { IDBFactory.prototype.open = open; IDBObjectStore.prototype.add = add; AbortSignal.timeout = timeout };
      ${fault};
    }`);
    const tab = await Tab.open(profile);
    assert.equal(await tab.keyState(), "storage");
    await tab.page.evaluate("mend()");
    assert.equal(await tab.keyState(), "new");
  });
}

test("on the page's thread, a call that is aborted for no reason leaves the next one alone", async () => {
  const tab = await Tab.open(await browser.newContext({ userAgent: firefox }));
  const [reason, next] = await tab.prover.evaluate(async (prover) => {
    const left = new AbortController();
    const aborted = prover.subjectKey({ signal: left.signal }).catch((error: unknown) => error);
    left.abort(null);
    return [await aborted, await prover.subjectKey()];
  });
  assert.equal(reason, null);
  assert.match(next, /^ed25519:/);
});
