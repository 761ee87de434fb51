/** @import { Found, Tone, Verdict, View } from "./types.js" */
/** @import { Session } from "./session.js" */
import { address } from "./address.js";
import { badge, card, count, el, fill, moment, quoted, select, table, words } from "./dom.js";
import { explain } from "./session.js";

/** @type {Record<string, Tone>} */
export const outcomeTones = { CONFIRMED: "good", INCONCLUSIVE: "unsure", REJECTED: "bad" };

/** @param {Verdict} verdict */
export function outcomeOf({ outcome, rule, waived, redacted }) {
  if (outcome === "CONFIRMED" && !redacted && (waived || !rule)) return badge("unsure", `${words(outcome)}, ${rule ? "with a waiver" : "by rule 1"}`);
  return badge(outcomeTones[outcome] ?? "idle", words(outcome));
}

const pageSize = 50;
/** A search by what has no index reads on by itself for so long. */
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
  /** @type {Found} */
  let found = { verdicts: [] };
  let [pages, busy] = [0, false];

  /** @type {(verdict: Verdict) => [string, ...(Node | string)[]]} */
  const row = (verdict) => [
    verdict.challenge,
    el("a", { href: session.link("verdicts", verdict.challenge) }, moment(verdict.saved_at)),
    verdict.redacted ? "erased" : el("a", { href: session.link("verdicts", "", { subject: verdict.subject }) }, quoted(verdict.subject)),
    verdict.context && quoted(verdict.context),
    verdict.region,
    outcomeOf(verdict),
    verdict.why,
  ];

  /** @param {Found} before What is already known, or nothing to start from the newest. */
  async function readOn(before) {
    const [goal, giveUp] = [before.verdicts.length + pageSize, Date.now() + (before.older || pages === 0 ? searchMs : 0)];
    busy = true;
    try {
      do {
        wanted.set("limit", String(goal - before.verdicts.length));
        wanted.set("after", before.older ?? "0");
        const page = await /** @type {Promise<Found>} */ (session.call(`console/verdicts?${wanted.toString()}`));
        found = before = { ...page, verdicts: [...before.verdicts, ...page.verdicts] };
        const headings = ["Saved, UTC", "Subject", "Context", "Region", "Outcome", "~Reason"];
        fill(list, table(headings, found.verdicts, row, found.older ? "None so far." : "No verdict was found."));
        const back = found.verdicts.length < goal ? found.reached : found.verdicts.at(-1)?.saved_at;
        said.textContent = `${count(found.verdicts.length)} found${found.older ? `, back to ${moment(back)}.` : " in all."}`;
        older.disabled = !found.older;
        pages++;
      } while (found.older && found.verdicts.length < goal && Date.now() < giveUp && list.isConnected);
    } finally {
      busy = false;
    }
  }

  const onRequest = (/** @type {() => Found} */ from) => () => {
    if (!busy) readOn(from()).catch((/** @type {unknown} */ error) => (said.textContent = explain(error)));
  };
  older.addEventListener("click", onRequest(() => found));
  form.addEventListener("again", onRequest(() => ((pages = 0), { verdicts: [] })));
  return {
    nodes: [card("Verdicts", "", form, list, el("footer", {}, said, older))],
    everyMs: 10_000,
    async refresh() {
      // Rows must not move under a reader, and a search that took many pages is not repeated unasked.
      if (busy || pages > 1 || (pages === 1 && (list.contains(document.activeElement) || window.scrollY > 0))) {
        await session.call("console/key"); // It may have been revoked.
        return;
      }
      const first = pages === 0;
      await readOn({ verdicts: [] });
      if (!first) pages = 1;
    },
  };
}
