/** @import { Activity, Slot, Status, Tone, View } from "./types.js" */
/** @import { Session } from "./session.js" */
import { columns } from "./chart.js";
import { badge, bar, card, count, duration, el, fill, legend, table, tile, warning, words } from "./dom.js";
import { PlaceMap } from "./map.js";
import { outcomeTones } from "./verdicts.js";
import { healthTones, markOf } from "./verifiers.js";

const outcomes = Object.entries({ ...outcomeTones, refused: /** @type {Tone} */ ("idle") });

/** @param {Activity} activity */
function activityTiles({ slots, slot_ms, total }) {
  const verdicts = (/** @type {Slot} */ slot) => Object.keys(outcomeTones).reduce((n, name) => n + (slot.outcomes[name] ?? 0), 0);
  const { CONFIRMED: confirmed = 0, refused = 0 } = total.outcomes;
  const latest = slots.at(-1) ?? total;
  const period = `in ${(slots.length * slot_ms) / 60_000} min`;
  // Rounded down, so that 100% means all.
  const share = verdicts(total) ? `${Math.floor((1000 * confirmed) / verdicts(total)) / 10}%` : "–";
  return [
    tile("Verdicts a second", count((1000 * verdicts(latest)) / slot_ms), `${count(verdicts(total))} ${period}`),
    tile("Confirmed", share, `${count(confirmed)} ${period}`),
    tile("Asks refused", count(refused), period, refused ? "unsure" : ""),
  ];
}

/**
 * @param {Status} status
 * @param {Slot} total
 */
function clusterTiles(status, { p50_ms, p99_ms }) {
  const working = (/** @type {string} */ label, /** @type {boolean[]} */ all, /** @type {string} */ note) =>
    tile(label, `${all.filter(Boolean).length} of ${all.length}`, note, all.every(Boolean) ? "good" : "unsure");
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
  return table(
    ["Node", "State", "Safe to stop"],
    nodes,
    (node) => [node.name, node.problem ? badge("bad", node.problem) : badge("good", node.role), node.safe_to_stop ? "yes" : "no"],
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
    (r) => [badge(toneOf(r.outcome), words(r.reason)), bar([[toneOf(r.outcome), r.count / most]]), count(r.count)],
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
  const [reasons, nodes] = [el("div", { class: "scroll" }), el("div", { class: "scroll" })];
  const ratesCard = card("Checks a second", legend(outcomes.map(([name, tone]) => [words(name), tone])), rates);
  const reasonsCard = card("Why not confirmed", "", reasons);
  const cards = operator
    ? [
        card("Verifiers", legend(Object.entries(healthTones)), map.node),
        el("div", { class: "stack" }, reasonsCard, card("Coordinators and replicas", "", nodes)),
        ratesCard,
        card("Wait for a verdict, in ms", legend([["median", "accent"], ["p99", "idle"]]), waits),
      ]
    : [ratesCard, reasonsCard];

  /** @type {(slot: Slot) => [Tone, number][]} */
  const waitParts = ({ p50_ms = 0, p99_ms = 0 }) => [["accent", p50_ms], ["idle", p99_ms - p50_ms]];

  return {
    nodes: [warnings, tiles, el("div", { class: "columns" }, ...cards)],
    everyMs: 5000,
    async refresh() {
      const [activity, status] = await Promise.all([
        /** @type {Promise<Activity>} */ (session.get("console/activity")),
        operator ? /** @type {Promise<Status>} */ (session.get("status")) : undefined,
      ]);
      /** @type {(slot: Slot) => [Tone, number][]} */
      const rateParts = (slot) => outcomes.map(([name, tone]) => [tone, (1000 * (slot.outcomes[name] ?? 0)) / activity.slot_ms]);
      fill(
        warnings,
        ...(status?.unsurrounded.length ? [warning(`Not surrounded, so nobody can be confirmed there: ${status.unsurrounded.join(", ")}.`)] : []),
        ...(status?.unanchored.length ? [warning(`No verifier inside, so nobody can be confirmed there: ${status.unanchored.join(", ")}.`)] : []),
        ...(activity.missing.length ? [warning(`These figures lack the checks of ${activity.missing.join(", ")}: no answer.`)] : []),
      );
      fill(tiles, ...activityTiles(activity), ...(status ? clusterTiles(status, activity.total) : []));
      fill(rates, columns("Checks a second", [880, operator ? 150 : 320], activity.slots, rateParts, count));
      fill(reasons, reasonTable(activity));
      if (!status) return;
      fill(waits, columns("Wait for a verdict", [480, 150], activity.slots, waitParts, count));
      fill(nodes, nodeTable(status));
      await map.show(status.verifiers.map(markOf));
    },
  };
}
