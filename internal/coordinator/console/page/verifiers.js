/** @import { Mark, Status, Tone, Verifier, View } from "./types.js" */
/** @import { Session } from "./session.js" */
import { badge, bar, card, el, fill, legend, named, table, words } from "./dom.js";
import { PlaceMap } from "./map.js";
import { search } from "./search.js";

/** @type {Record<"in service" | "probation" | "draining" | "set aside" | "unreachable" | "down", Tone>} */
export const healthTones = { "in service": "good", probation: "accent", draining: "idle", "set aside": "unsure", unreachable: "bad", down: "bad" };

/** @param {Verifier} verifier */
export function health(verifier) {
  if (verifier.up && !verifier.draining && verifier.problems?.some((p) => p.cause !== "untested")) return "unreachable";
  if (verifier.in_service) return "in service";
  if (!verifier.up) return "down";
  if (verifier.standing === "set_aside") return "set aside";
  return verifier.draining ? "draining" : "probation";
}

/** @param {Verifier} verifier */
export function causeOf({ note, problems = [] }) {
  return [note ?? [], problems.map((p) => `${p.route}: ${words(p.cause)}: ${p.detail}`)].flat().join("; ");
}

/**
 * @param {Verifier} verifier
 * @returns {Mark}
 */
export function markOf(verifier) {
  return { label: verifier.metro, position: verifier.position, tone: healthTones[health(verifier)], count: 1 };
}

/**
 * Every verifier, those out of service first. The map follows the search.
 * @param {Session} session
 * @returns {View}
 */
export function verifiersView(session) {
  const map = new PlaceMap(session);
  const list = el("div", { class: "scroll" });
  const { input, filter } = search("Find a verifier, metro or state", "find", show);
  /** @type {Verifier[]} */
  let verifiers = [];

  function show() {
    const found = filter(verifiers, (v) => [v.name, v.metro, health(v)]);
    /** @type {(v: Verifier) => [string, ...(Node | string)[]]} */
    const cells = (v) => [
      v.name,
      named(v.name),
      named(v.metro),
      badge(healthTones[health(v)], health(v)),
      bar([[v.busy > 0.8 ? "unsure" : "accent", Math.min(v.busy, 1)]]),
      `${Math.round(100 * v.busy)}%`,
      causeOf(v),
    ];
    const sorted = found.toSorted((a, b) => Number(health(a) === "in service") - Number(health(b) === "in service"));
    fill(list, table(["Verifier", "Metro", "State", "Load", "#", "~Note"], sorted, cells, "No verifier was found."));
    return map.show(found.map(markOf));
  }

  return {
    nodes: [el("div", { class: "columns tall" }, card("Verifiers", input, list), card("Map", legend(Object.entries(healthTones)), map.node))],
    everyMs: 5000,
    async refresh() {
      ({ verifiers } = await /** @type {Promise<Status>} */ (session.call("status")));
      await show();
    },
  };
}
