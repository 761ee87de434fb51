// What in the console depends on a browser's layout, history or timers. Each test runs in Chromium and in Firefox.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { after, test, type TestContext } from "node:test";

import type { Page } from "playwright-core";

import { launch, launchFirefox } from "./chromium.js";
import { assertReadable, freeze, openConsole, picture, toolsFor } from "./console.js";
import { denver, inRepository, Lab, region, tenant } from "./lab.js";

const lab = await Lab.start();
after(() => lab.stop());
const place = await lab.at(denver);
const { origin, key, regioncheck, newKey, saveVerdict } = toolsFor(lab, place);
const eraser = newKey("--tenant", tenant, "--scope", "erase").secret;
const erase = (subject: string) => regioncheck(eraser, ["audit", "erase", "--subject", subject, "--yes"]);

/** The longest names that are allowed. */
const long = { name: "w".repeat(63), site: "W".repeat(128), region: "m".repeat(63) };
regioncheck(lab.adminKey, ["region", "upload", long.region, "-"], '{"type":"Polygon","coordinates":[[[-109,37],[-102,37],[-102,41],[-109,41],[-109,37]]]}');
const sheet = [["a", region, "Main"], ["b", region, "Main"], ["c", long.region, "Main"], [long.name, long.region, long.site]];
regioncheck(key, ["fleet", "enrol", "-"], `name,country,site,lat,lon\n${sheet.map((row) => `${row.join()},${denver.lat},${denver.lon}\n`).join("")}`);

/** Changes the service's answers to one call. Real faults of these kinds take a firewall, or many checks. */
async function alter(page: Page, path: string, change: (answer: Record<string, object[]>) => object): Promise<void> {
  const headers = { Authorization: `Bearer ${lab.adminKey}`, "Regioncheck-Tenant": tenant };
  const answer = await page.evaluate(async ([url, init]) => (await fetch(url, init)).json() as Promise<Record<string, object[]>>, [`/v1/${path}`, { headers }] as const);
  await page.route(`**/v1/${path}*`, (route) => route.fulfill({ json: { ...answer, ...change(answer) } }));
}

for (const [engine, browser] of Object.entries({ Chromium: await launch(), Firefox: await launchFirefox() })) {
  after(() => browser.close());
  const signIn = (t: TestContext, secret: string, view = "", width?: number) => openConsole(t, browser, `${origin}/console/${view}`, secret, width);
  const cell = (page: Page, name: string) => page.getByRole("cell", { name, exact: true });

  test(`${engine}: after Back, a list takes in new verdicts and forgets an erased subject`, async (t) => {
    const subject = `returner-${engine}`;
    await saveVerdict(subject, "first");
    const page = await signIn(t, key, `#verdicts?subject=${subject}`);
    await page.getByText("1 found in all.").waitFor();
    await page.getByRole("cell").getByRole("link").first().click();
    await page.getByRole("definition").getByText("first").waitFor();
    await saveVerdict(subject, "second");
    await page.evaluate(() => history.back());
    await page.getByText("2 found in all.").waitFor();
    erase(subject);
    await page.getByText("No verdict was found.").waitFor();
  });

  test(`${engine}: a list that is scrolled keeps its place, and its rows stay true`, async (t) => {
    const subject = `lenient-${engine}`;
    // A busy machine may not be confirmed at once.
    const args = ["check", region, "--subject", subject, "--waive", "anchor"];
    assert.ok(Array.from({ length: 5 }).some(() => spawnSync(inRepository("bin/regioncheck"), args, { env: place.env }).status === 0));
    for (let n = 0; n < 60; n++) await saveVerdict("regular", `${engine}-${n}`);
    const page = await signIn(t, key, "#verdicts");
    await page.getByText("50 found, back to").waitFor();
    await page.getByRole("button", { name: "Look further back" }).click();
    await cell(page, "confirmed, with a waiver").waitFor();
    const read = cell(page, `${engine}-20`);
    await read.evaluate((element) => element.scrollIntoView());
    const top = (await read.boundingBox())?.y ?? NaN;
    await saveVerdict("newcomer", engine);
    erase(subject);
    await cell(page, engine).waitFor();
    await cell(page, "confirmed, with a waiver").waitFor({ state: "detached" });
    await cell(page, "confirmed, waivers unknown").first().waitFor();
    assert.ok(!(await page.content()).includes(subject));
    assert.ok(Math.abs(((await read.boundingBox())?.y ?? NaN) - top) < 2);

    for (let n = 0; n < 110; n++) await saveVerdict("flood", `flood-${engine}-${n}`);
    await cell(page, `flood-${engine}-109`).waitFor();
    assert.ok(Math.abs(((await read.boundingBox())?.y ?? NaN) - top) < 2);
  });

  test(`${engine}: signing out leaves no subject in the address, nor in those that Back leads to`, async (t) => {
    const page = await signIn(t, key, "#verdicts?subject=ann");
    await page.getByLabel("Subject").fill("bea");
    await page.keyboard.press("Enter");
    await page.waitForFunction(() => location.hash.includes("bea"));
    await page.getByRole("button", { name: "Sign out" }).click();
    assert.equal(await page.evaluate(() => location.href), `${origin}/console/`);
    const afterBack = () =>
      new Promise((resolve) => {
        addEventListener("popstate", () => resolve(location.href));
        history.back();
      });
    assert.equal(await page.evaluate(afterBack), `${origin}/console/`);
  });

  test(`${engine}: a coordinator that hangs greys the page out before any call has failed`, async (t) => {
    const page = await signIn(t, key, "#servers");
    await page.locator(".map > svg").waitFor();
    const thaw = freeze(t, "coordinator-1");
    await page.getByRole("alert").getByText("The coordinator is not answering").waitFor();
    await page.locator(".stale").waitFor();
    thaw();
    await page.locator(".stale").waitFor({ state: "detached" });
  });

  test(`${engine}: two sites with one name are counted apart`, async (t) => {
    const page = await signIn(t, key, "#servers");
    await page.getByRole("row").filter({ hasText: `Main ${region}` }).getByRole("link").click();
    await page.getByRole("heading", { name: `Servers at Main (${region})` }).waitFor();
    await page.getByText("2 in all.").waitFor();
    assert.equal(await page.locator(".tile", { hasText: "no recent verdict" }).locator("strong").textContent(), "2");
  });

  for (const width of [1024, 1280]) {
    test(`${engine}: flagged servers can be counted, found and read at ${width} px`, async (t) => {
      const page = await signIn(t, key, "", width);
      const flag = { state: "unconfirmed", flagged: true, cause: "address_mismatch", expect_address: ["192.0.2.1"], checked_at: "2027-01-01T00:00:00Z" };
      await alter(page, "fleet/status", ({ servers = [], sites = [] }) => ({
        servers: servers.map((server, i) => (i % 2 ? server : { ...server, ...flag })),
        sites: sites.map((site) => ({ ...site, flagged: 1000 })),
      }));
      await page.getByRole("link", { name: "servers" }).click();
      await page.locator(".tile", { hasText: "need attention" }).getByText("2", { exact: true }).waitFor();
      await page.getByText("at an unexpected address. Expected: 192.0.2.1.").first().waitFor();
      await page.locator(".map > svg").waitFor();
      await picture(page, `${engine}-servers`);
      await assertReadable(page);
      await page.getByRole("searchbox", { name: "Find a server" }).fill("flagged");
      await page.getByText("2 in all.").waitFor();
      await page.getByRole("searchbox", { name: "Find a server" }).fill("");
      await page.getByText("4 in all.").waitFor();
      await page.getByLabel("State").selectOption("flagged");
      await page.getByText("2 in all.").waitFor();
    });

    test(`${engine}: an unreachable verifier can be read at ${width} px`, async (t) => {
      const page = await signIn(t, lab.adminKey, "", width);
      const problems = ["udp/ipv4", "websocket/ipv4"].map((route) => ({ route, cause: "no_reply", detail: "at 192.0.2.21:7402: no report within 2.5s" }));
      await alter(page, "status", ({ verifiers = [] }) => ({ verifiers: verifiers.map((v, i) => (i ? v : { ...v, name: long.name, problems })) }));
      await page.getByText("Verifier unreachable").waitFor();
      await page.locator(".map > svg").waitFor();
      await picture(page, `${engine}-overview`);
      await assertReadable(page);
      await page.getByRole("link", { name: "verifiers" }).click();
      const note = await page.getByRole("cell", { name: "udp/ipv4: no reply" }).boundingBox();
      await page.locator(".map > svg").waitFor();
      await picture(page, `${engine}-verifiers`);
      assert.ok((note?.width ?? 0) > 300);
      await assertReadable(page);
    });
  }
}
