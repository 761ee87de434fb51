/** @import { Explained, Measurement, View } from "./types.js" */
/** @import { Session } from "./session.js" */
import { badge, card, count, drawing, duration, el, fill, moment, named, note, table, widthOf } from "./dom.js";
import { decisionOf, outcomeOf, zonesOf } from "./verdicts.js";

/** @type {Partial<Record<string, string>>} Why a measurement did not count. */
const discards = {
  missing: "no report",
  bad_signature: "bad signature",
  too_few_answers: "too few answers",
  bad_answers: "bad answers",
  no_data: "data not proven",
  too_slow: "too slow",
  clock_jumped: "its clock jumped",
  set_aside: "set aside",
  late: "late for the roll call",
};

/** @type {(m: Measurement) => [string, ...(Node | string)[]]} */
const row = ({ verifier, counted, reason = "", rtt_us = 0, radius_km = 0 }) => [
  verifier,
  named(verifier),
  radius_km ? `${(rtt_us / 1000).toFixed(3)} ms` : "–",
  radius_km ? `${count(Math.ceil(radius_km))} km` : "–",
  counted ? badge("accent", "yes") : badge("idle", discards[reason] ?? reason),
];

/** @param {NonNullable<Explained["device"]>} device */
function deviceText({ position, accuracy_km, km_inside }) {
  const where = km_inside > 0 ? `${km_inside} km inside the border` : "not inside the border";
  return `${position.lat}, ${position.lon} ± ${accuracy_km} km, ${where}. The tenant gave this position, and it was not measured.`;
}

/**
 * One verdict, with why it came out as it did.
 * @param {Session} session
 * @param {string} challenge
 * @returns {View}
 */
export function verdictView(session, challenge) {
  const [outcome, summary, measurements] = [el("span"), el("div", { class: "summary" }), el("div")];
  const maps = [el("div", { class: "picture" }), el("div", { class: "picture" })];
  const key = note("Each circle is as far as one round trip reaches, and is dashed if it was too slow to count. The coloured area is inside them all.");
  const [measured, drawn] = [card("Measurements", "", measurements), card("Where the key could be", "", el("div", { class: "columns even" }, ...maps), key)];
  let drawnAt = 0;
  return {
    nodes: [el("div", { class: "columns even" }, card("Verdict", outcome, summary), measured), drawn],
    everyMs: 2000,
    async refresh() {
      // It is read again to learn of an erasure or a revoked key, and drawn again only for another width.
      const width = widthOf(maps[0] ?? summary);
      const path = `console/verdicts/${encodeURIComponent(challenge)}`;
      const v = await /** @type {Promise<Explained>} */ (session.call(width === drawnAt ? path : `${path}?width=${width}`));
      drawnAt = width;
      const facts = Object.entries({
        Subject: v.redacted ? "erased" : el("a", { href: session.link("verdicts", "", { subject: v.subject }) }, el("bdi", {}, v.subject)),
        Context: v.context && el("bdi", {}, v.context),
        Region: v.region,
        "Seen from": v.addresses?.join(", "),
        Rule: v.redacted ? "" : String(v.rule ?? 1),
        Waived: v.waived?.join(", "),
        "Exclusion zones": v.zones && el("bdi", {}, zonesOf(v)),
        Decision: decisionOf(v),
        "Near means": v.near_km === undefined ? "" : `within ${v.near_km} km of the region`,
        "Device, as stated": v.device && deviceText(v.device),
        "Tenant's other check": v.reference,
        Saved: `${moment(v.saved_at)} UTC${v.redacted ? "" : `, ${duration(v.took_ms)} after the ask`}`,
        Tenant: v.tenant,
        Challenge: el("span", { class: "id" }, v.challenge),
      }).flatMap(([name, value]) => (value ? [el("dt", {}, name), el("dd", {}, value)] : []));
      fill(outcome, outcomeOf(v));
      fill(summary, el("p", {}, v.sentence), el("dl", {}, ...facts));
      if (v.redacted) {
        for (const evidence of [measured, drawn]) evidence.remove();
        return;
      }
      fill(measurements, table(["Verifier", "#Round trip", "#Reach", "Counted"], v.measurements, row, "No verifier was picked."));
      v.maps.forEach((svg, i) => fill(maps[i] ?? el("div"), drawing(svg)));
    },
  };
}
