/** @import { Found, Removal, Tone, Verdict, View } from "./types.js" */
/** @import { Session } from "./session.js" */
/** @import { Page } from "./pages.js" */
import { address, claimStep, remember, rowsWanted } from "./address.js";
import { badge, card, count, el, enable, fill, moment, named, quoted, select, table, words } from "./dom.js";
import { newerNotice } from "./newer.js";
import { mostRows, pageSize, trimmed, withNewest } from "./pages.js";
import { explain } from "./session.js";

/** @type {Record<string, Tone>} */
export const outcomeTones = { CONFIRMED: "good", INCONCLUSIVE: "unsure", REJECTED: "bad" };

/**
 * Whether a gate that wants what the ask did takes the subject to be clear of any exclusion zones.
 * @param {Verdict["zones"]} zones
 */
const isClear = (zones) => !zones || zones.status === "proven_clear" || (zones.status === "device_clear" && zones.by_device === true);

/**
 * What a verdict says of its region's exclusion zones, if that has any.
 * @param {Verdict} verdict
 */
export function zonesOf({ zones }) {
  if (!zones) return "";
  const km = `by at least ${zones.km_clear ?? 0} km`;
  /** @type {Partial<Record<string, string>>} */
  const texts = {
    proven_clear: `proven clear, ${km}`,
    device_clear: `clear ${km} on the device's word, which the ask ${zones.by_device ? "took" : "did not take"}`,
    inside: `inside ${zones.name ?? "one"}`,
  };
  return texts[zones.status] ?? "not shown clear";
}

/** The doubts that stop no CONFIRMED. */
const harmlessDoubts = ["no_device", "device_vague"];

/** @param {Verdict} verdict */
export function outcomeOf({ outcome, rule, waived, redacted, zones, doubt }) {
  if (outcome === "CONFIRMED" && zones?.status === "inside") return badge("bad", "confirmed, but in a zone");
  if (outcome === "CONFIRMED" && !isClear(zones)) return badge("unsure", "confirmed, zones unproven");
  if (outcome === "CONFIRMED" && doubt && !harmlessDoubts.includes(doubt)) return badge("unsure", "confirmed, but doubted");
  // An erasure takes away the list of waivers too.
  if (outcome === "CONFIRMED" && redacted) return badge("unsure", "confirmed, waivers unknown");
  if (outcome === "CONFIRMED" && (waived || !rule)) return badge("unsure", `${words(outcome)}, ${rule ? "with a waiver" : "by rule 1"}`);
  return badge(outcomeTones[outcome] ?? "idle", words(outcome));
}

/** @type {Partial<Record<string, string>>} */
const doubts = {
  other_address: "the verifiers saw another address",
  unmeasured: "no distance was measured",
  too_far: "the key was not proven near enough",
  in_zone: "it is in an exclusion zone",
  zones_unproven: "it was not proven clear of the exclusion zones",
  impossible_travel: "an earlier verdict was too far away",
  device_flagged: "the platform doubts the device's position",
  device_stale: "the device's position is too old",
  no_device: "the ask gave no device position",
  device_outside: "the device says that it is outside",
  device_vague: "the device is inside by less than its accuracy",
  device_contradicted: "timing contradicts the device",
};

/**
 * What a verdict and the device's own position show together, if the ask wanted that decided.
 * @param {Verdict} verdict
 */
export function decisionOf({ decision, doubt }) {
  const cause = doubt ? `${decision === "confirmed" ? ", but" : ", as"} ${doubts[doubt] ?? words(doubt)}` : "";
  return decision ? `${decision}${decision === "near" ? ", on the device's word" : cause}` : "";
}

/** A search that has no index goes on reading older verdicts for this long, without being asked to. */
const searchMs = 10_000;

/** In these, spaces count. */
const exact = ["subject", "context"];

/**
 * The row that was last opened in each step of the history, and the newest that had been seen. Neither names a subject.
 * @type {Map<string, { challenge: string, savedAt: string, newest: string | undefined }>}
 */
const opened = new Map();

/**
 * The form puts the search in the address. A challenge's id leads to its verdict.
 * @param {Session} session
 * @param {URLSearchParams} query
 */
function searchForm(session, query) {
  const input = (/** @type {string} */ name, type = "text") => el("input", { type, step: 1, value: query.get(name) ?? "" });
  const outcomes = Object.fromEntries(Object.keys(outcomeTones).map((outcome) => [outcome, words(outcome)]));
  /** @type {[string, string, HTMLInputElement | HTMLSelectElement][]} */
  const fields = [
    ["subject", "Subject", input("subject")],
    ["context", "Context", input("context")],
    ["region", "Region", input("region")],
    ["outcome", "Outcome", select("Outcome", { "": "any", ...outcomes }, query.get("outcome"))],
    ["from", "From, UTC", input("from", "datetime-local")],
    ["to", "Before, UTC", input("to", "datetime-local")],
    ["challenge", "Challenge", input("challenge")],
  ];
  const form = el("form", { class: "filters" }, ...fields.map(([, label, field]) => el("label", {}, el("span", {}, label), field)), el("button", {}, "Search"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const { challenge = "", ...values } = Object.fromEntries(fields.map(([name, , field]) => [name, exact.includes(name) ? field.value : field.value.trim()]));
    const link = challenge ? session.link("verdicts", challenge) : session.link("verdicts", "", values);
    if (link === location.hash) form.dispatchEvent(new Event("again"));
    location.hash = link;
  });
  return form;
}

/**
 * A link from elsewhere may have times in any zone, and an outcome in lower case.
 * @param {URLSearchParams} query
 */
function asTheFormHasIt(query) {
  for (const [name, value] of [...query]) {
    const zoned = /:\d\d(\.\d+)?(Z|[-+ ]\d\d:\d\d)$/.test(value);
    const ms = Date.parse(value.replace(/ (?=\d\d:\d\d$)/, "+")); // An address reads a plus as a space.
    if (name === "outcome") query.set(name, value.toUpperCase());
    if (["from", "to"].includes(name) && zoned && !isNaN(ms)) query.set(name, new Date(ms).toISOString().slice(0, 19));
  }
  return query;
}

/**
 * The challenges of the rows that have the focus, or that are in sight on a page that is scrolled.
 * @param {HTMLElement} list
 */
function beingRead(list) {
  const inUse = (/** @type {HTMLElement} */ row) => {
    const { top, bottom } = row.getBoundingClientRect();
    return row.contains(document.activeElement) || (window.scrollY > 0 && bottom > 0 && top < window.innerHeight);
  };
  return new Set([...list.querySelectorAll("tr")].filter(inUse).map((row) => row.dataset.key));
}

/**
 * The tenant's verdicts that fit a search, the newest first. The list never stops: when more have come than a page holds, the
 * newest are shown, and under a gap those that are being read.
 * @param {Session} session
 * @returns {View}
 */
export function searchView(session) {
  const query = asTheFormHasIt(address().query);
  const [form, list, said, older] = [searchForm(session, query), el("div"), el("span", { role: "status" }), el("button", {}, "Look further back")];
  const wanted = new URLSearchParams([...query].filter(([name, value]) => value && ["subject", "context", "region", "outcome", "from", "to"].includes(name)));
  for (const name of ["from", "to"]) {
    const time = wanted.get(name);
    if (time) wanted.set(name, /T\d\d:\d\d$/.test(time) ? `${time}:00Z` : `${time}Z`);
  }
  /** @type {Page[]} */
  let pages = [];
  const verdicts = () => pages.flatMap((page) => page.verdicts);
  const step = claimStep();
  const newer = newerNotice(list, opened.get(step)?.newest, session.signal);
  list.addEventListener("click", ({ target }) => {
    const key = target instanceof Element && target.closest("a")?.closest("tr")?.dataset.key;
    const verdict = verdicts().find(({ challenge }) => challenge === key);
    if (verdict) opened.set(step, { challenge: verdict.challenge, savedAt: verdict.saved_at, newest: newer.seen() });
  });
  const padded = exact.find((name) => /^\s|\s$/.test(wanted.get(name) ?? ""));
  const none = `No verdict was found.${padded ? ` The ${padded} begins or ends with a space, which counts.` : ""}`;
  /** One thing at a time reads or changes the list. */
  let turn = Promise.resolve();
  const inTurn = (/** @type {() => Promise<void>} */ work) => (turn = turn.then(work, work));

  /** @type {(verdict: Verdict) => [string, ...(Node | string)[]]} */
  const row = (verdict) => [
    verdict.challenge,
    el("a", { href: session.link("verdicts", verdict.challenge) }, moment(verdict.saved_at)),
    verdict.redacted ? "erased" : el("a", { href: session.link("verdicts", "", { subject: verdict.subject }) }, quoted(verdict.subject)),
    verdict.context && quoted(verdict.context),
    named(verdict.region),
    outcomeOf(verdict),
    verdict.decision ? `${verdict.why} Decision: ${decisionOf(verdict)}.` : verdict.why,
  ];

  /** @type {(page: Page) => [string, Node]} */
  const gapRow = ({ older: cursor, reached }) => {
    const to = reached ? new Date(Date.parse(reached) + 1000).toISOString().slice(0, 19) : "";
    const link = session.link("verdicts", "", { ...Object.fromEntries(query), ...(to && { to }), rows: "" });
    return [`gap ${cursor}`, el("span", {}, "Verdicts may be missing here. ", el("a", { href: link }, "Search from here back"))];
  };

  function show() {
    const headings = ["Saved, UTC", "Subject", "Context", "Region", "Outcome", "~Reason"];
    const [found, last] = [verdicts().length, pages.at(-1)];
    const rows = pages.flatMap((page) => [...page.verdicts.map(row), ...(page.gap ? [gapRow(page)] : [])]);
    fill(list, table(headings, rows, (cells) => cells, last?.older ? "None so far." : none));
    const gaps = pages.some((page) => page.gap);
    const extent = last?.older ? `, back to ${moment(last.reached)}` : gaps ? "" : " in all";
    said.textContent = `${count(found)} found${extent}.${gaps ? " Some may be missing between them." : ""}`;
    enable(older, !!last?.older);
  }

  /**
   * @param {string} after Where to read back from, or "0" for the newest.
   * @param {number} limit
   * @param {Record<string, string>} [narrower] Replaces some of the search.
   */
  async function read(after, limit, narrower = {}) {
    const path = `console/verdicts?${new URLSearchParams({ ...Object.fromEntries(wanted), ...narrower, after, limit: String(limit) }).toString()}`;
    const page = await /** @type {Promise<Found>} */ (session.call(path));
    return page.verdicts.length === limit ? { ...page, reached: page.verdicts.at(-1)?.saved_at } : page;
  }

  /**
   * @param {Page[]} before What is already known, or nothing to start from the newest.
   * @param {number} more How many more rows are wanted. The address keeps the total, so Back and a reload read as far.
   */
  async function readOn(before, more = pageSize) {
    const giveUp = Date.now() + searchMs;
    const goal = before.reduce((n, page) => n + page.verdicts.length, more);
    session.signal.throwIfAborted();
    remember("rows", goal > pageSize ? String(goal) : "");
    do {
      const page = await read(before.at(-1)?.older ?? "0", Math.min(pageSize, more));
      more -= page.verdicts.length;
      pages = before = [...before, page];
      show();
    } while (pages.at(-1)?.older && more > 0 && Date.now() < giveUp);
  }

  /** Reads the first rows. If more have come since a row was opened than those hold, that row follows under a gap. */
  async function begin() {
    await readOn([], Math.min(rowsWanted(pageSize), mostRows));
    const [left, last] = [opened.get(step), pages.at(-1)];
    opened.delete(step);
    const isLeft = (/** @type {Verdict} */ verdict) => verdict.challenge === left?.challenge;
    if (!left || !last?.older || verdicts().some(isLeft)) return;
    const page = await read(last.older, pageSize, { to: new Date(Date.parse(left.savedAt) + 1).toISOString() });
    if (!page.verdicts.some(isLeft)) return;
    pages = [...pages.slice(0, -1), { ...last, gap: true }, page];
    show();
  }

  /** Takes erased subjects and expired verdicts out of the rows. */
  async function dropRemoved() {
    const whole = verdicts().filter((verdict) => !verdict.redacted).map((verdict) => verdict.challenge);
    /** @type {Map<string | undefined, Removal>} */
    const removals = new Map();
    for (let some; (some = whole.splice(0, 100)).length; ) {
      const answers = await /** @type {Promise<Removal[]>} */ (session.call("console/removed", JSON.stringify(some)));
      for (const [i, answer] of answers.entries()) removals.set(some[i], answer);
    }
    // A row that stayed in such a search would still tell whose it was.
    const personal = wanted.has("subject") || wanted.has("context");
    for (const page of pages) {
      page.verdicts = page.verdicts.flatMap((verdict) => {
        const { erased, gone } = removals.get(verdict.challenge) ?? {};
        return gone || (erased && personal) ? [] : (erased ?? verdict);
      });
    }
    show();
  }

  /** Reads the newest verdicts. A busy ledger gives short pages, so it reads on while they bring only new ones. */
  async function addNewest() {
    const known = new Set(verdicts().map((verdict) => verdict.challenge));
    const allNew = (/** @type {Found} */ page) => page.verdicts.length > 0 && !page.verdicts.some((verdict) => known.has(verdict.challenge));
    let page = await read("0", pageSize);
    let newest = page;
    while (page.older && allNew(page) && newest.verdicts.length < pageSize) {
      page = await read(page.older, pageSize - newest.verdicts.length);
      newest = { ...page, verdicts: [...newest.verdicts, ...page.verdicts] };
    }
    pages = trimmed(withNewest(pages, newest), beingRead(list));
    show();
  }

  const onRequest = (/** @type {() => Promise<void>} */ work) => () => {
    inTurn(work).catch((/** @type {unknown} */ error) => (said.textContent = explain(error)));
  };
  older.addEventListener("click", onRequest(() => (pages.at(-1)?.older ? readOn(pages) : Promise.resolve())));
  form.addEventListener("again", onRequest(() => readOn([])));
  return {
    nodes: [card("Verdicts", "", form, newer.node, list, el("footer", {}, said, older))],
    everyMs: 10_000,
    refresh: () => inTurn(() => (pages.length ? dropRemoved().then(addNewest) : begin())).then(newer.update),
  };
}
