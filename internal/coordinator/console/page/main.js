// Signs in, and shows the view that the address names.

/** @import { Key, View } from "./types.js" */
import { address, claimStep, forgetOthersStep, hashOf, releaseStep, remember } from "./address.js";
import { el, fill, note, quoted, select, warning } from "./dom.js";
import { keepFresh } from "./fresh.js";
import { overviewView } from "./overview.js";
import { placeIn } from "./place.js";
import { serversView } from "./servers.js";
import { explain, Refusal, Session } from "./session.js";
import { verdictView } from "./verdict.js";
import { searchView } from "./verdicts.js";
import { verifiersView } from "./verifiers.js";

/** @type {{ name: string, scopes: string[], tenant?: "needed" | "optional", make: (session: Session, detail: string) => View }[]} */
const views = [
  { name: "overview", scopes: ["monitor", "audit"], tenant: "optional", make: overviewView },
  { name: "verifiers", scopes: ["monitor"], make: verifiersView },
  { name: "servers", scopes: ["audit"], tenant: "needed", make: serversView },
  { name: "verdicts", scopes: ["audit"], tenant: "needed", make: (session, id) => (id ? verdictView(session, id) : searchView(session)) },
];

/** Back and Forward keep the reader's place in so many steps of the history. */
const keptPlaces = 20;

/** A sign-in that takes longer says so. */
const patienceMs = 1500;

/** Ends what the page does while it is signed in. */
let showing = new AbortController();
/** Says that the key cannot read the link in the address, so that the link should be kept for another. */
let linkUnread = false;

function brand() {
  return el("span", { class: "brand" }, el("img", { src: "icon.svg", alt: "" }), "regioncheck");
}

function signOut(why = "") {
  showing.abort();
  sessionStorage.clear();
  // A verdict's link names no subject, and is of use only to a key that may read it.
  if (linkUnread || (address().name === "verdicts" && address().detail)) releaseStep();
  linkUnread = false;
  forgetOthersStep();
  // The field has no name, so no submission of the form could put the key in an address.
  const input = el("input", { type: "password", id: "key", autocomplete: "off", required: "" });
  const form = el("form", { class: "card sign-in" }, brand(), el("label", { for: "key" }, "API key"), input, el("button", {}, "Open the console"));
  form.append(why ? warning(why) : note("The console only reads. This tab keeps the key until you close it or sign out."));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    void signIn(input.value.trim());
  });
  document.body.replaceChildren(form);
  input.focus();
}

/**
 * Only the refusal of the key signs out. After any other failure it tries again.
 * @param {string} secret
 */
async function signIn(secret) {
  showing.abort();
  const { signal } = (showing = new AbortController());
  const session = new Session(secret, signal);
  sessionStorage.setItem("key", secret);
  const late = setTimeout(() => !signal.aborted && !document.querySelector("main") && fill(waitingPage(), warning("Waiting for the coordinator to answer.")), patienceMs);
  try {
    await session.open().finally(() => clearTimeout(late));
    if (!signal.aborted) show(session);
  } catch (error) {
    if (signal.aborted) return;
    if (error instanceof Refusal && error.status === 401) {
      signOut(explain(error));
      return;
    }
    fill(document.querySelector("main") ?? waitingPage(), warning(`${explain(error)} Trying again.`));
    setTimeout(() => !signal.aborted && signIn(secret), 2000);
  }
}

function waitingPage() {
  const main = el("main", { role: "alert", tabindex: -1 });
  document.body.replaceChildren(top(signOutButton()), main);
  main.focus();
  return main;
}

/** @param {Node[]} children */
function top(...children) {
  return el("header", { class: "top" }, brand(), ...children);
}

function signOutButton() {
  const out = el("button", {}, "Sign out");
  out.addEventListener("click", () => signOut());
  return out;
}

/**
 * Says whose key this is, and lets an admin choose a tenant.
 * @param {Session} session
 */
function account(session) {
  const choice = select("Tenant", {}, null);
  let { tenants } = session.key;
  const choose = (/** @type {string} */ tenant) => {
    const names = new Set(["", ...tenants, tenant]);
    choice.replaceChildren(...Array.from(names, (name) => el("option", { value: name }, name || "All tenants")));
    choice.value = tenant;
  };
  const keyRead = (/** @type {Key} */ key) => {
    if (String(key.tenants) === String(tenants)) return;
    tenants = key.tenants;
    choose(choice.value);
  };
  choice.addEventListener("change", () => {
    // A link that lacked only its tenant is kept. What was chosen under one tenant means nothing under another.
    const { name, detail, query } = address();
    const lackedTenant = !query.get("tenant");
    query.set("tenant", choice.value);
    location.hash = lackedTenant ? hashOf(name, detail, query) : hashOf(name, "", [["tenant", choice.value]]);
  });
  const who = session.allows("admin") ? choice : el("strong", {}, session.tenant || "operator");
  return { choose, keyRead, node: el("div", { class: "account" }, quoted(session.key.label ?? ""), who, signOutButton()) };
}

/**
 * Shows the header, which stays so that it keeps the focus, and under it each view in turn. Every step of the history gets a new view.
 * @param {Session} signedIn
 */
function show(signedIn) {
  const allowed = views.filter(({ scopes }) => scopes.some((scope) => signedIn.allows(scope)));
  const [nav, { choose, keyRead, node }] = [el("nav"), account(signedIn)];
  /** @type {Map<string, ReturnType<typeof placeIn>>} By step. */
  const places = new Map();
  let [shown, visit] = [el("main"), new AbortController()];
  /** The step whose view is shown, once that has been filled in. */
  let settled = "";
  document.body.replaceChildren(top(nav, node), shown);

  function navigate() {
    visit.abort();
    visit = new AbortController();
    if (settled) places.set(settled, placeIn(shown));
    for (const old of [...places.keys()].slice(0, -keptPlaces)) places.delete(old);
    settled = "";

    const [step, { name, query }] = [claimStep(), address()];
    // 0.1.1 called the servers' view "fleet".
    const chosen = views.find((view) => view.name === (name === "fleet" ? "servers" : name)) ?? allowed[0];
    const session = signedIn.forView(query.get("tenant") ?? "", visit.signal);
    const refusal = whyNotFor(session, chosen);
    linkUnread = refusal !== "";
    choose(session.tenant);
    if (!refusal && !query.has("tenant")) remember("tenant", session.tenant);
    fill(nav, ...allowed.map((view) => el("a", { href: session.link(view.name), "aria-current": view === chosen ? "page" : "false" }, view.name)));

    const main = el("main", { tabindex: -1 });
    shown.replaceWith(main);
    shown = main;
    if (document.activeElement === document.body) main.focus({ preventScroll: true });
    window.scrollTo(0, 0);
    const refreshed = () => {
      // A reader who has not waited for the view is left where they are.
      if (!settled && window.scrollY === 0 && !main.querySelector(":focus")) places.get(step)?.(main);
      settled = step;
    };
    keepFresh(session, main, open(session, chosen, refusal), { refreshed, keyRead, keyRefused: signOut });
  }
  window.addEventListener("popstate", navigate, { signal: signedIn.signal });
  navigate();
}

/**
 * Says why the key cannot read the link in the address, or nothing if it can.
 * @param {Session} session
 * @param {typeof views[number] | undefined} chosen
 */
function whyNotFor(session, chosen) {
  if (!chosen) return "This key has nothing to see here. The console needs the scope audit, monitor or admin.";
  const advice = "Sign out to open it with another key.";
  if (!chosen.scopes.some((scope) => session.allows(scope))) return `This link needs a key with the scope ${chosen.scopes.join(", ")} or admin. ${advice}`;
  const named = address().query.get("tenant");
  if (chosen.tenant && named && named !== session.tenant) return `This link is for the tenant ${named}, and your key is for ${session.tenant || "the operator"}. ${advice}`;
  return "";
}

/**
 * @param {Session} session
 * @param {typeof views[number] | undefined} chosen
 * @param {string} refusal
 * @returns {View}
 */
function open(session, chosen, refusal) {
  const only = (/** @type {Node} */ node) => ({ nodes: [node], everyMs: 60_000, refresh: () => Promise.resolve() });
  if (refusal || !chosen) return only(warning(refusal));
  if (chosen.tenant === "needed" && !session.tenant) return only(note("Choose a tenant at the top right."));
  return chosen.make(session, address().detail);
}

function start() {
  forgetOthersStep();
  const kept = sessionStorage.getItem("key");
  if (kept) void signIn(kept);
  else signOut();
}

history.scrollRestoration = "manual";
window.addEventListener("popstate", forgetOthersStep);
// A browser may keep the whole page for Back, through an erasure or a sign-out. So it is emptied when left, and starts afresh.
window.addEventListener("pagehide", () => {
  showing.abort();
  document.body.replaceChildren();
});
window.addEventListener("pageshow", ({ persisted }) => persisted && start());
start();
