// The console follows what changes around it, and keeps the reader's place and focus. For the list of verdicts the tests answer in
// place of the log, so that they can say what has arrived by each refresh.

import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Page } from "playwright-core";

import { launch, launchFirefox } from "./chromium.js";
import { assertReadable, freeze, openConsole, picture, toolsFor } from "./console.js";
import { denver, Lab, region, tenant } from "./lab.js";

const lab = await Lab.start();
after(() => lab.stop());
const { origin, key, regioncheck, newKey, saveVerdict } = toolsFor(lab, lab.direct());

/** No double can tell the sequence numbers after this one apart. */
const firstSeq = 1n << 60n;

/** A log whose verdicts have the contexts 1 to `length`. */
class Log {
  length = 200;
  /** The most verdicts that a page holds. A busy ledger gives short ones. */
  pageLength = 50;
  fits = (n: number) => n > 0;

  page(query: URLSearchParams) {
    const cursor = BigInt(query.get("after") ?? 0);
    const top = cursor ? Number(cursor - firstSeq) - 1 : this.length;
    const read = Array.from({ length: Math.min(top, this.pageLength, Number(query.get("limit"))) }, (_, i) => top - i);
    const last = read.at(-1) ?? 1;
    const at = (n: number) => new Date(Date.UTC(2027, 0, 1, 0, 0, n)).toISOString();
    const verdict = (n: number) => ({ challenge: `c${n}`, context: `#${n}#`, subject: "ann", region, outcome: "INCONCLUSIVE", why: "Too few.", saved_at: at(n) });
    return { verdicts: read.filter(this.fits).map(verdict), reached: at(last), older: last > 1 ? String(firstSeq + BigInt(last)) : undefined };
  }
}

const rowOf = (page: Page, n: number) => page.locator(`tr[data-key="c${n}"]`);
const linkOf = (page: Page, n: number) => rowOf(page, n).getByRole("link").first();
const topOf = async (page: Page, n: number) => (await rowOf(page, n).boundingBox())?.y ?? NaN;
const focused = (page: Page) => page.evaluate(() => document.activeElement?.tagName);

/** The rows, with each unbroken run as NEWEST-OLDEST. */
async function runs(page: Page): Promise<string> {
  const keys = await page.locator("tbody tr").evaluateAll((rows) => rows.map((row) => Number(row.dataset.key?.slice(1))));
  const word = (n: number, i: number) => (isNaN(n) ? " gap " : (keys[i - 1] === n + 1 ? "" : `${n}-`) + (keys[i + 1] === n - 1 ? "" : `${n};`));
  return keys.map(word).join("");
}

const browsers = { Chromium: await launch(), Firefox: await launchFirefox() };

for (const [engine, browser] of Object.entries(browsers)) {
  after(() => browser.close());
  const signIn = (t: TestContext, secret: string, view = "", width?: number) => openConsole(t, browser, `${origin}/console/${view}`, secret, width);

  /** Opens the list, with its pause between refreshes cut short. */
  async function openList(t: TestContext, log: Log, width?: number): Promise<Page> {
    const page = await signIn(t, key, "#servers", width);
    await page.getByText("No server was found.").waitFor();
    await page.evaluate(() => {
      const real = setTimeout.bind(window) as (...args: unknown[]) => number;
      Object.assign(window, { setTimeout: (then: unknown, ms: number, ...rest: unknown[]) => real(then, ms === 10_000 ? 200 : ms, ...rest) });
    });
    await page.route(/console\/verdicts\?/, (route) => route.fulfill({ json: log.page(new URL(route.request().url()).searchParams) }));
    await page.route("**/console/removed", (route) => route.fulfill({ json: [] }));
    await page.getByRole("link", { name: "verdicts" }).click();
    await page.getByText(/^50 found|found in all/).waitFor();
    return page;
  }

  async function arrive(page: Page, log: Log, more: number): Promise<void> {
    log.length += more;
    await rowOf(page, log.length).waitFor();
  }

  test(`${engine}: after Back to a row that was looked further back for, the list follows and the row keeps its place`, async (t) => {
    const log = new Log();
    const page = await openList(t, log);
    await page.getByRole("button", { name: "Look further back" }).click();
    await linkOf(page, 125).evaluate((link) => link.scrollIntoView({ block: "center" }));
    const top = await topOf(page, 125);
    await linkOf(page, 125).click();
    await page.getByText("is not a challenge's id").waitFor();
    await page.evaluate(() => history.back());
    await linkOf(page, 125).and(page.locator(":focus")).waitFor();
    for (const [more, rows] of [[300, "500-451; gap 200-101;"], [300, "800-751; gap 200-101;"], [20, "820-751; gap 200-101;"]] as const) {
      await arrive(page, log, more);
      assert.equal(await runs(page), rows);
      assert.ok(Math.abs((await topOf(page, 125)) - top) < 2);
    }
    assert.equal(await linkOf(page, 125).and(page.locator(":focus")).count(), 1);

    // Once the reader has left the old rows, they go.
    await page.getByLabel("Subject").click();
    await page.evaluate(() => scrollTo(0, 0));
    await arrive(page, log, 300);
    assert.equal(await runs(page), "1120-1071;");
  });

  test(`${engine}: a reader of older rows is told of newer ones`, async (t) => {
    const log = new Log();
    const page = await openList(t, log);
    const notice = page.getByRole("button", { name: "Newer verdicts are above" });
    await linkOf(page, 151).focus();
    await arrive(page, log, 3);
    await notice.waitFor();
    await picture(page, `newer-${engine}`);
    await notice.click();
    await notice.waitFor({ state: "hidden" });
    assert.ok((await topOf(page, 203)) > 0);
  });

  test(`${engine}: a subject with spaces is found, and its verdict's link outlasts a new key and the choice of a tenant`, async (t) => {
    const [subject, first] = [` padded-${engine} `, newKey("--tenant", tenant, "--scope", "audit")];
    await saveVerdict(subject, `wager-${engine}`);
    const page = await signIn(t, first.secret, "#verdicts?subject=nobody+");
    await page.getByText("The subject begins or ends with a space").waitFor();
    await page.getByLabel("Subject").fill(subject);
    await page.keyboard.press("Enter");
    await page.getByRole("cell").getByRole("link").first().click();
    const showsIt = (shown: Page) => shown.getByRole("definition").getByText(`wager-${engine}`).waitFor();
    await showsIt(page);
    regioncheck(lab.adminKey, ["api-keys", "revoke", first.id]);
    await page.getByLabel("API key").fill(key);
    await page.keyboard.press("Enter");
    await showsIt(page);

    const admin = await signIn(t, lab.adminKey, new URL(page.url()).hash.split("?")[0]);
    await admin.getByLabel("Tenant").selectOption(tenant);
    await showsIt(admin);
  });

  test(`${engine}: a long site's name leaves room for its figures at 320 px`, async (t) => {
    const page = await signIn(t, key, "#verdicts", 320);
    const sites = [{ site: "Denver-Tech-Center-Building-Fourteen-North", region, position: denver, states: { confirmed: 1200, silent: 62 }, flagged: 62 }];
    await page.route("**/v1/fleet/status*", (route) => route.fulfill({ json: { states: {}, flagged: 62, sites, servers: [], outages: [] } }));
    await page.getByRole("link", { name: "servers" }).click();
    await page.getByRole("cell", { name: "62", exact: true }).waitFor();
    await picture(page, `long-site-${engine}`);
    await assertReadable(page);
  });

  test(`${engine}: a sign-in says that it is waiting for a coordinator that hangs`, async (t) => {
    const page = await signIn(t, "rck_wrong");
    await page.getByText("The API key is unknown or revoked.").waitFor();
    await page.route("**/v1/console/key", () => undefined);
    await page.getByLabel("API key").fill(key);
    await page.keyboard.press("Enter");
    await page.getByText("Waiting for the coordinator to answer.").waitFor();
  });

  test(`${engine}: a list of short pages follows, and a gap leads to what it lacks`, async (t) => {
    const log = Object.assign(new Log(), { pageLength: 7 });
    const page = await openList(t, log, 320);
    await arrive(page, log, 30);
    assert.equal(await runs(page), "230-151;");
    await arrive(page, log, 300);
    assert.equal(await runs(page), "530-481;");
    await linkOf(page, 500).focus();
    await arrive(page, log, 300);
    assert.equal(await runs(page), "830-781; gap 530-481;");
    await assertReadable(page);
    await page.getByRole("link", { name: "Search from here back" }).click();
    await page.waitForFunction(() => location.hash.includes("to="));
    assert.equal(await page.getByLabel("Before, UTC").inputValue(), "2027-01-01T00:13:02");
  });

  test(`${engine}: a search keeps what it has found while other verdicts arrive, and says what it has not read`, async (t) => {
    const log = Object.assign(new Log(), { fits: (n: number) => n === 190 || n === 800 });
    const page = await openList(t, log);
    log.length += 300;
    await page.getByText("1 found. Some may be missing").waitFor();
    assert.equal(await runs(page), " gap 190-190;");
    await arrive(page, log, 300);
    assert.equal(await runs(page), "800-800; gap 190-190;");
    await picture(page, `${engine}-gap`);
  });

  test(`${engine}: a list that cannot be refreshed says why where the reader is, and follows no redirect`, async (t) => {
    const page = await openList(t, new Log());
    await rowOf(page, 151).scrollIntoViewIfNeeded();
    await page.route("**/console/removed", (route) => route.fulfill({ status: 307, headers: { Location: `${origin}/v1/console/key` } }));
    const reason = page.getByRole("alert").getByText("The coordinator cannot be reached");
    const top = (await reason.boundingBox())?.y ?? NaN;
    assert.ok(top >= 0 && top < 100 && (await page.evaluate(() => scrollY > 100)));
  });

  test(`${engine}: the focus outlasts a sign-in, a list's end and its row`, async (t) => {
    const signedIn = await signIn(t, key);
    await signedIn.getByText("Checks a second").first().waitFor();
    assert.equal(await focused(signedIn), "MAIN");

    const log = Object.assign(new Log(), { length: 60 });
    const page = await openList(t, log);
    await page.getByRole("button", { name: "Look further back" }).press("Enter");
    await page.getByText("60 found in all.").waitFor();
    await arrive(page, log, 1);
    assert.equal(await focused(page), "BUTTON");

    await linkOf(page, 30).focus();
    await page.route("**/console/removed", (route) => route.fulfill({ json: (route.request().postDataJSON() as string[] | null)?.map((id) => ({ gone: id === "c30" })) ?? [] }));
    log.fits = (n) => n !== 30;
    await rowOf(page, 30).waitFor({ state: "detached" });
    assert.equal(await page.locator(":focus > table").count(), 1);
  });

  test(`${engine}: the focus is not hidden under a table's heading`, async (t) => {
    const page = await signIn(t, key);
    const server = (_: unknown, n: number) => ({ name: `s${n}`, region, site: "den", state: "silent", flagged: true, challenge: `c${n}` });
    const json = { states: {}, flagged: 101, sites: [], servers: Array.from({ length: 101 }, server), outages: [] };
    await page.route("**/v1/fleet/status*", (route) => route.fulfill({ json }));
    await page.getByRole("link", { name: "servers" }).click();
    await page.getByRole("button", { name: "Show more" }).press("Enter");
    await page.getByText("101 in all.").waitFor();
    for (let n = 0; n < 40; n++) {
      await page.keyboard.press("Shift+Tab");
      await page.waitForFunction(() => {
        const link = document.querySelector("tr a:focus")?.getBoundingClientRect();
        return link && link.top >= (document.querySelector(".long th")?.getBoundingClientRect().bottom ?? NaN);
      });
    }
  });

  test(`${engine}: a link that the key cannot read says so, and opens with the next key`, async (t) => {
    await saveVerdict(`linked-${engine}`, "");
    regioncheck(lab.adminKey, ["tenants", "add", `other-${engine.toLowerCase()}`]);
    const [monitor, stranger] = [newKey("--scope", "monitor").secret, newKey("--tenant", `other-${engine.toLowerCase()}`, "--scope", "audit").secret];
    const page = await signIn(t, monitor, `#verdicts?tenant=${tenant}&subject=linked-${engine}&region=${region.toLowerCase()}`);
    for (const [refusal, next] of [["This link needs a key with the scope audit or admin.", stranger], [`This link is for the tenant ${tenant}`, key]] as const) {
      await page.getByText(refusal).waitFor();
      await page.getByRole("button", { name: "Sign out" }).click();
      await page.getByLabel("API key").fill(next);
      await page.keyboard.press("Enter");
    }
    await page.getByRole("cell", { name: `linked-${engine}` }).waitFor();
    await page.getByRole("button", { name: "Sign out" }).click();
    assert.equal(await page.evaluate(() => location.hash), "");
    await (await signIn(t, stranger, `#overview?tenant=${tenant}`)).getByText(`This link is for the tenant ${tenant}`).waitFor();
  });

  test(`${engine}: an admin is offered a new tenant, and can read every view at 320 px`, async (t) => {
    const page = await signIn(t, lab.adminKey, "#verdicts", 320);
    await page.getByText("Choose a tenant").waitFor();
    const name = `a-new-tenant-with-a-long-name-${engine.toLowerCase()}`;
    regioncheck(lab.adminKey, ["tenants", "add", name]);
    await page.getByLabel("Tenant").selectOption(name);
    const shows = {
      verdicts: page.getByText("No verdict was found."),
      servers: page.getByText("No server was found."),
      verifiers: page.locator(".map > svg"),
      overview: page.getByRole("cell", { name: /^replica-1 \d+\.\d+\.\d+/ }),
    };
    for (const [view, sign] of Object.entries(shows)) {
      await page.getByRole("link", { name: view }).click();
      await sign.waitFor();
      await picture(page, `${engine}-admin-${view}`);
      await assertReadable(page);
    }
  });
}

test("servers that have no agent stay silent while a verifier is down", { timeout: 120_000 }, async (t) => {
  regioncheck(lab.adminKey, ["tenants", "add", "agentless"]);
  const { secret } = newKey("--tenant", "agentless", "--scope", "audit,fleet");
  regioncheck(secret, ["fleet", "enrol", "-"], `name,country,site,lat,lon\nidle,${region},den,${denver.lat},${denver.lon}\n`);
  const page = await openConsole(t, browsers.Chromium, `${origin}/console/#servers`, secret);
  const row = page.getByRole("row").filter({ hasText: "idle" });
  await row.waitFor();
  freeze(t, "den-1");
  // The view itself would read the status only twice a minute.
  while (!(await page.getByText(`The service has been failing to check servers in ${region}`).isVisible())) {
    await sleep(1000);
    await page.reload();
    await row.waitFor();
  }
  assert.match(await row.innerText(), /silent/);
});
