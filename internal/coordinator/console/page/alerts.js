// What is wrong now, in sentences, for the top of the overview.

/** @import { Activity, Counts, Status } from "./types.js" */
import { listOf, words } from "./dom.js";
import { causeOf, health } from "./verifiers.js";

/** @type {Partial<Record<string, string>>} */
const refusals = {
  no_coverage: "no set of verifiers can confirm anybody there",
  overloaded: "the service or the verifiers there are full",
  unavailable: "the service is not ready",
  subject_limit: "one subject asks too often",
};

/** A fall in the confirmed share is told only if it is so large, between samples of so many checks. */
const [leastFall, leastChecks] = [0.25, 20];

/** @param {Counts} counts */
export function total(counts) {
  return Object.values(counts).reduce((/** @type {number} */ sum, n = 0) => sum + n, 0);
}

/** The outcomes that are CONFIRMED, without a waiver and with one. */
const confirmed = ["CONFIRMED", "waived"];

/**
 * The share of checks with those outcomes. An ask that was refused counts as a check.
 * @param {Counts} outcomes
 */
function share(outcomes, names = confirmed) {
  return names.reduce((n, name) => n + (outcomes[name] ?? 0), 0) / total(outcomes);
}

/**
 * Rounded down, so that 100% means all.
 * @param {Counts} outcomes
 */
export function percent(outcomes, names = confirmed) {
  return total(outcomes) ? `${Math.floor(1000 * share(outcomes, names)) / 10}%` : "–";
}

/** @param {Counts} reasons */
export function commonest(reasons) {
  return Object.keys(reasons).sort((a, b) => (reasons[b] ?? 0) - (reasons[a] ?? 0))[0] ?? "";
}

/** @param {Activity["regions"][number]} region */
export function trouble({ recent, earlier }) {
  if (2 * (recent.refused ?? 0) > total(recent)) return "refused";
  if (total(recent) >= leastChecks && share(recent) === 0) return "none";
  return Math.min(total(recent), total(earlier)) >= leastChecks && share(earlier) - share(recent) >= leastFall ? "fallen" : "";
}

/** @param {Activity} activity */
export function activityAlerts({ regions, missing, removed, losses }) {
  const refused = Map.groupBy(regions.filter((r) => trouble(r) === "refused"), (r) => commonest(r.reasons));
  const fallen = regions.filter((r) => trouble(r) === "fallen").map((r) => `${r.name} (${percent(r.earlier)} to ${percent(r.recent)})`);
  const none = regions.filter((r) => trouble(r) === "none").map((r) => r.name);
  const lost = losses.map(({ region, before, after }) => `${region} (${Math.round(100 * after)}% of its area, down from ${Math.round(100 * before)}%)`);
  return [
    lost.length ? `With verifiers out of service, less can be confirmed in ${listOf(lost)}.` : [],
    none.length ? `No check is being confirmed in ${listOf(none)}.` : [],
    ...Array.from(refused, ([code, where]) => `Asks for ${listOf(where.map((r) => r.name))} are being refused: ${refusals[code] ?? words(code)}.`),
    fallen.length ? `Fewer checks are confirmed than a minute ago in ${listOf(fallen)}.` : [],
    missing.length ? `These figures lack the checks of ${listOf(missing)}: no answer.` : [],
    removed.length ? `These figures lack the checks of ${listOf(removed)}: removed from the cluster.` : [],
  ].flat();
}

/** @param {Status} status */
export function statusAlerts({ verifiers, replicas, coordinators, unsurrounded, unanchored, resting_on_one }) {
  const out = Map.groupBy(verifiers.filter((v) => health(v) !== "in service"), health);
  const named = (/** @type {typeof verifiers} */ some) => listOf(some.map((v) => `${v.name} (${[v.metro, some.length < 3 && causeOf(v)].filter(Boolean).join("; ")})`));
  return [
    ...Array.from(out, ([state, some]) => `${some.length > 1 ? "Verifiers" : "Verifier"} ${state === "probation" ? "on probation" : state}: ${named(some)}.`),
    unsurrounded.length ? `Not surrounded, so nobody can be confirmed there: ${listOf(unsurrounded)}.` : [],
    unanchored.length ? `No verifier inside, so nobody can be confirmed there: ${listOf(unanchored)}.` : [],
    resting_on_one.length ? `Every proof would rest on one verifier, so nobody can be confirmed there: ${listOf(resting_on_one)}.` : [],
    [...replicas, ...coordinators].filter((node) => node.problem).map((node) => `${node.name}: ${node.problem}.`),
  ].flat();
}
