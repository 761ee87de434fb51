// Signs in, and shows the view that the address names.

/** @import { LedgerHealth, View } from "./types.js" */
import { address, hashOf, remember } from "./address.js";
import { el, fill, listOf, note, quoted, select, warning } from "./dom.js";
import { overviewView } from "./overview.js";
import { serversView } from "./servers.js";
import { explain, Refusal, Session } from "./session.js";
import { verdictView } from "./verdict.js";
import { searchView } from "./verdicts.js";
import { verifiersView } from "./verifiers.js";

/** @type {{ name: string, scopes: string[], forTenant?: true, make: (session: Session, detail: string) => View }[]} */
const views = [
  { name: "overview", scopes: ["monitor", "audit"], make: overviewView },
  { name: "verifiers", scopes: ["monitor"], make: verifiersView },
  { name: "servers", scopes: ["audit"], forTenant: true, make: serversView },
  { name: "verdicts", scopes: ["audit"], forTenant: true, make: (session, id) => (id ? verdictView(session, id) : searchView(session)) },
];

/**
 * A view as it was left, for Back and Forward.
 * @typedef {{ main: HTMLElement, view?: View, restore?: () => void }} Visit
 * @type {Map<unknown, Visit>} By the state of its step in the history.
 */
const visits = new Map();
const keptVisits = 20;

/** The coordinator is asked this often whether it is there, and may take `answerMs` to say so. */
const [pingMs, answerMs] = [2000, 3000];

/** Ends what the page does while it is signed in, or while it is signed out. */
let showing = new AbortController();

function brand() {
  return el("span", { class: "brand" }, el("img", { src: "icon.svg", alt: "" }), "regioncheck");
}

/** Empties the address of a step in the history that the console has shown, since its search may name a subject. */
function forgetAddress() {
  if (history.state !== null) history.replaceState(null, "", location.pathname);
}

function signOut(why = "") {
  showing.abort();
  showing = new AbortController();
  forgetAddress();
  window.addEventListener("popstate", forgetAddress, { signal: showing.signal });
  sessionStorage.clear();
  visits.clear();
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
  const session = new Session(secret);
  sessionStorage.setItem("key", secret);
  try {
    await session.open();
    if (!signal.aborted) show(session);
  } catch (error) {
    if (signal.aborted) return;
    if (error instanceof Refusal && error.status === 401) {
      signOut(explain(error));
      return;
    }
    if (!document.querySelector(".waiting")) document.body.replaceChildren(top(signOutButton()), el("main", { class: "waiting", role: "alert" }));
    fill(document.querySelector(".waiting") ?? el("div"), warning(`${explain(error)} Trying again.`));
    setTimeout(() => !signal.aborted && signIn(secret), 2000);
  }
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
  const choice = select("Tenant", { "": "All tenants", ...Object.fromEntries(session.key.tenants.map((name) => [name, name])) }, session.tenant);
  choice.addEventListener("change", () => (location.hash = hashOf(address().name, "", [["tenant", choice.value]])));
  const who = session.allows("admin") ? choice : el("strong", {}, session.tenant || "operator");
  return { choice, node: el("div", { class: "account" }, quoted(session.key.label ?? ""), who, signOutButton()) };
}

/**
 * Shows the header, which stays so that it keeps the focus, and under it each view in turn.
 * @param {Session} session
 */
function show(session) {
  const allowed = views.filter(({ scopes }) => scopes.some((scope) => session.allows(scope)));
  const [nav, { choice, node }, signedIn] = [el("nav"), account(session), showing.signal];
  let [visit, refreshing] = [/** @type {Visit} */ ({ main: el("main") }), new AbortController()];
  document.body.replaceChildren(top(nav, node), visit.main);

  function navigate() {
    refreshing.abort();
    refreshing = new AbortController();
    const { name, query } = address();
    // 0.1.1 called the servers' view "fleet".
    const chosen = allowed.find((view) => view.name === (name === "fleet" ? "servers" : name)) ?? allowed[0];
    if (session.allows("admin")) choice.value = session.tenant = query.get("tenant") ?? "";
    else if (!query.has("tenant")) remember("tenant", session.tenant);
    fill(nav, ...allowed.map((view) => el("a", { href: session.link(view.name), "aria-current": view === chosen ? "page" : "false" }, view.name)));

    const left = visit;
    left.restore = placeIn(left.main);
    // What was typed there is for another search than the rows beside it.
    for (const form of left.main.querySelectorAll("form")) form.reset();
    if (history.state === null) history.replaceState(crypto.randomUUID(), "");
    visit = visits.get(history.state) ?? open(session, chosen);
    visits.set(history.state, visit);
    for (const old of [...visits.keys()].slice(0, -keptVisits)) visits.delete(old);
    const hadFocus = left.main.contains(document.activeElement);
    left.main.replaceWith(visit.main);
    if (hadFocus) visit.main.focus({ preventScroll: true });
    window.scrollTo(0, 0);
    visit.restore?.();
    if (visit.view) keepFresh(session, visit.main, visit.view, AbortSignal.any([signedIn, refreshing.signal]));
  }
  window.addEventListener("popstate", navigate, { signal: signedIn });
  navigate();
}

/**
 * Returns what puts the focus and the scrolling back as they are now.
 * @param {HTMLElement} main
 */
function placeIn(main) {
  const [focused, y] = [document.activeElement, window.scrollY];
  const lists = Array.from(main.querySelectorAll(".scroll"), (list) => ({ list, top: list.scrollTop }));
  return () => {
    if (focused instanceof HTMLElement && main.contains(focused)) focused.focus({ preventScroll: true });
    for (const { list, top } of lists) list.scrollTop = top;
    window.scrollTo(0, y);
  };
}

/**
 * @param {Session} session
 * @param {typeof views[number] | undefined} chosen
 * @returns {Visit}
 */
function open(session, chosen) {
  const [main, { detail, query }] = [el("main", { tabindex: -1 }), address()];
  const named = query.get("tenant") ?? session.tenant;
  if (!chosen) {
    main.append(warning("This key has nothing to see here. The console needs the scope audit, monitor or admin."));
  } else if (chosen.forTenant && !session.tenant) {
    main.append(note("Choose a tenant at the top right."));
  } else if (chosen.forTenant && named !== session.tenant) {
    main.append(warning(`This link is for the tenant ${named}, and your key is for ${session.tenant}.`));
  } else {
    const view = chosen.make(session, detail);
    main.append(el("div", { role: "alert" }), el("div", { class: "view" }, ...view.nodes));
    return { main, view };
  }
  return { main };
}

/**
 * Says why a refresh failed. If the ledger is the cause, it names the replicas.
 * @param {Session} session
 * @param {unknown} error
 */
async function diagnose(session, error) {
  const mayBeLedger = !(error instanceof Refusal) || error.status >= 500;
  const ledger = mayBeLedger ? await /** @type {Promise<LedgerHealth>} */ (session.call("console/ledger")).catch(() => undefined) : undefined;
  if (!ledger?.down) return [warning(explain(error))];
  const silent = ledger.replicas.filter((r) => !r.up).map((r) => r.name);
  return [
    warning("The ledger is not answering, so no checks can be made and nothing here can be refreshed."),
    ...(silent.length ? [warning(`Silent replicas: ${listOf(silent)}. That is ${silent.length} of ${ledger.replicas.length}.`)] : []),
    ...ledger.replicas.filter((r) => r.up && r.problem).map((r) => warning(`${r.name}: ${r.problem}.`)),
  ];
}

/**
 * Calls `step` again and again until the signal, except while the tab is out of sight.
 * @param {AbortSignal} signal
 * @param {() => Promise<number>} step Resolves to the time until the next call.
 */
async function repeat(signal, step) {
  while (!signal.aborted) {
    const waitMs = await step();
    await new Promise((resolve) => setTimeout(resolve, waitMs));
    if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
}

/**
 * Refreshes a view for as long as it is shown. It is greyed out while it cannot be refreshed. A refresh may be rare or slow,
 * so a cheap call beside it finds out sooner that the coordinator hangs.
 * @param {Session} session
 * @param {HTMLElement} main
 * @param {View} view
 * @param {AbortSignal} signal
 */
function keepFresh(session, main, view, signal) {
  const [alert = main, content = main] = main.children;
  /** @type {{ failure: Node[], silent: boolean }} */
  const known = { failure: [], silent: false };
  const tell = (/** @type {Partial<typeof known>} */ news) => {
    if (signal.aborted) return;
    const { failure, silent } = Object.assign(known, news);
    fill(alert, ...(silent && !failure.length ? [warning("The coordinator is not answering, so what is shown may be out of date.")] : failure.map((node) => node.cloneNode(true))));
    content.classList.toggle("stale", alert.hasChildNodes());
  };
  const signOutIfRefused = (/** @type {unknown} */ error) => {
    if (error instanceof Refusal && error.status === 401 && !signal.aborted) signOut(explain(error));
  };
  void repeat(signal, async () => {
    try {
      await view.refresh();
      tell({ failure: [] });
      return view.everyMs;
    } catch (error) {
      signOutIfRefused(error);
      tell({ failure: known.failure.length ? known.failure : [warning(explain(error))] }); // Finding the cause takes time too.
      tell({ failure: await diagnose(session, error) });
      return Math.min(view.everyMs, 5000);
    }
  });
  void repeat(signal, async () => {
    const late = setTimeout(tell, answerMs, { silent: true });
    const silent = await session.call("console/key").then(() => false, (/** @type {unknown} */ error) => (signOutIfRefused(error), true));
    clearTimeout(late);
    tell({ silent });
    return pingMs;
  });
}

history.scrollRestoration = "manual";
const kept = sessionStorage.getItem("key");
if (kept) void signIn(kept);
else signOut();
