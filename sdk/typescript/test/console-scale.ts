// The console beside 400 verifiers and 9,000 servers. It needs about 8 GB, so only .ci/run plays it.
// With $PICTURES set, it leaves screenshots in that folder.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { after, test, type TestContext } from "node:test";

import type { Page } from "playwright-core";

import { launch } from "./chromium.js";
import { assertReadable, freeze, openConsole, picture } from "./console.js";
import { inRepository } from "./lab.js";

const lab = spawn(inRepository("bin/regionlab"), ["fleet", "--stay", "--play=", "--slow", "20", "--interval", "45s"], { stdio: ["ignore", "pipe", "inherit"] });
const closed = once(lab, "close");
after(() => lab.kill() && closed);
const env: Partial<Record<string, string>> = {};
let url = "";
for await (const line of createInterface(lab.stdout)) {
  const [, name = "", value] = /^export (\w+)=(.*)/.exec(line) ?? [];
  env[name] = value;
  if ((url = /^The console is at (\S+)/.exec(line)?.[1] ?? "")) break;
}
assert.ok(url, "the lab did not start");
const browser = await launch();
after(() => browser.close());

function signIn(t: TestContext, view: string, width: number): Promise<Page> {
  return openConsole(t, browser, url + view, env.REGIONCHECK_ADMIN_KEY ?? "", width);
}

async function look(page: Page, name: string): Promise<void> {
  await picture(page, name);
  await assertReadable(page);
}

for (const width of [1400, 390]) {
  test(`compliance finds the misplaced servers first, at ${width} px`, async (t) => {
    const page = await signIn(t, "#servers?tenant=cobalt", width);
    const rows = page.locator(".long tbody tr");
    await page.locator(".map > svg").waitFor();
    assert.match(await rows.first().innerText(), /outside|unconfirmed/);
    await look(page, "servers");

    await page.getByLabel("State").selectOption("all");
    await page.getByText("The first 100 of 9,000.").waitFor();
    await page.getByRole("button", { name: "Show more" }).click();
    assert.equal(await rows.count(), 200);
    const name = await rows.last().locator("strong").innerText();
    await page.getByRole("searchbox", { name: "Find a server" }).fill(name);
    assert.ok((await rows.count()) < 200);
    await page.reload();
    await rows.filter({ hasText: name }).first().getByRole("link").click();
    await page.getByRole("img", { name: "A closer look" }).waitFor();
    await look(page, "verdict");
    await page.getByRole("definition").getByRole("link", { name }).click();
    await page.getByText("found in all.").waitFor();
    await look(page, "search");
  });

  test(`an operator sees one verifier of 400 and one replica fail, at ${width} px`, async (t) => {
    freeze(t, "den-1", "replica-3");
    const page = await signIn(t, "", width);
    await page.getByText("den-1 (Denver)").waitFor();
    await page.getByText("replica-3: does not answer.").waitFor();
    await page.locator(".map > svg").waitFor();
    await look(page, "overview");
    await page.getByRole("link", { name: "verifiers" }).click();
    await page.locator("tbody tr").nth(399).waitFor();
    await page.getByRole("searchbox").fill("down");
    await page.getByRole("cell", { name: "den-1" }).waitFor();
    await page.locator(".map > svg").waitFor();
    await look(page, "verifiers");
  });
}
