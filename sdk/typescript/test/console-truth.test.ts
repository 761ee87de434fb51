// The console shows nothing that is false, stale or somebody else's. Each test runs in Chromium and Firefox at once.

import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "@regioncheck/sdk";
import type { Page, Route } from "playwright-core";

import { launch, launchFirefox } from "./chromium.js";
import { freeze, openConsole, toolsFor } from "./console.js";
import { Lab, tenant } from "./lab.js";

const lab = await Lab.start();
after(() => lab.stop());
const browsers = [await launch(), await launchFirefox()];
after(() => Promise.all(browsers.map((browser) => browser.close())));
const place = lab.direct();
const { origin, key, regioncheck, newKey, saveVerdict } = toolsFor(lab, place);
regioncheck(lab.adminKey, ["tenants", "add", "other"]);
const otherKey = newKey("--tenant", "other", "--scope", "check,audit").secret;
const eraser = newKey("--tenant", tenant, "--scope", "erase").secret;

/** Signs in with each browser, and returns what takes a step in all of them. */
async function signIn(t: TestContext, secret: string, view: string) {
  const pages = await Promise.all(browsers.map((browser) => openConsole(t, browser, `${origin}/console/${view}`, secret)));
  return (step: (page: Page) => Promise<unknown>) => Promise.all(pages.map(step));
}

const cell = (page: Page, name: string) => page.getByRole("cell", { name, exact: true });
const linkOf = (page: Page, text: string) => page.getByRole("row").filter({ has: cell(page, text) }).getByRole("link").first();

/** Resolves once the page has handled the step. */
function back(page: Page): Promise<unknown> {
  const step = () =>
    new Promise((resolve) => {
      addEventListener("popstate", () => resolve(null));
      history.back();
    });
  return page.evaluate(step);
}

async function openVerdict(page: Page, context: string): Promise<void> {
  await linkOf(page, context).click();
  await page.getByRole("definition").getByText(context).waitFor();
}

test("after a change of tenant during a refresh, Back shows no other tenant's rows", async (t) => {
  await saveVerdict("ours", "");
  await toolsFor(lab, { ...place, client: new Client({ ...place.config, apiKey: otherKey }) }).saveVerdict("theirs", "");
  const inEach = await signIn(t, lab.adminKey, `#verdicts?tenant=${tenant}`);
  await inEach(async (page) => {
    await cell(page, "ours").waitFor();
    // Each refresh begins with this call. Only the first is let through, once the tenant has changed.
    const refresh = await new Promise<Route>((resolve) => void page.route("**/v1/console/removed", resolve));
    await page.getByLabel("Tenant").selectOption("other");
    await cell(page, "theirs").waitFor();
    await refresh.continue().catch(() => undefined); // The page may have given it up.
    await page.waitForResponse("**/v1/console/key");
    await back(page);
    assert.equal(await page.getByLabel("Tenant").inputValue(), tenant);
    await cell(page, "ours").or(cell(page, "theirs")).waitFor();
    assert.ok(!(await cell(page, "theirs").isVisible()));
  });
});

test("a link's times keep their zones", async (t) => {
  await saveVerdict("traveller", "zoned-wager");
  const inHours = (hours: number) => new Date(Date.now() + hours * 3_600_000).toISOString().slice(0, 19);
  const inEach = await signIn(t, key, `#verdicts?subject=traveller&from=${inHours(8)}+09:00&to=${inHours(-6)}-07:00`);
  await inEach((page) => cell(page, "zoned-wager").waitFor());
});

test("while refreshes fail, Back shows nothing of a subject that has been erased", async (t) => {
  await saveVerdict("leaver", "last-wager");
  const inEach = await signIn(t, key, "#verdicts");
  await inEach(async (page) => {
    await openVerdict(page, "last-wager");
    await page.getByRole("link", { name: "overview" }).click();
    await page.getByText("Checks a second").first().waitFor();
  });
  regioncheck(eraser, ["audit", "erase", "--subject", "leaver", "--yes"]);
  await inEach(async (page) => {
    await page.route(/console\/(verdicts|removed)/, (route) => route.abort());
    for (const view of ["the verdict", "the list"]) {
      await back(page);
      await page.getByRole("alert").getByText("The coordinator cannot be reached").waitFor();
      assert.doesNotMatch(await page.content(), /leaver|last-wager/, view);
    }
  });
});

test("a page that the browser keeps whole for Back holds nothing, and heeds a sign-out", async (t) => {
  await saveVerdict("cached", "");
  const inEach = await signIn(t, key, "#verdicts?subject=cached");
  // A browser under test keeps no pages, so its events are sent by hand.
  const send = (page: Page, name: string) => page.evaluate((type) => dispatchEvent(new PageTransitionEvent(type, { persisted: true })), name);
  await inEach(async (page) => {
    await cell(page, "cached").waitFor();
    await send(page, "pagehide");
    assert.doesNotMatch(await page.content(), /cached/);
    await send(page, "pageshow");
    await cell(page, "cached").waitFor();
    await send(page, "pagehide");
    await page.evaluate(() => sessionStorage.clear());
    await send(page, "pageshow");
    await page.getByLabel("API key").waitFor();
    assert.equal(await page.evaluate(() => location.hash), "");
  });
});

test("after another's sign-in, Back leaves an earlier search's subject out of the address", async (t) => {
  const inEach = await signIn(t, key, "#verdicts?subject=ann");
  await inEach(async (page) => {
    await page.getByLabel("Subject").fill("bea");
    await page.keyboard.press("Enter");
    await page.waitForFunction(() => location.hash.includes("bea"));
    await page.getByRole("button", { name: "Sign out" }).click();
    await page.getByLabel("API key").fill(otherKey);
    await page.keyboard.press("Enter");
    await page.getByText("Checks a second").first().waitFor();
    await back(page);
    assert.equal(await page.evaluate(() => location.hash), "#?tenant=other");
  });
});

test("after Back, a list that is over 50 verdicts behind catches up, and the reader's row keeps its place", async (t) => {
  await saveVerdict("early", "opened");
  const inEach = await signIn(t, key, "#verdicts");
  await inEach((page) => openVerdict(page, "opened"));
  for (let n = 0; n < 60; n++) await saveVerdict("regular", `later-${n}`);
  const tops = new Map<Page, number | undefined>();
  await inEach(async (page) => {
    await back(page);
    await linkOf(page, "opened").and(page.locator(":focus")).waitFor();
    assert.ok(await cell(page, "later-59").isVisible());
    await page.getByRole("button", { name: "Newer verdicts are above" }).click();
    await page.getByRole("button", { name: "Search", exact: true }).click();
    await page.getByText("50 found, back to").waitFor();
    await page.getByRole("button", { name: "Look further back" }).click();
    await linkOf(page, "later-5").evaluate((link) => link.scrollIntoView({ block: "center" }));
    tops.set(page, (await linkOf(page, "later-5").boundingBox())?.y);
    await openVerdict(page, "later-5");
  });
  await saveVerdict("regular", "latest");
  await inEach(async (page) => {
    await back(page);
    await linkOf(page, "later-5").and(page.locator(":focus")).waitFor();
    assert.ok(await cell(page, "latest").isVisible());
    assert.ok(Math.abs(((await linkOf(page, "later-5").boundingBox())?.y ?? NaN) - (tops.get(page) ?? NaN)) < 2);
  });
});

test("a search for flagged servers in DE finds none of another region", async (t) => {
  const flagged = { state: "outside", flagged: true };
  const servers = [
    { ...flagged, name: "db12", region: "DE", site: "Main" },
    { ...flagged, name: "de-mirror", region: "FR", site: "La Defense" },
    { ...flagged, name: "fjord", region: "NO", site: "Main" },
    { ...flagged, name: "keyless", region: "US-CO", site: "Denver", state: "silent", cause: "no_key" },
  ];
  const inEach = await signIn(t, key, "");
  await inEach(async (page) => {
    await page.route("**/v1/fleet/status*", (route) => route.fulfill({ json: { states: {}, flagged: 4, sites: [], servers, outages: [] } }));
    await page.getByRole("link", { name: "servers" }).click();
    await cell(page, "fjord").waitFor();
    const wanted = { "flagged DE": ["db12"], "flagged de": ["db12"], "12": ["db12"], US: ["keyless"], "no key": ["keyless"], denv: ["keyless"], NO: ["fjord"], IT: [], side: [] };
    for (const [words, names] of Object.entries(wanted)) {
      await page.getByRole("searchbox", { name: "Find a server" }).fill(words);
      assert.deepEqual(await page.locator(".long td:first-child").allTextContents(), names, words);
    }
  });
});

test("a fleet that is too large to list is counted whole, and its list says what it has", async (t) => {
  const site = { site: "Main", region: "DE", position: { lat: 50, lon: 8 }, states: { confirmed: 999_999, outside: 1 }, flagged: 1 };
  const moved = { name: "db12", region: "DE", site: "Main", state: "outside", flagged: true };
  const inEach = await signIn(t, key, "");
  await inEach(async (page) => {
    await page.route("**/v1/fleet/status*", (route) => {
      const query = new URL(route.request().url()).searchParams;
      if (!query.has("limit")) return route.fulfill({ status: 413, json: { detail: "over 50000 servers match" } });
      const list = query.get("state") === "confirmed" ? { servers: [{ ...moved, name: "web1", state: "confirmed", flagged: false }], next: "more" } : { servers: [moved] };
      return route.fulfill({ json: { states: site.states, flagged: 1, sites: [site], outages: [], ...list } });
    });
    await page.getByRole("link", { name: "servers" }).click();
    await cell(page, "db12").waitFor();
    await page.locator(".tiles").getByText("999,999").waitFor();
    await page.getByText("have only the flagged servers").waitFor();
    await page.getByRole("combobox", { name: "State" }).selectOption("confirmed");
    await cell(page, "web1").waitFor();
    await page.getByText("only the first 5,000 confirmed servers").waitFor();
  });
});

test("the overview says which checks it may lack, and blames no verifier for a region that none surround", async (t) => {
  regioncheck(lab.adminKey, ["region", "upload", "far", "-"], '{"type":"Polygon","coordinates":[[[10,50],[12,50],[12,52],[10,52],[10,50]]]}');
  const other = toolsFor(lab, { ...place, client: new Client({ ...place.config, apiKey: otherKey }) });
  const asking = setInterval(() => void other.saveVerdict("abroad", "", { region: "far" }).catch(() => undefined), 1000);
  t.after(() => clearInterval(asking));
  const inEach = await signIn(t, otherKey, "");
  await inEach(async (page) => {
    await page.getByText(/lack any checks that a coordinator made before its start: coordinator-1 started at [\d:]{8} UTC/).waitFor();
    await page.locator(".tile", { hasText: "Verdicts a second" }).getByText("at least").waitFor();
    assert.match(await page.getByText("Asks for far are being refused").innerText(), /no set of verifiers can confirm anybody there/);
  });
});

/** A coordinator goes on for 5 s without word from the ledger. */
const cutOffMs = 5100;

test("a hung coordinator that resumes does not blame the ledger", async (t) => {
  const inEach = await signIn(t, lab.adminKey, `#servers?tenant=${tenant}`);
  await inEach(async (page) => {
    await page.getByText("No server was found.").waitFor();
    await page.evaluate(() => {
      const keep = () => (document.title += document.querySelector("[role=alert]")?.textContent ?? "");
      new MutationObserver(keep).observe(document.body, { subtree: true, childList: true, characterData: true });
    });
  });
  const thaw = freeze(t, "coordinator-1");
  await sleep(cutOffMs);
  // The new view's calls wait for the coordinator, and are the first that it answers.
  await inEach((page) => page.getByRole("link", { name: "verifiers" }).click());
  thaw();
  await inEach(async (page) => {
    await cell(page, "den-1").waitFor();
    // For a moment it had not heard from the ledger. Whether any call came in that moment is chance, so these two are answered as if they had.
    await page.route("**/v1/console/key", (route) => route.fulfill({ status: 503, json: { detail: "this coordinator cannot reach the ledger" } }), { times: 1 });
    await page.route("**/v1/console/activity", (route) => route.fulfill({ status: 503, json: { detail: "this coordinator cannot reach the ledger" } }), { times: 1 });
    await page.getByRole("link", { name: "overview" }).click();
    await page.getByText("Verdicts a second").waitFor();
    await page.locator(".stale").waitFor({ state: "detached" });
    assert.doesNotMatch(await page.title(), /ledger/);
  });
});

test("the list of servers says that the ledger is down as soon as its coordinator knows", async (t) => {
  const inEach = await signIn(t, key, "#servers");
  await inEach((page) => page.getByText("No server was found.").waitFor());
  const thaw = freeze(t, "replica-1", "replica-2");
  await sleep(cutOffMs);
  await inEach(async (page) => {
    // The page asks every 2 s whether the coordinator is there. It believes the second refusal, and has dealt with that when it asks again.
    for (let n = 0; n < 3; n++) await page.waitForRequest("**/v1/console/key");
    assert.ok(await page.getByRole("alert").getByText("This coordinator cannot reach the ledger").isVisible());
    assert.ok(await page.locator(".stale").isVisible());
  });
  thaw();
  await inEach((page) => page.locator(".stale").waitFor({ state: "detached" }));
});
