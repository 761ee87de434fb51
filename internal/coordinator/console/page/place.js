// All that Back and Forward keep of a view is where its reader was. What it shows is always read again.

/**
 * Notes the scrolling, and the link in a table that has the focus. It holds on to no node.
 * @param {HTMLElement} main
 * @returns {(main: HTMLElement) => void} Goes to that place in a new view, unless the link's row is no longer there.
 */
export function placeIn(main) {
  const focused = main.querySelector("tr a:focus");
  const row = focused?.closest("tr");
  const link = focused && row && { key: row.dataset.key ?? "", index: [...row.querySelectorAll("a")].findIndex((a) => a === focused), top: focused.getBoundingClientRect().top };
  return goTo(link, Array.from(main.querySelectorAll(".scroll"), (list) => list.scrollTop), window.scrollY);
}

/**
 * @param {{ key: string, index: number, top: number } | null | undefined} link
 * @param {number[]} listTops
 * @param {number} y
 */
function goTo(link, listTops, y) {
  return (/** @type {HTMLElement} */ main) => {
    const target = link && main.querySelectorAll(`tr[data-key="${CSS.escape(link.key)}"] a`)[link.index];
    if (link && !target) return;
    main.querySelectorAll(".scroll").forEach((list, i) => (list.scrollTop = listTops[i] ?? 0));
    window.scrollTo(0, y);
    if (!(link && target instanceof HTMLElement)) return;
    target.focus({ preventScroll: true });
    window.scrollBy(0, target.getBoundingClientRect().top - link.top);
  };
}
