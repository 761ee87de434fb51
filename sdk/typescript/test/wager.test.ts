// The example in examples/wager, used through its page.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type IncomingMessage, request } from "node:http";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";

import type { Point } from "@regioncheck/sdk";

import { launch } from "./chromium.js";
import { cheyenne, denver, inRepository, Lab } from "./lab.js";

const lab = await Lab.start();
after(() => lab.stop());
const browser = await launch();
after(() => browser.close());

/** Starts the example behind a relay, and resolves to its URL. */
async function sportsbook(at: Point, map?: string, ...flags: string[]): Promise<string> {
  const args = [inRepository("examples/wager/dist/server.js"), "--port", "0", "--lab", ...flags];
  return /http:\S+/.exec(await lab.run(process.execPath, args, (await lab.at(at, map)).env, /http:/))?.[0] ?? "";
}

const inDenver = await sportsbook(denver);
const durango = { lat: 37.27, lon: -107.88 };
const justInside = { lat: 40.98, lon: -104.82 };
let visitors = 0;
const { Book } = (await import(inRepository("examples/wager/dist/book.js"))) as {
  Book: new (...parts: object[]) => Record<"open" | "prove" | "bet", (...args: unknown[]) => Promise<{ session: string }>>;
};

/** Opens the page in a new profile, which has its own key. */
async function visit(url: string, device: Point & { accuracy?: number }, player = `player ${++visitors}`) {
  const geolocation = { latitude: device.lat, longitude: device.lon, accuracy: device.accuracy ?? 20 };
  const page = await browser.newPage({ geolocation, permissions: ["geolocation"] });
  await page.goto(url);
  await page.getByLabel("Player").fill(player);
  const bet = async () => {
    await page.getByRole("button").click();
    return page.locator("#result:is(.taken, .refused)").innerText({ timeout: 60_000 });
  };
  return { page, bet };
}

test("a bet from Denver is confirmed, and the player's text stays text", async () => {
  const markup = `<img src=x> "Zoë" & <b>co`;
  const { page, bet } = await visit(inDenver, denver, markup);
  await page.getByLabel("Selection").fill(markup);
  const shown = await bet();
  assert.match(shown, /^Bet taken\n.*Confirmed: the key was at least [1-9]\d+ km inside.*CONFIRMED/s);
  assert.ok(shown.includes(`$20 on ${markup}, for ${markup}`), shown);
});

test("a machine in Denver whose device says that it is elsewhere takes no bet", async () => {
  const dallas = { lat: 32.78, lon: -96.8 };
  assert.match(await (await visit(inDenver, dallas)).bet(), /^Bet not taken.*outside Colorado/s);
});

test("an honest home is near, and is refused if it sends no location", async () => {
  const atHome = await sportsbook(denver, "broadband");
  assert.match(await (await visit(atHome, denver)).bet(), /^Bet taken on the device's own location.*Near:/s);
  const { page, bet } = await visit(atHome, denver);
  await page.getByLabel("own location").uncheck();
  assert.match(await bet(), /^Bet not taken.*No location given/s);
});

test("a browser in Wyoming is never told more than an honest home", async () => {
  const inCheyenne = await sportsbook(cheyenne);
  assert.match(await (await visit(inCheyenne, justInside)).bet(), /Near:.*not a neighbouring state/s);
  assert.match(await (await visit(inCheyenne, cheyenne)).bet(), /^Bet not taken.*outside Colorado/s);
  assert.match(await (await visit(inCheyenne, { ...justInside, accuracy: 50_000 })).bet(), /^Bet not taken.*too vague/s);
  assert.match(await (await visit(inCheyenne, durango)).bet(), /^Bet not taken.*timing contradicts it/s);
});

test("a browser that is farther than the book allows is neither, whatever its device says", async () => {
  const lasVegas = { lat: 36.17, lon: -115.14 };
  const { bet } = await visit(await sportsbook(lasVegas, "fibre", "--near-km", "500"), denver);
  assert.match(await bet(), /^Bet not taken.*does not put the key near/s);
});

test("a phone has a limit of its own, and a proxy is one more doubt", async () => {
  const limits = ["--near-km", "0", "--mobile-km", "20000"];
  const onPhone = await sportsbook(denver, "broadband", ...limits, "--mobile", "127.0.0.0/8");
  assert.match(await (await visit(onPhone, denver)).bet(), /^Bet taken.*within 20000 km/s);
  const proxied = await sportsbook(denver, "broadband", ...limits, "--max-tcp-gap-ms", "8");
  assert.match(await (await visit(proxied, denver)).bet(), /^Bet not taken.*does not put the key near.*through a proxy/s);
});

test("an accomplice's key does not pass under a bettor's name", async () => {
  assert.match(await (await visit(inDenver, denver, "ann")).bet(), /^Bet taken/);
  assert.match(await (await visit(inDenver, denver, "ann")).bet(), /enrolled another device/);
});

test("a session serves more bets, but not another address, player or border", async () => {
  const { page, bet } = await visit(inDenver, denver);
  assert.match(await bet(), /Checked just now, and again in 2[0-3]\d s/);
  const sent = page.waitForRequest("**/bet");
  assert.match(await bet(), /^Bet taken.*Checked earlier/s);
  const slip = (await sent).postDataJSON() as object;

  const from = async (localAddress: string, changes = {}) => {
    const sending = request(inDenver + "bet", { method: "POST", localAddress }).end(JSON.stringify({ ...slip, ...changes }));
    const [response] = (await once(sending, "response")) as [IncomingMessage];
    return `${response.statusCode} ${await text(response)}`;
  };
  assert.match(await from("127.0.0.1"), /^200 /);
  assert.match(await from("127.0.0.2"), /^428 .*another address/);
  assert.match(await from("127.0.0.1", { player: "ann" }), /^428 /);

  const redrawn = await visit(await sportsbook(denver, "fibre", "--border", "0".repeat(64)), denver);
  assert.match(await redrawn.bet(), /could not be placed.*region hash/s);
});

test("a session near the border is rechecked sooner", async (t) => {
  const issued = Math.floor(Date.now() / 1000);
  const claims = { iat: issued, exp: issued + 240, outcome: "CONFIRMED", min_km_inside: 2 };
  const client = { challenge: () => Promise.resolve({ token: "challenge" }), submit: () => Promise.resolve({ token: "verdict" }) };
  const book = new Book(client, { locate: () => Promise.resolve({ claims }) }, {});
  const { session } = await book.open({ player: "ann", subjectKey: "key" });
  await book.prove({ session });
  const clock = t.mock.method(Date, "now", () => issued * 1000 + 59_000);
  await book.bet({ player: "ann", session });
  clock.mock.mockImplementation(() => issued * 1000 + 60_000);
  await assert.rejects(book.bet({ player: "ann", session }), /may have reached the border/);
  Object.assign(claims, { outcome: "INCONCLUSIVE", min_km_inside: undefined, device: { km_inside: 140, accuracy_km: 0.02 } });
  await book.bet({ player: "ann", session });
});

test("a check takes no position from the browser's cache, and says how old its own is", async () => {
  const { page, bet } = await visit(inDenver, denver);
  // This browser has driven from Denver to Cheyenne, and its last fix there was three minutes ago.
  await page.evaluate(([cached, newest]) => {
    navigator.geolocation.getCurrentPosition = (found, _, options) => {
      const { lat, lon } = options?.maximumAge ? cached : newest;
      found({ coords: { latitude: lat, longitude: lon, accuracy: 20 }, timestamp: Date.now() - 180_000 } as GeolocationPosition);
    };
  }, [denver, cheyenne] as const);
  assert.match(await bet(), /^Bet not taken.*too old.*outside Colorado/s);
});

test("the time to the border counts from the device's position", async (t) => {
  const issued = Math.floor(Date.now() / 1000);
  const claims = { iat: issued, exp: issued + 240, device: { km_inside: 2, accuracy_km: 0, age_seconds: 50 } };
  const answer = () => Promise.resolve({ token: "token" });
  const book = new Book({ challenge: answer, submit: answer }, { locate: () => Promise.resolve({ result: "near", claims }) }, {});
  const { session } = await book.open({ player: "ann", subjectKey: "key" });
  await book.prove({ session });
  t.mock.method(Date, "now", () => issued * 1000 + 10_000);
  await assert.rejects(book.bet({ player: "ann", session }), /may have reached the border/);
});

test("a bettor who gives no location gets a second look, whose verdict decides", async () => {
  const hint = { lat: 39.7, lon: -105 };
  const asks: object[] = [];
  const client = {
    challenge: (ask: object) => Promise.resolve({ token: `challenge ${asks.push(ask)}`, id: asks.length }),
    submit: ({ token }: { token: string }) => Promise.resolve({ token: `verdict on ${token}`, retry_hint: token === "challenge 1" ? hint : undefined }),
  };
  const shown: string[] = [];
  const issued = Math.floor(Date.now() / 1000);
  const book = new Book(client, { locate: (token: string) => Promise.resolve({ claims: { iat: issued, exp: issued + 240, seq: shown.push(token) } }) }, {});
  const { session } = await book.open({ player: "ann", subjectKey: "key", prepared: ["den-1"] }, "192.0.2.1");
  assert.deepEqual(await book.prove({ session }), { assignment: { id: 2 } });
  assert.deepEqual(asks[1], { ...asks[0], hint, prepared: [] });
  assert.deepEqual(await book.prove({ session }), {});
  await book.bet({ player: "ann", session }, "192.0.2.1");
  assert.deepEqual(shown, ["verdict on challenge 2"]);
});

test("a new session carries the last verdict, and ends the earlier session", async () => {
  const asks: { previous?: string }[] = [];
  const client = {
    challenge: (ask: object) => Promise.resolve({ token: `challenge ${asks.push(ask)}` }),
    submit: ({ token }: { token: string }) => Promise.resolve({ token: `verdict on ${token}` }),
  };
  const book = new Book(client, {}, {});
  const open = () => book.open({ player: "ann", subjectKey: "key" }, "192.0.2.1");
  const first = await open();
  await book.prove(first);
  await book.prove(await open());
  await book.prove(first);
  await open();
  assert.deepEqual(asks.map(({ previous }) => previous), [undefined, "verdict on challenge 1", "verdict on challenge 2"]);
  await assert.rejects(book.bet({ player: "ann", session: first.session }, "192.0.2.1"), /last check is not this session's/);
});

test("a check that a later one has overtaken takes no bet", async () => {
  const answer = () => Promise.resolve({ token: "token" });
  const book = new Book({ challenge: answer, submit: answer }, {}, {});
  const open = () => book.open({ player: "ann", subjectKey: "key" }, "192.0.2.1");
  const first = await open();
  await book.prove(first);
  const slow = await open();
  await assert.rejects(book.bet({ player: "ann", session: first.session }, "192.0.2.1"), /last check is not this session's/);
  await book.prove(await open());
  await assert.rejects(book.prove(slow), /later check/);
  await assert.rejects(book.bet({ player: "ann", session: slow.session }, "192.0.2.1"), /last check is not this session's/);
});

test("bad requests are refused with the cause", async () => {
  for (const [path, body, status, cause] of [
    ["open", "{", 400, /not JSON/],
    ["bet", '{"player":"bob","session":"","selection":"x","stake":-5}', 400, /stake/],
    ["open", '{"player":"bob","subjectKey":""}', 400, /bad_subject_key/],
    ["open", " ".repeat(9000), 413, /at most/],
  ] as const) {
    const response = await fetch(inDenver + path, { method: "POST", body });
    assert.equal(response.status, status);
    assert.match(await response.text(), cause);
  }
});
