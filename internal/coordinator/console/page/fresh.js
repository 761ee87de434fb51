// Keeps a view up to date, and says so when it cannot.

/** @import { Key, LedgerHealth, View } from "./types.js" */
/** @import { Session } from "./session.js" */
import { el, fill, listOf, warning } from "./dom.js";
import { explain, Refusal } from "./session.js";

/** The coordinator is asked this often whether it is there, and may take `answerMs` to say so. */
const [pingMs, answerMs] = [2000, 3000];

/**
 * Says that the ledger is down, if a new try shows it, and names the replicas.
 * @param {Session} session
 */
async function ledgerFaults(session) {
  const ledger = await /** @type {Promise<LedgerHealth>} */ (session.call("console/ledger"));
  if (!ledger.down) return [];
  const silent = ledger.replicas.filter((r) => !r.up).map((r) => r.name);
  return [
    "The ledger is not answering this coordinator, so it can make no checks and nothing here can be refreshed.",
    ...(silent.length ? [`Silent replicas: ${listOf(silent)}. That is ${silent.length} of ${ledger.replicas.length}.`] : []),
    ...ledger.replicas.filter((r) => r.up && r.problem).map((r) => `${r.name}: ${r.problem}.`),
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
 * Shows a view in main, and refreshes it for as long as its session lasts. It is greyed out while it cannot be refreshed.
 * A refresh may be rare or slow, so a cheap call beside it finds out sooner that the coordinator hangs or has lost the ledger.
 * @param {Session} session
 * @param {HTMLElement} main
 * @param {View} view
 * @param {{ refreshed: () => void, keyRead: (key: Key) => void, keyRefused: (why: string) => void }} on
 */
export function keepFresh(session, main, view, on) {
  const { signal } = session;
  const [alert, content] = [el("div", { role: "alert" }), el("div", { class: "view" }, ...view.nodes)];
  main.append(alert, content);
  /** @type {{ ledger: string[], failure: string, silent: boolean, cutOff: boolean, failed: boolean }} */
  const known = { ledger: [], failure: "", silent: false, cutOff: false, failed: false };
  const tell = (/** @type {Partial<typeof known>} */ news) => {
    if (signal.aborted) return;
    const { ledger, failure, silent, cutOff, failed } = Object.assign(known, news);
    const doubt = silent ? "The coordinator is not answering, so what is shown may be out of date." : cutOff || failed ? "What is shown may be out of date." : "";
    fill(alert, ...(ledger.length ? ledger : [failure || doubt]).filter(Boolean).map(warning));
    content.classList.toggle("stale", alert.hasChildNodes());
  };
  const signOutIfRefused = (/** @type {unknown} */ error) => {
    if (error instanceof Refusal && error.status === 401 && !signal.aborted) on.keyRefused(explain(error));
  };
  let refusedLast = false;
  void repeat(signal, async () => {
    try {
      await view.refresh();
      refusedLast = false;
      tell({ failed: false, failure: "" });
      if (!signal.aborted) on.refreshed();
      return view.everyMs;
    } catch (error) {
      signOutIfRefused(error);
      // A coordinator that has just resumed says for a moment that it cannot reach the ledger, so it is asked twice.
      const unsure = error instanceof Refusal && error.status === 503 && !refusedLast;
      refusedLast = error instanceof Refusal;
      tell({ failed: true, failure: unsure ? "" : explain(error) });
      return unsure ? 1000 : Math.min(view.everyMs, 5000);
    }
  });
  void repeat(signal, async () => {
    const late = setTimeout(tell, answerMs, { silent: true, ledger: [] });
    try {
      const key = await /** @type {Promise<Key>} */ (session.call("console/key").finally(() => clearTimeout(late)));
      if (!signal.aborted) on.keyRead(key);
      tell({ silent: false, cutOff: key.cut_off });
      tell({ ledger: key.cut_off ? await ledgerFaults(session) : [] });
    } catch (error) {
      signOutIfRefused(error);
      tell({ silent: true, ledger: [] });
    }
    return pingMs;
  });
}
