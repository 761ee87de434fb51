// Signs in, and shows the view that the address names, as #VIEW or #VIEW/DETAIL.

/** @import { View } from "./types.js" */
import { el, fill, note, quoted, warning } from "./dom.js";
import { fleetView } from "./fleet.js";
import { overviewView } from "./overview.js";
import { explain, Refusal, Session } from "./session.js";
import { verdictsView } from "./verdicts.js";
import { verifiersView } from "./verifiers.js";

/** @type {{ name: string, scopes: string[], forTenant?: true, make: (session: Session, detail: string) => View }[]} */
const views = [
  { name: "overview", scopes: ["monitor", "audit"], make: overviewView },
  { name: "verifiers", scopes: ["monitor"], make: verifiersView },
  { name: "fleet", scopes: ["audit"], forTenant: true, make: fleetView },
  { name: "verdicts", scopes: ["audit"], forTenant: true, make: verdictsView },
];

/** Ends the refreshing of the view on show. */
let showing = new AbortController();

function brand() {
  return el("span", { class: "brand" }, el("img", { src: "icon.svg", alt: "" }), "regioncheck");
}

function signOut(why = "") {
  showing.abort();
  sessionStorage.clear();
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

/** @param {string} secret */
async function signIn(secret) {
  const session = new Session(secret);
  try {
    await session.open();
  } catch (error) {
    signOut(explain(error));
    return;
  }
  sessionStorage.setItem("key", secret);
  session.tenant = session.tenants.find((name) => name === sessionStorage.getItem("tenant")) ?? session.tenant;
  show(session);
}

/**
 * Says whose key this is, and lets an admin choose a tenant.
 * @param {Session} session
 */
function account(session) {
  const out = el("button", {}, "Sign out");
  out.addEventListener("click", () => signOut());
  const choice = el("select", { "aria-label": "Tenant" }, el("option", { value: "" }, "All tenants"));
  choice.append(...session.tenants.map((name) => el("option", {}, name)));
  choice.value = session.tenant;
  choice.addEventListener("change", () => {
    session.tenant = choice.value;
    sessionStorage.setItem("tenant", choice.value);
    show(session);
  });
  const who = session.allows("admin") ? choice : el("strong", {}, session.tenant || "operator");
  return el("div", { class: "account" }, quoted(session.key.label ?? ""), who, out);
}

/** The view's name and its detail. A mangled detail is taken as none. */
function address() {
  const [name = "", detail = ""] = location.hash.slice(1).split("/");
  try {
    return { name, detail: decodeURIComponent(detail) };
  } catch {
    return { name, detail: "" };
  }
}

/** @param {Session} session */
function show(session) {
  showing.abort();
  showing = new AbortController();
  window.addEventListener("hashchange", () => show(session), { signal: showing.signal });
  const allowed = views.filter(({ scopes }) => scopes.some((scope) => session.allows(scope)));
  const { name, detail } = address();
  const chosen = allowed.find((view) => view.name === name) ?? allowed[0];
  const tabs = allowed.map((view) => el("a", { href: `#${view.name}`, "aria-current": view === chosen ? "page" : "false" }, view.name));
  const main = el("main");
  document.body.replaceChildren(el("header", { class: "top" }, brand(), el("nav", {}, ...tabs), account(session)), main);
  if (!chosen) {
    main.append(warning("This key has nothing to see here. The console needs the scope audit, monitor or admin."));
  } else if (chosen.forTenant && !session.tenant) {
    main.append(note("Choose a tenant at the top right."));
  } else {
    void keepFresh(main, chosen.make(session, detail), showing.signal);
  }
  window.scrollTo(0, 0);
}

/**
 * Refreshes a view for as long as it is shown and the tab is in sight. What could not be refreshed is greyed out.
 * @param {HTMLElement} main
 * @param {View} view
 * @param {AbortSignal} signal
 */
async function keepFresh(main, view, signal) {
  const [failure, content] = [el("div", { role: "alert" }), el("div", { class: "view" }, ...view.nodes)];
  main.append(failure, content);
  const showsStill = () => !signal.aborted;
  while (showsStill()) {
    try {
      await view.refresh();
      fill(failure);
    } catch (error) {
      if (error instanceof Refusal && error.status === 401 && showsStill()) signOut(explain(error));
      fill(failure, warning(explain(error)));
    }
    content.classList.toggle("stale", failure.hasChildNodes());
    await new Promise((resolve) => setTimeout(resolve, view.everyMs));
    if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
}

const kept = sessionStorage.getItem("key");
if (kept) void signIn(kept);
else signOut();
