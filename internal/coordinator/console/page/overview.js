/** @import { Activity, Counts, Slot, Status, Tone, View } from "./types.js" */
/** @import { Session } from "./session.js" */
import { activityAlerts, commonest, percent, statusAlerts, total, trouble } from "./alerts.js";
import { columns } from "./chart.js";
import { badge, bar, card, count, duration, el, fill, legend, listOf, moment, named, note, table, tile, warning, widthOf, words } from "./dom.js";
import { PlaceMap } from "./map.js";
import { outcomeTones } from "./verdicts.js";
import { healthTones, markOf } from "./verifiers.js";

/** @type {Record<string, Tone>} "waived" counts the CONFIRMED that went without a protection, and "CONFIRMED" only the rest. */
const tones = { CONFIRMED: "good", waived: "accent", ...outcomeTones, refused: "idle" };
const outcomes = Object.entries(tones);
/** "Now" is so many slots, as it is for a region's figures. */
const recentSlots = 3;

/** @param {Activity} activity */
function activityTiles({ slots, slot_ms, total: all, missing, removed, started }) {
  const some = (/** @type {number} */ n) => (missing.length + removed.length + started.length ? `at least ${count(n)}` : count(n));
  /** @type {Counts} */
  const now = Object.fromEntries(outcomes.map(([name]) => [name, slots.slice(-recentSlots).reduce((n, slot) => n + (slot.outcomes[name] ?? 0), 0)]));
  const verdicts = (/** @type {Counts} */ counts) => total(counts) - (counts.refused ?? 0);
  const [seconds, period] = [(recentSlots * slot_ms) / 1000, `in ${(slots.length * slot_ms) / 60_000} min`];
  const tone = now.refused ? (verdicts(now) ? "unsure" : "bad") : "";
  return [
    tile("Verdicts a second", count(verdicts(now) / seconds), `${some(verdicts(all.outcomes))} ${period}`),
    tile(`Asks confirmed, in ${seconds} s`, percent(now, ["CONFIRMED"]), `${percent(all.outcomes, ["CONFIRMED"])} ${period}`, tone),
    ...(all.outcomes.waived ? [tile(`With a waiver, in ${seconds} s`, percent(now, ["waived"]), `${some(all.outcomes.waived)} ${period}`, "accent")] : []),
    tile(`Asks refused, in ${seconds} s`, count(now.refused ?? 0), `${some(all.outcomes.refused ?? 0)} ${period}`, tone),
  ];
}

/** @param {Activity} activity */
function startNotes({ started }) {
  const starts = started.map(({ name, at }) => `${name} started at ${moment(at).slice(11)} UTC`);
  return starts.length ? [note(`These figures lack any checks that a coordinator made before its start: ${listOf(starts)}.`)] : [];
}

/**
 * @param {Status} status
 * @param {Slot} total
 */
function clusterTiles(status, { p50_ms, p99_ms }) {
  const working = (/** @type {string} */ label, /** @type {boolean[]} */ all, /** @type {string} */ state) =>
    tile(label, `${all.filter(Boolean).length} of ${all.length}`, state, all.every(Boolean) ? "good" : "unsure");
  return [
    tile("Wait for a verdict, p99", p99_ms ? `≤ ${duration(p99_ms)}` : "–", p50_ms ? `median ≤ ${duration(p50_ms)}` : "no submissions"),
    working("Verifiers", status.verifiers.map((v) => v.in_service), "in service"),
    working("Coordinators and replicas", [...status.coordinators, ...status.replicas].map((node) => !node.problem), "working"),
  ];
}

/** @param {Status} status */
function nodeTable({ coordinators, replicas }) {
  const nodes = [
    ...coordinators.map((node) => ({ ...node, role: "ready" })),
    ...replicas.map((node) => ({ ...node, role: node.leader ? "leading" : "following" })),
  ];
  const withRelease = (/** @type {typeof nodes[number]} */ { name, version = "" }) => el("span", { class: "names" }, named(name), " ", el("small", {}, named(version)));
  return table(
    ["Node", "~State", "Safe to stop"],
    nodes.sort((a, b) => Number(!a.problem) - Number(!b.problem)),
    (node) => [node.name, withRelease(node), node.problem ? badge("bad", node.problem) : badge("good", node.role), node.safe_to_stop ? "yes" : "no"],
    "There is no node.",
  );
}

/** @param {Activity} activity */
function reasonTable({ reasons }) {
  const most = reasons[0]?.count ?? 1;
  const toneOf = (/** @type {string} */ outcome) => outcomeTones[outcome] ?? "idle";
  return table(
    ["Reason", "", "#Checks"],
    reasons,
    (r) => [r.reason, badge(toneOf(r.outcome), words(r.reason)), bar([[toneOf(r.outcome), r.count / most]]), count(r.count)],
    "Nothing lately.",
  );
}

/**
 * Regions in trouble come first, and then the busiest.
 * @param {Session} session
 * @param {Activity} activity
 */
function regionTable(session, { regions }) {
  const linked = session.tenant && session.allows("audit");
  const waivers = regions.some((r) => r.recent.waived);
  return table(
    ["Region", "#Asks", "#Confirmed", ...(waivers ? ["#Waived"] : []), "~Commonest failure"],
    regions.filter((r) => total(r.recent)).sort((a, b) => Number(!trouble(a)) - Number(!trouble(b)) || total(b.recent) - total(a.recent)),
    (r) => [
      r.name,
      linked ? el("a", { href: session.link("verdicts", "", { region: r.name }) }, named(r.name)) : named(r.name),
      count(total(r.recent)),
      trouble(r) ? badge("bad", percent(r.recent, ["CONFIRMED"])) : percent(r.recent, ["CONFIRMED"]),
      ...(waivers ? [percent(r.recent, ["waived"])] : []),
      words(commonest(r.reasons)),
    ],
    "Nothing lately.",
  );
}

/**
 * Outcomes, and for an operator also the waits and the cluster's health.
 * @param {Session} session
 * @returns {View}
 */
export function overviewView(session) {
  const operator = session.allows("monitor");
  const map = new PlaceMap(session);
  const [warnings, tiles, rates, waits] = [el("div"), el("div", { class: "tiles" }), el("div"), el("div")];
  const [regions, reasons, nodes] = [el("div", { class: "scroll" }), el("div"), el("div")];
  const ratesCard = card("Checks a second", legend(outcomes.map(([name, tone]) => [name === "waived" ? "confirmed with a waiver" : words(name), tone])), rates);
  const [regionsCard, reasonsCard] = [card("Regions, in the last 15 s", "", regions), card("Why not confirmed", "", reasons)];
  const cards = operator
    ? [
        card("Verifiers", legend(Object.entries(healthTones)), map.node),
        regionsCard,
        ratesCard,
        reasonsCard,
        card("Wait for a verdict, in ms", legend([["median", "accent"], ["p99", "idle"]]), waits),
        card("Coordinators and replicas", "", nodes),
      ]
    : [ratesCard, regionsCard, reasonsCard];

  /** @type {(slot: Slot) => [Tone, number][]} */
  const waitParts = ({ p50_ms = 0, p99_ms = 0 }) => [["accent", p50_ms], ["idle", p99_ms - p50_ms]];

  return {
    nodes: [warnings, tiles, el("div", { class: "columns" }, ...cards)],
    everyMs: 5000,
    async refresh() {
      const [activity, status] = await Promise.all([
        /** @type {Promise<Activity>} */ (session.call("console/activity")),
        operator ? /** @type {Promise<Status>} */ (session.call("status")) : undefined,
      ]);
      /** @type {(slot: Slot) => [Tone, number][]} */
      const rateParts = (slot) => outcomes.map(([name, tone]) => [tone, (1000 * (slot.outcomes[name] ?? 0)) / activity.slot_ms]);
      fill(warnings, ...[...(status ? statusAlerts(status) : []), ...activityAlerts(activity)].map(warning), ...startNotes(activity));
      fill(tiles, ...activityTiles(activity), ...(status ? clusterTiles(status, activity.total) : []));
      fill(rates, columns("Checks a second", [widthOf(rates), operator ? 190 : 320], activity.slots, rateParts, count));
      fill(regions, regionTable(session, activity));
      fill(reasons, reasonTable(activity));
      if (!status) return;
      fill(waits, columns("Wait for a verdict", [widthOf(waits), 190], activity.slots, waitParts, count));
      fill(nodes, nodeTable(status));
      await map.show(status.verifiers.map(markOf));
    },
  };
}
