// The console in internal/coordinator/console, used through its page.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test, type TestContext } from "node:test";

import type { Page } from "playwright-core";

import { launch } from "./chromium.js";
import { denver, inRepository, Lab, region, tenant } from "./lab.js";

const lab = await Lab.start();
after(() => lab.stop());
const browser = await launch();
after(() => browser.close());
const { env, config } = await lab.at(denver);
const origin = config.urls[0] ?? "";
const tenantKey = config.apiKey;

const markup = `<b id=x>&amp;"/#</b>`;

function regioncheck(key: string, args: string[], input = ""): string {
  const options = { env: { ...env, REGIONCHECK_API_KEY: key }, input, encoding: "utf8", stdio: "pipe" } as const;
  return execFileSync(inRepository("bin/regioncheck"), args, options).trim();
}

function newKey(...args: string[]): { id: string; secret: string } {
  return JSON.parse(regioncheck(lab.adminKey, ["api-keys", "create", "--json", ...args])) as { id: string; secret: string };
}

/** Signs in. The test fails if the page breaks its policy, throws, asks anyone else, or puts the key in an address. */
async function signIn(t: TestContext, key: string, view = ""): Promise<Page> {
  const profile = await browser.newContext({ ignoreHTTPSErrors: true });
  const page = await profile.newPage();
  const faults: string[] = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => /Content.Security.Policy/.test(message.text()) && faults.push(message.text()));
  page.on("request", (request) => (!request.url().startsWith(origin) || request.url().includes(key)) && faults.push(request.url()));
  t.after(async () => {
    assert.ok(!page.url().includes(key));
    await profile.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(`${origin}/console/${view}`);
  await page.getByLabel("API key").fill(key);
  await page.keyboard.press("Enter");
  return page;
}

async function tabs(page: Page): Promise<string[]> {
  await page.getByRole("button", { name: "Sign out" }).waitFor();
  return page.locator("nav a").allTextContents();
}

test("a key is needed, lasts through a reload, and is forgotten on signing out", async (t) => {
  await (await signIn(t, "rck_wrong")).getByText("The API key is unknown or revoked.").waitFor();
  await (await signIn(t, "clé secrète")).getByText("That is not an API key.").waitFor();

  const page = await signIn(t, ` ${tenantKey} `);
  await page.getByText("Checks a second").first().waitFor();
  await page.reload();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("API key").waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length + document.cookie.length), 0);
});

test("each key is offered what its scopes allow", async (t) => {
  assert.deepEqual(await tabs(await signIn(t, tenantKey)), ["overview", "fleet", "verdicts"]);
  assert.deepEqual(await tabs(await signIn(t, newKey("--scope", "monitor").secret, "#verdicts")), ["overview", "verifiers"]);
  assert.deepEqual(await tabs(await signIn(t, newKey("--tenant", tenant, "--scope", "check").secret)), []);

  const admin = await signIn(t, lab.adminKey, "#verdicts");
  await admin.getByText("Choose a tenant").waitFor();
  await admin.getByLabel("Tenant").selectOption(tenant);
  await admin.getByRole("cell", { name: "alice" }).first().waitFor();
});

test("a verdict is listed and drawn, and its subject stays text", async (t) => {
  regioncheck(tenantKey, ["check", region, "--subject", markup]);
  const page = await signIn(t, newKey("--tenant", tenant, "--scope", "audit", "--label", markup).secret, "#verdicts");
  await page.getByRole("row").filter({ hasText: markup }).getByRole("link").click();
  const picture = page.getByRole("img", { name: `CONFIRMED in ${region}.` });
  await picture.getByText(`Subject: ${markup}`).waitFor();
  await page.locator(".account").getByText(markup).waitFor();
  assert.equal(await page.locator("#x").count(), 0);

  await page.getByLabel("Challenge").fill(markup);
  await page.keyboard.press("Enter");
  await page.getByRole("alert").getByText("is not a challenge's id").waitFor();
  assert.equal(await page.locator("#x").count(), 0);
});

test("a fleet is shown by site, and a site's name stays text", async (t) => {
  const row = (name: string, site: string) => `${name},${region},"${site.replaceAll('"', '""')}",${denver.lat},${denver.lon}\n`;
  regioncheck(tenantKey, ["fleet", "enrol", "-"], "name,country,site,lat,lon\n" + row("a", markup) + row("b", markup));
  const page = await signIn(t, tenantKey, "#fleet");
  await page.locator(".map text").getByText(markup).waitFor();
  await page.getByRole("link", { name: markup }).click();
  await page.getByRole("heading", { name: `Servers at ${markup}` }).waitFor();
  await page.getByRole("row").filter({ hasText: "silent" }).nth(1).waitFor();
  assert.equal(await page.locator("#x").count(), 0);
});

test("the page follows the cluster, and says when it cannot", async (t) => {
  const key = newKey("--scope", "monitor");
  const page = await signIn(t, key.secret);
  await page.locator(".tile", { hasText: "in service" }).getByText("5 of 5").waitFor();
  await page.locator(".chart rect.good").first().waitFor();

  regioncheck(lab.adminKey, ["verifiers", "drain", "abq-1", "--force"]);
  await page.getByText(`nobody can be confirmed there: ${region}`).waitFor();
  await page.getByRole("link", { name: "verifiers" }).click();
  await page.locator(".map text").getByText("Wichita").waitFor();
  await page.getByRole("searchbox").fill("draining");
  await page.locator(".map text").getByText("Wichita").waitFor({ state: "detached" });
  assert.deepEqual(await page.locator("td:first-child").allTextContents(), ["abq-1"]);

  await page.context().setOffline(true);
  await page.locator(".stale").waitFor();
  await page.getByRole("alert").getByText("The coordinator cannot be reached").waitFor();
  await page.context().setOffline(false);
  regioncheck(lab.adminKey, ["api-keys", "revoke", key.id]);
  await page.getByLabel("API key").waitFor();
});

test("the page's policy stops a script that is not one of its files", async () => {
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(`${origin}/console`);
  await assert.rejects(page.addScriptTag({ content: "document.title = 'ran'" }), /Content.Security.Policy/);
  assert.equal(await page.title(), "regioncheck console");
});
