// What the console's tests share.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import type { TestContext } from "node:test";

import type { Browser, Page } from "playwright-core";

import { inRepository, type Lab, type Place, region } from "./lab.js";

/** What the tests do beside the page, as the lab's tenant at one place. */
export function toolsFor(lab: Lab, { env, config, client }: Place) {
  const regioncheck = (key: string, args: string[], input = "") => {
    const options = { env: { ...env, REGIONCHECK_API_KEY: key }, input, encoding: "utf8", stdio: "pipe" } as const;
    return execFileSync(inRepository("bin/regioncheck"), args, options).trim();
  };
  return {
    origin: config.urls[0] ?? "",
    key: config.apiKey,
    regioncheck,
    newKey: (...args: string[]) => JSON.parse(regioncheck(lab.adminKey, ["api-keys", "create", "--json", ...args])) as { id: string; secret: string },
    /** Saves a verdict with no reports. */
    saveVerdict: async (subject: string, context: string, more: object = {}) => {
      const { token } = await client.challenge({ region, subject, context, subject_key: "ed25519:11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo", ...more });
      await client.submit({ token, reports: [] });
    },
  };
}

/** The hash of `body {}`, a style that Playwright adds to the page for a screenshot in Firefox. */
const screenshotStyle = "sha256-YjaKGiklmzC6wjXA513HAMmzus8VE61XCOT+SmwNZWA=";

/** Signs in. The test fails if the page breaks its policy, throws, asks anyone else, or puts the key in an address. */
export async function openConsole(t: TestContext, browser: Browser, url: string, key: string, width = 1400): Promise<Page> {
  const { origin } = new URL(url);
  const profile = await browser.newContext({ ignoreHTTPSErrors: true, viewport: { width, height: 900 } });
  const page = await profile.newPage();
  const faults: string[] = [];
  page.on("pageerror", (error) => !error.message.includes(screenshotStyle) && faults.push(error.message));
  page.on("console", (message) => /Content.Security.Policy/.test(message.text()) && !message.text().includes(screenshotStyle) && faults.push(message.text()));
  page.on("request", (request) => (!request.url().startsWith(origin) || request.url().includes(key)) && faults.push(request.url()));
  t.after(async () => {
    assert.ok(!page.url().includes(key));
    await profile.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(url);
  await page.getByLabel("API key").fill(key);
  await page.keyboard.press("Enter");
  return page;
}

/** Leaves a screenshot in the folder $PICTURES, if that is set. */
export async function picture(page: Page, name: string): Promise<void> {
  if (process.env.PICTURES) await page.screenshot({ path: `${process.env.PICTURES}/${name}-${page.viewportSize()?.width ?? 0}.png`, fullPage: true });
}

/** Freezes nodes of the lab that this process started, until the function that it returns is called or the test ends. */
export function freeze(t: TestContext, ...nodes: string[]): () => void {
  const children = (parents: string[], pattern: string) => execFileSync("pgrep", ["-P", parents.join(), "-f", pattern], { encoding: "utf8" }).trim().split("\n");
  const pids = nodes.flatMap((node) => children(children([String(process.pid)], "regionlab"), `/${node}/credentials`)).map(Number);
  const thaw = () => pids.forEach((pid) => process.kill(pid, "SIGCONT"));
  t.after(thaw);
  pids.forEach((pid) => process.kill(pid, "SIGSTOP"));
  return thaw;
}

/** Fails if anything scrolls sideways, if a list scrolls on a narrow page, or if any text is drawn smaller than 9 px. */
export async function assertReadable(page: Page): Promise<void> {
  const faults = await page.evaluate(() => {
    const cut = Array.from(document.querySelectorAll("html, .card, .scroll"), (box) =>
      box.scrollWidth > box.clientWidth + 1 || (innerWidth < 1000 && box !== document.documentElement && box.scrollHeight > box.clientHeight + 1) ? `cut off: ${box.textContent.slice(0, 60)}` : "",
    );
    const small = Array.from(document.querySelectorAll("text"), (text) =>
      parseFloat(getComputedStyle(text).fontSize) * (text.getScreenCTM()?.a ?? 1) < 9 ? `small: ${text.textContent}` : "",
    );
    return [...cut, ...small].filter(Boolean);
  });
  assert.deepEqual(faults, []);
}
