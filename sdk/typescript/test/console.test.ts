// The console in internal/coordinator/console, used through its page.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { after, test, type TestContext } from "node:test";

import type { Page } from "playwright-core";

import { launch } from "./chromium.js";
import { assertReadable, freeze, openConsole, picture, toolsFor } from "./console.js";
import { denver, inRepository, Lab, region, tenant } from "./lab.js";

const lab = await Lab.start();
after(() => lab.stop());
const browser = await launch();
after(() => browser.close());
const { origin, key: tenantKey, regioncheck, newKey, saveVerdict } = toolsFor(lab, await lab.at(denver));

const markup = `<b id=x>&amp;"/#</b>`;

function signIn(t: TestContext, key: string, view = "", width?: number): Promise<Page> {
  return openConsole(t, browser, `${origin}/console/${view}`, key, width);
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
  assert.deepEqual(await tabs(await signIn(t, tenantKey)), ["overview", "servers", "verdicts"]);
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
  await page.getByRole("row").filter({ hasText: markup }).getByRole("link").first().click();
  await page.getByRole("img", { name: "The region and the verifiers" }).waitFor();
  await page.getByRole("definition").getByText(markup).waitFor();
  await page.locator(".account").getByText(markup).waitFor();
  assert.equal(await page.locator("#x").count(), 0);

  // The link names its tenant, so it opens for an admin, and says why it does not for another tenant.
  const { hash } = new URL(page.url());
  const phone = await signIn(t, lab.adminKey, hash, 390);
  await phone.getByRole("img", { name: "A closer look" }).waitFor();
  await phone.getByText("A holder of the key was inside the region.").waitFor();
  await assertReadable(phone);
  regioncheck(lab.adminKey, ["tenants", "add", "other"]);
  await (await signIn(t, newKey("--tenant", "other", "--scope", "audit").secret, hash)).getByText(`This link is for the tenant ${tenant}`).waitFor();

  await page.goBack();
  await page.getByLabel("Challenge").fill(markup);
  await page.keyboard.press("Enter");
  await page.getByRole("alert").getByText("is not a challenge's id").waitFor();
  assert.equal(await page.locator("#x").count(), 0);
});

test("support finds an old check by subject or context, and Back keeps their place", async (t) => {
  await saveVerdict("bettor", "wager-1");
  for (let n = 0; n < 120; n++) await saveVerdict("regular", `later-${n}`);
  const page = await signIn(t, tenantKey, "#verdicts");
  const search = async (values: Record<string, string>) => {
    for (const [label, value] of Object.entries(values)) await page.getByLabel(label).fill(value);
    await page.keyboard.press("Enter");
  };
  await search({ Context: "wager-1" });
  await page.getByText("1 found in all.").waitFor();
  await page.getByRole("row").filter({ hasText: "bettor" }).getByText("Too few verifiers").waitFor();
  await search({ Context: "", "Before, UTC": "2020-01-01T00:00" });
  await page.getByText("No verdict was found.").waitFor();

  await search({ "Before, UTC": "", Subject: "regular" });
  for (const count of [50, 100]) {
    await page.getByText(`${count} found, back to`).waitFor();
    await page.getByRole("button", { name: "Look further back" }).click();
  }
  await page.getByText("120 found in all.").waitFor();
  const link = page.getByRole("row").filter({ hasText: "later-5" }).last().getByRole("link").first();
  await link.focus();
  const place = await page.evaluate(() => scrollY);
  assert.ok(place > 0);
  await page.keyboard.press("Enter");
  await page.getByRole("definition").getByText("later-5").waitFor();
  await page.goBack();
  await link.and(page.locator(":focus")).waitFor();
  assert.equal(await page.evaluate(() => scrollY), place);
  await page.reload();
  assert.equal(await page.getByLabel("Subject").inputValue(), "regular");
});

test("an erased subject's verdict keeps its place, and says who erased it", async (t) => {
  await saveVerdict("leaver", "last-wager");
  const eraser = newKey("--tenant", tenant, "--scope", "erase");
  const erase = ["audit", "erase", "--subject", "leaver", "--yes"];
  assert.throws(() => regioncheck(tenantKey, erase), /lacks the scope "erase"/);
  regioncheck(eraser.secret, erase);
  const page = await signIn(t, tenantKey, "#verdicts");
  await page.getByRole("row").filter({ hasText: `by the API key ${eraser.id}` }).getByRole("link").click();
  await page.getByRole("definition").getByText("erased").waitFor();
  assert.doesNotMatch(await page.content(), /leaver|last-wager|Where the key could be/);
  await assertReadable(page);
});

test("after Back, the form is for the rows beside it", async (t) => {
  for (const subject of ["ann", "bea"]) await saveVerdict(subject, "");
  const page = await signIn(t, tenantKey, "#verdicts?subject=ann&outcome=INCONCLUSIVE");
  await page.getByRole("cell", { name: "ann" }).waitFor();
  await page.getByLabel("Outcome").selectOption("");
  await page.getByLabel("Subject").fill("bea");
  await page.keyboard.press("Enter");
  await page.getByRole("cell", { name: "bea" }).waitFor();
  await page.goBack();
  await page.getByRole("cell", { name: "ann" }).waitFor();
  assert.deepEqual([await page.getByLabel("Subject").inputValue(), await page.getByLabel("Outcome").inputValue()], ["ann", "INCONCLUSIVE"]);
});

test("an open verdict forgets a subject that is erased, and a revoked key is signed out wherever it is", async (t) => {
  await saveVerdict("quitter", "final-wager");
  const key = newKey("--tenant", tenant, "--scope", "audit,erase");
  const [page, list] = [await signIn(t, key.secret, "#verdicts?subject=quitter"), await signIn(t, key.secret, "#verdicts")];
  await list.getByRole("cell").getByRole("link").first().focus();
  await page.getByRole("cell").getByRole("link").first().click();
  await page.getByRole("definition").getByText("quitter").waitFor();
  regioncheck(key.secret, ["audit", "erase", "--subject", "quitter", "--yes"]);
  await page.getByRole("definition").getByText("erased").waitFor();
  assert.doesNotMatch(await page.content(), /quitter|final-wager|Where the key could be/);
  regioncheck(lab.adminKey, ["api-keys", "revoke", key.id]);
  for (const each of [page, list]) await each.getByLabel("API key").waitFor();
});

test("a reason names the verifier that a verdict rests on, and can be read at any width", async (t) => {
  const north = await lab.at({ lat: 40.7, lon: -105 });
  const args = ["check", region, "--subject", "a-bettor-with-a-long-name-0123456789", "--context", "wager-0123456789-0123456789-0123456789"];
  // A busy machine may give another reason.
  const restsOnOne = () => spawnSync(inRepository("bin/regioncheck"), args, { env: north.env, encoding: "utf8" }).stdout.includes("rests_on_one_verifier");
  assert.ok(Array.from({ length: 5 }).some(restsOnOne));
  for (const width of [390, 700, 768, 820, 1024, 1180]) {
    const page = await signIn(t, tenantKey, "#verdicts", width);
    const reason = page.getByRole("cell", { name: "does not hold without den-1" }).first();
    assert.ok(((await reason.boundingBox())?.width ?? 0) > 150, `at ${width} px`);
    await assertReadable(page);
  }
});

test("a verdict shows its decision, and that the device's position is only the tenant's word", async (t) => {
  await saveVerdict("traveller", "", { near_km: 300, device: { position: denver, accuracy_km: 0.05 }, reference: "pass" });
  const page = await signIn(t, tenantKey, "#verdicts?subject=traveller", 1024);
  await page.getByRole("row").filter({ hasText: "Decision: neither, as no distance was measured." }).getByRole("link").first().click();
  for (const text of ["neither, as no distance was measured", "within 300 km of the region", /^39.7392, -104.9903 ± 0.05 km, [\d.]+ km inside.*not measured/, /^pass$/]) {
    await page.getByRole("definition").getByText(text).waitFor();
  }
  await picture(page, "decision");
  await assertReadable(page);
});

test("the overview counts verdicts with a waiver apart", async (t) => {
  const page = await signIn(t, tenantKey);
  await page.getByText("Asks confirmed").waitFor();
  assert.equal(await page.locator(".tile", { hasText: "With a waiver" }).count(), 0);
  regioncheck(tenantKey, ["check", region, "--subject", "lenient", "--waive", "anchor"]);
  await page.locator(".tile", { hasText: "With a waiver" }).getByText("1 in 10 min").waitFor();
  await page.getByRole("columnheader", { name: "Waived" }).waitFor();
});

test("the overview names a verifier that is down and the region that suffers, and keeps the focus", async (t) => {
  const [operator, customer] = [await signIn(t, lab.adminKey, "", 390), await signIn(t, tenantKey)];
  await operator.getByText("5 of 5").first().waitFor();
  const asking = setInterval(() => void saveVerdict("bettor", "").catch(() => undefined), 100);
  t.after(() => clearInterval(asking));
  const link = customer.getByRole("link", { name: region });
  await link.focus();

  const thaw = freeze(t, "den-1");
  await operator.getByText("Verifier down: den-1 (Denver).").waitFor();
  await operator.getByText(`nobody can be confirmed there: ${region}`).waitFor();
  await assertReadable(operator);
  for (const page of [operator, customer]) await page.getByText(`less can be confirmed in ${region} (0% of its area, down from`).waitFor();
  await customer.getByRole("row").filter({ has: link }).getByText("verifiers down").waitFor({ timeout: 60_000 });
  await customer.getByText(`No check is being confirmed in ${region}.`).waitFor();
  await customer.locator(".tile", { hasText: "Asks confirmed" }).getByText("0%", { exact: true }).waitFor();
  assert.ok(await link.evaluate((element) => element === document.activeElement));
  thaw();
  await operator.getByText("Verifier down").waitFor({ state: "detached" });
  await customer.getByText("less can be confirmed").waitFor({ state: "detached" });
});

test("while the ledger is down, a reload and a new sign-in are told so, and go on once it is back", async (t) => {
  const page = await signIn(t, lab.adminKey);
  await page.getByRole("cell", { name: "leading" }).waitFor();
  const thaw = freeze(t, "replica-1", "replica-2");
  await page.getByText("This coordinator cannot reach the ledger").waitFor({ timeout: 60_000 });
  await page.reload();
  for (const each of [page, await signIn(t, lab.adminKey)]) {
    await each.getByText("This coordinator cannot reach the ledger").waitFor();
    assert.equal(await each.getByText("replica-1").count(), 0);
  }
  thaw();
  await page.getByRole("cell", { name: "leading" }).waitFor();
});

test("servers are shown by site, and a site's name stays text", async (t) => {
  const row = (name: string, site: string, lat = denver.lat) => `${name},${region},"${site.replaceAll('"', '""')}",${lat},${denver.lon}\n`;
  regioncheck(tenantKey, ["fleet", "enrol", "-"], "name,country,site,lat,lon\n" + row("a", markup) + row("b", markup) + row("c", "elsewhere", 37.5));
  const page = await signIn(t, tenantKey, "#fleet");
  const silent = page.locator(".tile", { hasText: "silent" }).locator("strong");
  await page.locator(".map text").getByText(markup).waitFor();
  await silent.getByText("3").waitFor();
  await page.getByRole("link", { name: markup }).click();
  await page.getByRole("heading", { name: `Servers at ${markup}` }).waitFor();
  await page.getByRole("row").filter({ hasText: "silent" }).nth(1).waitFor();
  assert.equal(await silent.textContent(), "2");
  assert.equal(await page.locator("#x").count(), 0);
});

test("a server that is flagged is shown even while it is confirmed", async (t) => {
  const page = await signIn(t, tenantKey);
  // A real one would take many checks of its data.
  const server = { region, site: "den", state: "confirmed" };
  const servers = [{ ...server, name: "sound", flagged: false }, { ...server, name: "suspect", flagged: true, cause: "slow_answers" }];
  await page.route("**/v1/fleet/status*", (route) => route.fulfill({ json: { states: { confirmed: 2 }, flagged: 1, sites: [], servers, outages: [] } }));
  await page.getByRole("link", { name: "servers" }).click();
  await page.getByRole("row").filter({ hasText: "suspect" }).getByText("confirmed, flagged").waitFor();
  await page.locator(".tile").getByText("1 flagged").waitFor();
  assert.equal(await page.getByText("sound").count(), 0);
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
