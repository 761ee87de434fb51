/** @import { Fleet, Server, Site, Tone, View } from "./types.js" */
/** @import { Session } from "./session.js" */
import { address, remember } from "./address.js";
import { badge, bar, card, count, el, fill, legend, moment, pager, quoted, search, select, table, tile, warning, words } from "./dom.js";
import { PlaceMap } from "./map.js";

/** @type {[string, Tone, string][]} */
const states = [
  ["confirmed", "good", "proven inside its region"],
  ["outside", "bad", "proven outside it"],
  ["unconfirmed", "unsure", "its stated site does not fit"],
  ["unprovable", "accent", "no proof, and no fault seen"],
  ["silent", "idle", "no recent verdict"],
];

/** @type {Record<string, string>} What each cause, or state with none, means. The worst is first. */
const meanings = {
  outside: "It was proven to be outside its region.",
  two_places: "Its key answered from two places.",
  shared_address: "It answers from the same address as servers at a distant site.",
  not_at_site: "It was proven to be away from its stated site.",
  data_not_proven: "Its answers do not come from its committed data.",
  slow_answers: "Too many of its proofs of data were slow or missed. A part of its data may be elsewhere.",
  too_far: "Its round trips are too long for any link from its stated site.",
  slower_than_usual: "Its round trips are much longer than is usual there.",
  address_mismatch: "The verifiers see it at different addresses.",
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

/**
 * A tenant's servers, the worst first, and its sites.
 * @param {Session} session
 * @param {string} chosenSite
 * @returns {View}
 */
export function serversView(session, chosenSite) {
  const [map, more] = [new PlaceMap(session), pager(showServers)];
  const [warnings, tiles, siteList, serverList] = [el("div"), el("div", { class: "tiles" }), el("div", { class: "scroll" }), el("div", { class: "scroll long" })];
  const [siteSearch, serverSearch] = [search("Find a site or region", "site", showSites), search("Find a server, site or cause", "find", showServers)];
  const shown = select("State", { "": "not confirmed, or flagged", all: "all", ...Object.fromEntries(states.map(([state]) => [state, state])) }, address().query.get("state"));
  shown.addEventListener("change", () => {
    remember("state", shown.value);
    showServers();
  });
  /** @type {{ sites: Site[], servers: Server[] }} */
  let { sites, servers } = { sites: [], servers: [] };

  /** @type {(server: Server) => [string, ...(Node | string)[]]} */
  const serverRow = ({ name, site, region, state, cause = state, flagged, challenge, checked_at }) => [
    name,
    el("strong", {}, name),
    quoted(site),
    region,
    flagged && state === "confirmed" ? badge("unsure", "confirmed, flagged") : badge(states.find(([known]) => known === state)?.[1] ?? "idle", state),
    challenge ? el("a", { href: session.link("verdicts", challenge) }, moment(checked_at)) : "–",
    meanings[cause] ?? words(cause),
  ];

  /** @type {(site: Site) => [string, ...(Node | string)[]]} */
  const siteRow = ({ site, region, states: counts, flagged }) => {
    const total = states.reduce((n, [state]) => n + (counts[state] ?? 0), 0);
    return [
      `${region} ${site}`,
      el("span", {}, el("a", { href: session.link("servers", site) }, quoted(site)), ` ${region}`),
      bar(states.map(([state, tone]) => [tone, (counts[state] ?? 0) / total])),
      count(total),
      flagged ? el("strong", {}, count(flagged)) : "–",
    ];
  };

  function showServers() {
    const fits = (/** @type {Server} */ s) => (shown.value ? [s.state, "all"].includes(shown.value) : s.state !== "confirmed" || s.flagged);
    const matches = servers.filter((s) => serverSearch.finds(s.name, s.site, s.region, s.state, words(s.cause ?? "")));
    const found = matches.filter(fits);
    const none = matches.length ? `None in that state. Choose "all" to see the ${count(matches.length)} in others.` : "No server was found.";
    fill(serverList, table(["Server", "Site", "Region", "State", "Last verdict, UTC", "~Why"], more.first(found), serverRow, none));
  }

  /** @returns {Promise<void>} */
  function showSites() {
    const found = sites.filter((site) => siteSearch.finds(site.site, site.region)).sort((a, b) => b.flagged - a.flagged);
    fill(siteList, table(["Site", "", "#Servers", "#Flagged"], found, siteRow, "No site was found."));
    // Two regions may each have a site of the same name.
    const marks = found.flatMap(({ site, region, position, states: counts }) =>
      states.map(([state, tone]) => ({ label: `${site} (${region})`, position, tone, count: counts[state] ?? 0 })),
    );
    return map.show(marks);
  }

  const controls = el("div", { class: "controls" }, chosenSite && el("a", { href: session.link("servers") }, "All sites"), shown, serverSearch.input);
  const mapCard = card("Stated positions", legend(states.map(([state, tone]) => [state, tone])), map.node);
  return {
    nodes: [
      warnings,
      tiles,
      card(chosenSite ? `Servers at ${chosenSite}, the worst first` : "Servers, the worst first", controls, serverList, more.node),
      el("div", { class: "columns" }, mapCard, card("Sites", siteSearch.input, siteList)),
    ],
    // The status of many servers is costly, and changes no faster than they are checked.
    everyMs: 30_000,
    async refresh() {
      const status = await /** @type {Promise<Fleet>} */ (session.call(`fleet/status?${new URLSearchParams({ site: chosenSite }).toString()}`));
      const outages = status.outages.map(({ region = "every region", from }) =>
        warning(`The service has been failing to check servers in ${region} since ${moment(from)} UTC. That is not held against them.`),
      );
      fill(warnings, ...outages);
      // Only its servers are those of the chosen site. Its counts are always the tenant's.
      const tally = Map.groupBy(status.servers, (server) => server.state);
      fill(tiles, ...states.map(([state, tone, meaning]) => {
        const these = tally.get(state) ?? [];
        const flagged = state === "confirmed" ? these.filter((server) => server.flagged).length : 0;
        return tile(state, count(these.length), flagged ? `${meaning}; ${count(flagged)} flagged` : meaning, these.length ? tone : "");
      }));
      const ranks = new Map(status.servers.map((server) => [server, rank(server)]));
      [sites, servers] = [status.sites, status.servers.sort((a, b) => (ranks.get(a) ?? 0) - (ranks.get(b) ?? 0))];
      showServers();
      await showSites();
    },
  };
}
