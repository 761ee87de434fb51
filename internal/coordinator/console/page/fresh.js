// Keeps a view up to date, and says so when it cannot.

/** @import { Key, View } from "./types.js" */
/** @import { Session } from "./session.js" */
import { el, fill, warning } from "./dom.js";
import { explain, Refusal } from "./session.js";

/** The coordinator is asked this often whether it is there, and may take `answerMs` to say so. */
const [pingMs, answerMs] = [2000, 3000];

/** @param {unknown} error */
const isRetryLater = (error) => error instanceof Refusal && error.status === 503;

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
  /** @type {{ refusal: string, failure: string, silent: boolean, refused: boolean, failed: boolean }} */
  const known = { refusal: "", failure: "", silent: false, refused: false, failed: false };
  const tell = (/** @type {Partial<typeof known>} */ news) => {
    if (signal.aborted) return;
    const { refusal, failure, silent, refused, failed } = Object.assign(known, news);
    const doubt = silent ? "The coordinator is not answering, so what is shown may be out of date." : refused || failed ? "What is shown may be out of date." : "";
    fill(alert, ...[refusal || failure || doubt].filter(Boolean).map(warning));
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
      const unsure = isRetryLater(error) && !refusedLast;
      refusedLast = error instanceof Refusal;
      tell({ failed: true, failure: unsure ? "" : explain(error) });
      return unsure ? 1000 : Math.min(view.everyMs, 5000);
    }
  });
  void repeat(signal, async () => {
    const late = setTimeout(tell, answerMs, { silent: true, refusal: "" });
    try {
      const key = await /** @type {Promise<Key>} */ (session.call("console/key").finally(() => clearTimeout(late)));
      if (!signal.aborted) on.keyRead(key);
      tell({ silent: false, refused: false, refusal: "" });
    } catch (error) {
      signOutIfRefused(error);
      const refused = isRetryLater(error);
      tell({ silent: !refused, refused, refusal: refused && known.refused ? explain(error) : "" });
    }
    return pingMs;
  });
}
