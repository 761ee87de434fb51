// Exclusion zones change every later verdict of their region, so they get a lab of their own.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { after, test } from "node:test";

import { launch } from "./chromium.js";
import { assertReadable, openConsole, toolsFor } from "./console.js";
import { denver, inRepository, Lab, region, tenant } from "./lab.js";

const lab = await Lab.start();
after(() => lab.stop());
const browser = await launch();
after(() => browser.close());
const place = await lab.at(denver);
const { origin, key, regioncheck } = toolsFor(lab, lab.direct());

/** A busy machine may not be confirmed at once. */
function confirm(subject: string, ...flags: string[]): void {
  const args = ["check", region, "--json", "--subject", subject, ...flags];
  const isConfirmed = () => spawnSync(inRepository("bin/regioncheck"), args, { env: place.env }).stdout.includes('"CONFIRMED"');
  assert.ok(Array.from({ length: 10 }).some(isConfirmed));
}

test("a verdict that gates refuse for a doubt is not shown as plainly confirmed", async (t) => {
  for (const [subject, flags, badge] of [
    ["remote", ["--device", "39.74,-104.99", "--accuracy-km", "0.02", "--device-flag", "remote_control"], "confirmed, but doubted"],
    ["silent", [], "confirmed"],
  ] as const) {
    confirm(subject, "--near-km", "2500", ...flags);
    const page = await openConsole(t, browser, `${origin}/console/#verdicts?subject=${subject}`, key);
    await page.getByRole("cell", { name: badge, exact: true }).first().waitFor();
  }
});

test("a verdict that gates refuse for its zones is not shown as plainly confirmed", async (t) => {
  const ring = [[-105.03, 39.74], [-105.01, 39.74], [-105.01, 39.75], [-105.03, 39.75], [-105.03, 39.74]];
  const stadium = { type: "Feature", properties: { name: "Stadium" }, geometry: { type: "Polygon", coordinates: [ring] } };
  regioncheck(lab.adminKey, ["region", "zones", "upload", region, "-", "--tenant", tenant], JSON.stringify(stadium));
  const device = (at: string) => ["--near-km", "2500", "--accuracy-km", "0.02", "--device", at];
  for (const [subject, flags, badge, fact] of [
    ["inside", device("39.745,-105.02"), "confirmed, but in a zone", "inside Stadium"],
    ["unknown", [], "confirmed, zones unproven", "not shown clear"],
    ["unwanted", device("39.74,-104.99"), "confirmed, zones unproven", "which the ask did not take"],
    ["wanted", [...device("39.74,-104.99"), "--zones-by-device"], "confirmed", "which the ask took"],
  ] as const) {
    confirm(subject, ...flags);
    const page = await openConsole(t, browser, `${origin}/console/#verdicts?subject=${subject}`, key);
    await page.getByRole("row").filter({ has: page.getByRole("cell", { name: badge, exact: true }) }).getByRole("link").first().click();
    await page.getByRole("definition").getByText(fact).waitFor();
    await assertReadable(page);
  }
});
