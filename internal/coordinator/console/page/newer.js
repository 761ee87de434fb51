import { el } from "./dom.js";

/**
 * A button that shows while a list has a first row that its reader has not seen, out of sight above. It leads there.
 * @param {HTMLElement} list
 * @param {string | undefined} seen The key of the last first row that was in sight.
 * @param {AbortSignal} signal
 */
export function newerNotice(list, seen, signal) {
  const node = el("button", { class: "newer", hidden: "" }, "Newer verdicts are above");
  const first = () => list.querySelector("tbody")?.querySelector("tr");
  const look = () => {
    const row = first();
    if (row && row.getBoundingClientRect().bottom > 0) seen = row.dataset.key;
    node.hidden = !row || row.dataset.key === seen;
  };
  node.addEventListener("click", () => {
    first()?.querySelector("a")?.focus({ preventScroll: true });
    window.scrollTo(0, 0);
  });
  let settled = false;
  window.addEventListener("scroll", () => settled && look(), { signal });
  /** Comes after each refresh. It waits until the reader has been put back in their place. */
  const update = () =>
    void setTimeout(() => {
      settled = true;
      look();
    });
  return { node, update, seen: () => seen };
}
