/** @import { Fleet, Server, Site, Tone, View } from "./types.js" */
/** @import { Session } from "./session.js" */
import { badge, bar, card, count, el, fill, legend, moment, quoted, search, table, tile, warning, words } from "./dom.js";
import { PlaceMap } from "./map.js";

/** @type {[string, Tone, string][]} */
const states = [
  ["confirmed", "good", "proven inside its region"],
  ["outside", "bad", "proven outside it"],
  ["unconfirmed", "unsure", "too slow for its stated site"],
  ["unprovable", "accent", "no proof, and no fault seen"],
  ["silent", "idle", "no recent verdict"],
];

/** @param {Site} site */
function siteCells(site) {
  const total = states.reduce((n, [state]) => n + (site.states[state] ?? 0), 0);
  return [
    el("a", { href: `#fleet/${encodeURIComponent(site.site)}` }, quoted(site.site)),
    site.region,
    bar(states.map(([state, tone]) => [tone, (site.states[state] ?? 0) / total])),
    count(total),
    site.flagged ? el("strong", {}, count(site.flagged)) : "–",
  ];
}

/** @param {Server} server */
function serverCells(server) {
  return [
    quoted(server.name),
    quoted(server.site),
    server.region,
    badge(states.find(([state]) => state === server.state)?.[1] ?? "idle", server.state),
    words(server.cause ?? ""),
    server.challenge ? el("a", { href: `#verdicts/${server.challenge}` }, moment(server.checked_at)) : "–",
  ];
}

/**
 * A tenant's servers by site. Below are one site's servers, or else all that need attention.
 * @param {Session} session
 * @param {string} chosenSite
 * @returns {View}
 */
export function fleetView(session, chosenSite) {
  const map = new PlaceMap(session);
  const [warnings, tiles] = [el("div"), el("div", { class: "tiles" })];
  const [siteList, serverList] = [el("div", { class: "scroll" }), el("div", { class: "scroll long" })];
  const { input, finds } = search("Find a site or region", showSites);
  /** @type {Site[]} */
  let sites = [];

  function showSites() {
    const found = sites.filter((site) => finds(site.site, site.region)).sort((a, b) => b.flagged - a.flagged);
    fill(siteList, table(["Site", "Region", "", "#Servers", "#Flagged"], found, siteCells, "No site was found."));
    // Two regions may each have a site of the same name.
    const marks = found.flatMap(({ site, region, position, states: counts }) =>
      states.map(([state, tone]) => ({ label: `${site} (${region})`, position, tone, count: counts[state] ?? 0 })),
    );
    return map.show(marks);
  }

  const mapCard = card("Stated positions", legend(states.map(([state, tone]) => [state, tone])), map.node);
  const servers = chosenSite
    ? card(`Servers at ${chosenSite}`, el("a", { href: "#fleet" }, "Show all that need attention"), serverList)
    : card("Servers that need attention", "", serverList);
  const overall = el("div", { class: "columns" }, mapCard, card("Sites", input, siteList));
  return {
    nodes: [warnings, tiles, ...(chosenSite ? [servers, overall] : [overall, servers])],
    // A large fleet's status is costly, and changes no faster than its servers are checked.
    everyMs: 30_000,
    async refresh() {
      const query = new URLSearchParams(chosenSite ? { site: chosenSite } : { flagged: "true" });
      const fleet = await /** @type {Promise<Fleet>} */ (session.get(`fleet/status?${query.toString()}`));
      const outages = fleet.outages.map(({ region = "every region", from }) =>
        warning(`The service has been failing to check servers in ${region} since ${moment(from)} UTC. That is not held against them.`),
      );
      fill(warnings, ...outages);
      fill(tiles, ...states.map(([state, tone, meaning]) => tile(state, count(fleet.states[state] ?? 0), meaning, fleet.states[state] ? tone : "")));
      fill(serverList, table(["Server", "Site", "Region", "State", "Cause", "Last verdict, UTC"], fleet.servers, serverCells, "There is none."));
      sites = fleet.sites;
      await showSites();
    },
  };
}
