/** @import { Fleet, Server, Site, Tone, View } from "./types.js" */
/** @import { Session } from "./session.js" */
import { address, remember } from "./address.js";
import { badge, bar, card, count, el, fill, legend, moment, named, pager, select, table, tile, warning, words } from "./dom.js";
import { PlaceMap } from "./map.js";
import { search } from "./search.js";
import { Refusal } from "./session.js";

/** How many servers are read if there are too many to read all. */
const PAGE = 5000;

/** @type {[string, Tone, string][]} */
const states = [
  ["confirmed", "good", "proven inside its region"],
  ["outside", "bad", "rejected, and not confirmed since"],
  ["unconfirmed", "unsure", "signs that it, or its data, is elsewhere"],
  ["unprovable", "accent", "no proof, and no fault seen"],
  ["silent", "idle", "no recent verdict"],
];

/** @type {Record<string, string>} What each cause, or state with none, means. The worst is first. */
const meanings = {
  outside: "It was proven to be outside its region, and has not been confirmed since.",
  two_places: "Its key answered from two places.",
  shared_address: "It answers from the same address as servers at a distant site.",
  not_at_site: "It was proven to be away from its stated site.",
  data_not_proven: "Its answers do not come from its committed data.",
  slow_answers: "Too many of its proofs of data were slow or missed. A part of its data may be elsewhere.",
  flagged_before_edit: "It was flagged before an edit, and has not been confirmed since.",
  too_far: "Its round trips are too long for any link from its stated site.",
  slower_than_usual: "Its round trips are much longer than is usual there.",
  address_mismatch: "The verifiers saw it at different addresses.",
  verifiers_unreachable: "It cannot reach the verifiers.",
  stopped: "Its agent has stopped.",
  never_checked: "Its agent has never made a check.",
  no_key: "Its agent has not joined.",
  rechecking: "Its last check was doubtful, and it is being checked again.",
  disputed: "One verifier alone speaks against it.",
  service_outage: "The service could not check it.",
  fits_site: "Its round trips fit its site, but do not prove the region.",
  new: "It is new, and not yet checked.",
  confirmed: "",
};

/** @param {Server} server */
function rank({ state, cause = state }) {
  return Object.keys(meanings).indexOf(cause);
}

/** @param {Server} server */
function why({ state, cause = state, expect_address }) {
  if (cause === "address_mismatch" && expect_address) return `The verifiers saw it at an unexpected address. Expected: ${expect_address.join(", ")}.`;
  return meanings[cause] ?? words(cause);
}

/**
 * A tenant's servers, the worst first, and its sites.
 * @param {Session} session
 * @param {string} chosenSite
 * @returns {View}
 */
export function serversView(session, chosenSite) {
  // Two regions may each have a site of the same name.
  const chosenRegion = address().query.get("region");
  const [map, more] = [new PlaceMap(session), pager(showServers)];
  const [warnings, tiles, siteList, serverList] = [el("div"), el("div", { class: "tiles" }), el("div", { class: "scroll" }), el("div", { class: "scroll long" })];
  const [siteSearch, serverSearch] = [search("Find a site or region", "site", showSites), search("Find a server, site or cause", "find", showServers)];
  const shown = select("State", { "": "not confirmed, or flagged", flagged: "flagged", all: "all", ...Object.fromEntries(states.map(([state]) => [state, state])) }, address().query.get("state"));
  shown.addEventListener("change", () => {
    remember("state", shown.value);
    showServers();
    // If this fails, the next refresh says why.
    if (tooMany) refresh().catch(() => undefined);
  });
  // Once all the servers have been refused as too many, the coordinator picks those in the chosen state.
  let tooMany = false;
  /** @type {{ sites: Site[], servers: Server[] }} */
  let { sites, servers } = { sites: [], servers: [] };

  /** @type {(server: Server) => [string, ...(Node | string)[]]} */
  const serverRow = (server) => {
    const { name, site, region, state, flagged, challenge, checked_at } = server;
    const tone = flagged && state === "confirmed" ? "unsure" : (states.find(([known]) => known === state)?.[1] ?? "idle");
    return [
      name,
      el("strong", {}, named(name)),
      named(site),
      named(region),
      badge(tone, flagged ? `${state}, flagged` : state),
      challenge ? el("a", { href: session.link("verdicts", challenge) }, moment(checked_at)) : moment(checked_at),
      why(server),
    ];
  };

  /** @type {(site: Site) => [string, ...(Node | string)[]]} */
  const siteRow = ({ site, region, states: counts, flagged }) => {
    const total = states.reduce((n, [state]) => n + (counts[state] ?? 0), 0);
    return [
      `${region} ${site}`,
      el("span", { class: "names" }, el("a", { href: session.link("servers", site, { region }) }, named(site)), " ", named(region)),
      bar(states.map(([state, tone]) => [tone, (counts[state] ?? 0) / total])),
      count(total),
      flagged ? el("strong", {}, count(flagged)) : "–",
    ];
  };

  function showServers() {
    const fits = (/** @type {Server} */ s) => (shown.value ? [s.state, "all", s.flagged && "flagged"].includes(shown.value) : s.state !== "confirmed" || s.flagged);
    const matches = serverSearch.filter(servers, (s) => [s.name, s.site, s.state, s.flagged ? "flagged" : "", words(s.cause ?? ""), why(s)], (s) => s.region);
    const found = matches.filter(fits);
    const none = matches.length ? `None in that state. Choose "all" to see the ${count(matches.length)} in others.` : "No server was found.";
    fill(serverList, table(["Server", "Site", "Region", "State", "Last verdict, UTC", "~Why"], more.first(found), serverRow, none));
  }

  /** @returns {Promise<void>} */
  function showSites() {
    const found = siteSearch.filter(sites, (s) => [s.site], (s) => s.region).sort((a, b) => b.flagged - a.flagged);
    fill(siteList, table(["Site", "", "#Servers", "#Flagged"], found, siteRow, "No site was found."));
    const marks = found.flatMap(({ site, region, position, states: counts }) =>
      states.map(([state, tone]) => ({ label: `${site} (${region})`, position, tone, count: counts[state] ?? 0 })),
    );
    return map.show(marks);
  }

  /** @returns {Promise<Fleet>} */
  async function read() {
    const query = new URLSearchParams({ site: chosenSite });
    if (tooMany) {
      query.set("limit", String(PAGE));
      if (["", "flagged"].includes(shown.value)) query.set("flagged", "true");
      else if (shown.value !== "all") query.set("state", shown.value);
    }
    try {
      return await /** @type {Promise<Fleet>} */ (session.call(`fleet/status?${query.toString()}`));
    } catch (error) {
      if (tooMany || !(error instanceof Refusal) || error.status !== 413) throw error;
      tooMany = true;
      return read();
    }
  }

  async function refresh() {
    const asked = shown.value;
    const status = await read();
    if (tooMany && asked !== shown.value) return;
    const notes = status.outages.map(({ region = "every region", from }) =>
      warning(`The service has been failing to check servers in ${region} since ${moment(from)} UTC. That is not held against them.`),
    );
    if (tooMany) {
      const which = asked === "all" ? "servers" : `${asked || "flagged"} servers`;
      notes.push(warning(`There are too many servers to list. The list and its search have only the ${status.next ? `first ${count(PAGE)} ` : ""}${which}. Choose a site or a state to see others.`));
    }
    fill(warnings, ...notes);
    // The status lists only the chosen site's servers, but its own counts are always of the whole tenant.
    const inRegion = (/** @type {{ region: string }} */ { region }) => !chosenRegion || region === chosenRegion;
    const here = status.servers.filter(inRegion);
    const counted = status.sites.filter((site) => inRegion(site) && (!chosenSite || site.site === chosenSite));
    const tally = Map.groupBy(here, (server) => server.state);
    const flagged = tooMany ? counted.reduce((n, site) => n + site.flagged, 0) : here.filter((server) => server.flagged).length;
    fill(tiles, tile("flagged", count(flagged), "need attention, in any state", flagged ? "bad" : ""), ...states.map(([state, tone, meaning]) => {
      const these = tally.get(state) ?? [];
      const total = tooMany ? counted.reduce((n, site) => n + (site.states[state] ?? 0), 0) : these.length;
      const doubted = state === "confirmed" && !tooMany ? these.filter((server) => server.flagged).length : 0;
      return tile(state, count(total), doubted ? `${meaning}; ${count(doubted)} flagged` : meaning, total ? tone : "");
    }));
    const ranks = new Map(here.map((server) => [server, rank(server)]));
    [sites, servers] = [status.sites, here.sort((a, b) => (ranks.get(a) ?? 0) - (ranks.get(b) ?? 0))];
    showServers();
    await showSites();
  }

  const controls = el("div", { class: "controls" }, chosenSite && el("a", { href: session.link("servers") }, "All sites"), shown, serverSearch.input);
  const mapCard = card("Stated positions", legend(states.map(([state, tone]) => [state, tone])), map.node);
  return {
    nodes: [
      warnings,
      tiles,
      card(chosenSite ? `Servers at ${chosenSite}${chosenRegion ? ` (${chosenRegion})` : ""}, the worst first` : "Servers, the worst first", controls, serverList, more.node),
      el("div", { class: "columns" }, mapCard, card("Sites", siteSearch.input, siteList)),
    ],
    // The status of many servers is costly, and changes no faster than they are checked.
    everyMs: 30_000,
    refresh,
  };
}
