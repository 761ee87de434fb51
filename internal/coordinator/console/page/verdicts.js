/** @import { Found, Removal, Tone, Verdict, View } from "./types.js" */
/** @import { Session } from "./session.js" */
import { address, remember, rowsWanted } from "./address.js";
import { badge, card, count, el, fill, moment, named, quoted, select, table, words } from "./dom.js";
import { explain } from "./session.js";

/** @type {Record<string, Tone>} */
export const outcomeTones = { CONFIRMED: "good", INCONCLUSIVE: "unsure", REJECTED: "bad" };

/** @param {Verdict} verdict */
export function outcomeOf({ outcome, rule, waived, redacted }) {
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

const pageSize = 50;
/** A list stops taking in new verdicts at this length. */
const mostRows = 1000;
/** A search that has no index goes on reading older verdicts for this long, without being asked to. */
const searchMs = 10_000;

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
    const { challenge = "", ...values } = Object.fromEntries(fields.map(([name, , field]) => [name, field.value.trim()]));
    const link = challenge ? session.link("verdicts", challenge) : session.link("verdicts", "", values);
    if (link === location.hash) form.dispatchEvent(new Event("again"));
    location.hash = link;
  });
  return form;
}

/**
 * The tenant's verdicts that fit a search, the newest first.
 * @param {Session} session
 * @returns {View}
 */
export function searchView(session) {
  const { query } = address();
  const [form, list, said, older] = [searchForm(session, query), el("div"), el("span", { role: "status" }), el("button", {}, "Look further back")];
  const wanted = new URLSearchParams([...query].filter(([name, value]) => value && ["subject", "context", "region", "outcome", "from", "to"].includes(name)));
  for (const name of ["from", "to"]) {
    const time = wanted.get(name);
    if (time) wanted.set(name, `${time}:00`.slice(0, 19) + "Z");
  }
  const newest = el("button", { hidden: "" }, "Show the newest");
  /** @type {Found} */
  let found = { verdicts: [] };
  /** `pages` counts the calls that the search has taken, and `behind` says that newer verdicts may be missing from it, and `overtaken` that some are. */
  let [pages, behind, overtaken] = [0, false, false];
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

  function show() {
    const headings = ["Saved, UTC", "Subject", "Context", "Region", "Outcome", "~Reason"];
    fill(list, table(headings, found.verdicts, row, found.older ? "None so far." : "No verdict was found."));
    const extent = found.older ? `, back to ${moment(found.reached)}` : behind ? "" : " in all";
    said.textContent = `${count(found.verdicts.length)} found${extent}.${behind ? " There may be newer ones." : ""}`;
    [older.disabled, newest.hidden] = [!found.older, !behind];
    list.classList.toggle("stale", overtaken);
  }

  /**
   * @param {string} after Where to read back from, or "0" for the newest.
   * @param {number} limit
   */
  async function read(after, limit) {
    const path = `console/verdicts?${new URLSearchParams([...wanted, ["after", after], ["limit", String(limit)]]).toString()}`;
    const page = await /** @type {Promise<Found>} */ (session.call(path));
    return page.verdicts.length === limit ? { ...page, reached: page.verdicts.at(-1)?.saved_at } : page;
  }

  /**
   * @param {Found} before What is already known, or nothing to start from the newest.
   * @param {number} goal How many rows are wanted in all. The address keeps it, so Back and a reload read as far.
   */
  async function readOn(before, goal = before.verdicts.length + pageSize) {
    const giveUp = Date.now() + searchMs;
    session.signal.throwIfAborted();
    remember("rows", goal > pageSize ? String(goal) : "");
    do {
      const page = await read(before.older ?? "0", Math.min(pageSize, goal - before.verdicts.length));
      if (!before.older) [pages, behind, overtaken] = [0, false, false];
      found = before = { ...page, verdicts: [...before.verdicts, ...page.verdicts] };
      pages++;
      show();
    } while (found.older && found.verdicts.length < goal && Date.now() < giveUp);
  }

  /** Takes erased subjects and expired verdicts out of the rows. */
  async function dropRemoved() {
    const whole = found.verdicts.filter((verdict) => !verdict.redacted).map((verdict) => verdict.challenge);
    /** @type {Map<string | undefined, Removal>} */
    const removals = new Map();
    for (let some; (some = whole.splice(0, 100)).length; ) {
      const answers = await /** @type {Promise<Removal[]>} */ (session.call("console/removed", JSON.stringify(some)));
      for (const [i, answer] of answers.entries()) removals.set(some[i], answer);
    }
    // A row that stayed in such a search would still tell whose it was.
    const personal = wanted.has("subject") || wanted.has("context");
    found.verdicts = found.verdicts.flatMap((verdict) => {
      const { erased, gone } = removals.get(verdict.challenge) ?? {};
      return gone || (erased && personal) ? [] : (erased ?? verdict);
    });
    show();
  }

  /** Puts new verdicts above the rows. If too many have come for that, it starts afresh unless the rows are being read. */
  async function addNewer() {
    const [page, known] = [await read("0", pageSize), new Set(found.verdicts.map((verdict) => verdict.challenge))];
    const newer = page.verdicts.findIndex((verdict) => known.has(verdict.challenge));
    const beingRead = list.contains(document.activeElement) || window.scrollY > 0;
    behind = false;
    if (!page.older || (pages === 1 && !beingRead)) found = page;
    else if (newer >= 0 && known.size < mostRows) found.verdicts.unshift(...page.verdicts.slice(0, newer));
    else behind = true;
    overtaken = behind && page.verdicts.length > 0 && newer !== 0;
    show();
  }

  const onRequest = (/** @type {() => Promise<void>} */ work) => () => {
    inTurn(work).catch((/** @type {unknown} */ error) => (said.textContent = explain(error)));
  };
  const again = onRequest(() => readOn({ verdicts: [] }));
  older.addEventListener("click", onRequest(() => (found.older ? readOn(found) : Promise.resolve())));
  newest.addEventListener("click", again);
  form.addEventListener("again", again);
  return {
    nodes: [card("Verdicts", newest, form, list, el("footer", {}, said, older))],
    everyMs: 10_000,
    refresh: () => inTurn(() => (pages === 0 ? readOn({ verdicts: [] }, Math.min(rowsWanted(pageSize), mostRows)) : dropRemoved().then(addNewer))),
  };
}
