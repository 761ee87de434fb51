// What the console's tests share.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import type { TestContext } from "node:test";

import type { Browser, Page } from "playwright-core";

/** Signs in. The test fails if the page breaks its policy, throws, asks anyone else, or puts the key in an address. */
export async function openConsole(t: TestContext, browser: Browser, url: string, key: string, width = 1400): Promise<Page> {
  const { origin } = new URL(url);
  const profile = await browser.newContext({ ignoreHTTPSErrors: true, viewport: { width, height: 900 } });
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
  await page.goto(url);
  await page.getByLabel("API key").fill(key);
  await page.keyboard.press("Enter");
  return page;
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

/** Fails if the page or a list in it scrolls, or if any text is drawn smaller than 9 px. */
export async function assertReadable(page: Page): Promise<void> {
  const faults = await page.evaluate(() => {
    const cut = Array.from(document.querySelectorAll("html, .card, .scroll"), (box) =>
      box.scrollWidth > box.clientWidth + 1 || (box !== document.documentElement && box.scrollHeight > box.clientHeight + 1) ? `cut off: ${box.textContent.slice(0, 60)}` : "",
    );
    const small = Array.from(document.querySelectorAll("text"), (text) =>
      parseFloat(getComputedStyle(text).fontSize) * (text.getScreenCTM()?.a ?? 1) < 9 ? `small: ${text.textContent}` : "",
    );
    return [...cut, ...small].filter(Boolean);
  });
  assert.deepEqual(faults, []);
}
