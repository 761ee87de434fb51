// The console's open bugs, each expected to fail. journal/bugs/console-*.md has their causes.

import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "@regioncheck/sdk";
import type { Page, Route } from "playwright-core";

import { launch } from "./chromium.js";
import { freeze, openConsole, toolsFor } from "./console.js";
import { Lab, tenant } from "./lab.js";

/** `play` sets the bug up, and resolves to whether the page is right. The test fails if it is, or if the set-up fails. */
function expectedToFail(name: string, play: (t: TestContext) => Promise<boolean>): void {
  test(`expected to fail: ${name}`, async (t) => {
    assert.ok(!(await play(t)), "This bug no longer shows. Make this an ordinary test, and take the bug out of the known issues.");
  });
}

const lab = await Lab.start();
after(() => lab.stop());
const browser = await launch();
after(() => browser.close());
const place = lab.direct();
const { origin, key, regioncheck, newKey, saveVerdict } = toolsFor(lab, place);
regioncheck(lab.adminKey, ["tenants", "add", "other"]);
const otherKey = newKey("--tenant", "other", "--scope", "check,audit").secret;

const signIn = (t: TestContext, secret: string, view: string) => openConsole(t, browser, `${origin}/console/${view}`, secret);
const cell = (page: Page, name: string) => page.getByRole("cell", { name, exact: true });

expectedToFail("after a change of tenant during a refresh, Back shows no other tenant's rows", async (t) => {
  await saveVerdict("ours", "");
  await toolsFor(lab, { ...place, client: new Client({ ...place.config, apiKey: otherKey }) }).saveVerdict("theirs", "");
  const page = await signIn(t, lab.adminKey, `#verdicts?tenant=${tenant}`);
  await cell(page, "ours").waitFor();
  const left = await page.evaluateHandle(() => document.querySelector("main"));
  // Each refresh begins with this call. Only the first is let through, once the tenant has changed.
  const refresh = await new Promise<Route>((resolve) => void page.route("**/v1/console/removed", resolve));
  await page.getByLabel("Tenant").selectOption("other");
  await cell(page, "theirs").waitFor();
  await refresh.continue();
  // The view that was left finishes its refresh out of sight. If it is right, nothing in it changes.
  await page.waitForFunction((main) => main?.textContent.includes("theirs"), left).catch(() => undefined);
  await page.goBack();
  await page.waitForFunction((name) => document.querySelector<HTMLSelectElement>(".account select")?.value === name, tenant);
  return !(await cell(page, "theirs").isVisible());
});

expectedToFail("while refreshes fail, Back shows nothing of a subject that has been erased", async (t) => {
  await saveVerdict("leaver", "last-wager");
  const page = await signIn(t, key, "#verdicts");
  await page.getByRole("row").filter({ hasText: "leaver" }).getByRole("link").first().click();
  await page.getByRole("definition").getByText("last-wager").waitFor();
  await page.getByRole("link", { name: "overview" }).click();
  await page.getByText("Checks a second").first().waitFor();
  regioncheck(newKey("--tenant", tenant, "--scope", "erase").secret, ["audit", "erase", "--subject", "leaver", "--yes"]);
  await page.route("**/v1/console/verdicts/*", (route) => route.abort());
  await page.goBack();
  await page.getByRole("alert").getByText("The coordinator cannot be reached").waitFor();
  return !/leaver|last-wager/.test(await page.content());
});

expectedToFail("after another's sign-in, Back leaves an earlier search's subject out of the address", async (t) => {
  const page = await signIn(t, key, "#verdicts?subject=ann");
  await page.getByLabel("Subject").fill("bea");
  await page.keyboard.press("Enter");
  await page.waitForFunction(() => location.hash.includes("bea"));
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("API key").fill(otherKey);
  await page.keyboard.press("Enter");
  await page.getByText("Checks a second").first().waitFor();
  await page.goBack();
  return !(await page.evaluate(() => location.hash)).includes("subject=ann");
});

expectedToFail("after Back, a list that is over 50 verdicts behind catches up", async (t) => {
  await saveVerdict("early", "opened");
  const page = await signIn(t, key, "#verdicts");
  await page.getByRole("row").filter({ hasText: "early" }).getByRole("link").first().click();
  await page.getByRole("definition").getByText("opened").waitFor();
  for (let n = 0; n < 60; n++) await saveVerdict("regular", `later-${n}`);
  await page.goBack();
  await cell(page, "later-59").or(page.getByText("There may be newer ones.")).first().waitFor();
  return cell(page, "later-59").isVisible();
});

expectedToFail("a search for flagged servers in DE finds none of another region", async (t) => {
  const page = await signIn(t, key, "");
  const servers = ["DE", "FR"].map((region) => ({ name: `in-${region}`, region, site: "Main", state: "outside", flagged: true }));
  await page.route("**/v1/fleet/status*", (route) => route.fulfill({ json: { states: { outside: 2 }, flagged: 2, sites: [], servers, outages: [] } }));
  await page.getByRole("link", { name: "servers" }).click();
  await cell(page, "in-FR").waitFor();
  await page.getByRole("searchbox", { name: "Find a server" }).fill("flagged DE");
  await page.waitForFunction(() => location.hash.includes("find=flagged"));
  return !(await cell(page, "in-FR").isVisible());
});

expectedToFail("the list of servers says within 10 s that the ledger is down", async (t) => {
  const page = await signIn(t, key, "#servers");
  await page.getByText("No server was found.").waitFor();
  freeze(t, "replica-1", "replica-2");
  await sleep(10_000);
  return page.getByRole("alert").getByText("ledger").first().isVisible();
});
