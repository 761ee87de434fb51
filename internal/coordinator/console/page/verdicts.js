/** @import { Tone, Verdict, View } from "./types.js" */
/** @import { Session } from "./session.js" */
import { badge, card, duration, el, fill, moment, quoted, table, words } from "./dom.js";

/** @type {Record<string, Tone>} */
export const outcomeTones = { CONFIRMED: "good", INCONCLUSIVE: "unsure", REJECTED: "bad" };

/** @param {Verdict} verdict */
function cells(verdict) {
  return [
    moment(verdict.saved_at),
    quoted(verdict.subject),
    verdict.region,
    badge(outcomeTones[verdict.outcome] ?? "idle", words(verdict.outcome)),
    words(verdict.reason),
    duration(verdict.took_ms),
    el("a", { href: `#verdicts/${verdict.challenge}`, class: "id" }, verdict.challenge),
  ];
}

/** @param {string} challenge */
function lookUp(challenge) {
  const input = el("input", { class: "id", placeholder: "A challenge's id", "aria-label": "Challenge", value: challenge, required: "" });
  const form = el("form", {}, input, el("button", {}, "Draw"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = `#verdicts/${encodeURIComponent(input.value.trim())}`;
  });
  return form;
}

/**
 * One verdict drawn, or else a list of the latest.
 * @param {Session} session
 * @param {string} challenge
 * @returns {View}
 */
export function verdictsView(session, challenge) {
  const content = el("div", { class: challenge ? "picture verdict" : "scroll long" });
  return {
    nodes: [card(challenge ? "Verdict" : "Latest verdicts", lookUp(challenge), content)],
    everyMs: 10_000,
    async refresh() {
      if (!challenge) {
        const verdicts = await /** @type {Promise<Verdict[]>} */ (session.get("console/verdicts"));
        const headings = ["Saved, UTC", "Subject", "Region", "Outcome", "Reason", "#Ask to verdict", "Challenge"];
        fill(content, table(headings, verdicts, cells, "There is no verdict yet."));
      } else if (!content.hasChildNodes()) {
        // A verdict never changes, so it is drawn once.
        fill(content, await session.picture(`console/verdicts/${encodeURIComponent(challenge)}`));
      }
    },
  };
}
