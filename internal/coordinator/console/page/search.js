import { address, remember } from "./address.js";
import { el } from "./dom.js";

/**
 * Whether some word of a text begins so. "side" is not in "outside", but "12" is in "db12".
 * @param {string} text
 * @param {string} start
 */
function hasWord(text, start) {
  const letter = /\p{LC}/u;
  for (let at = -1; (at = text.indexOf(start, at + 1)) >= 0; ) {
    if (!letter.test(text.charAt(at - 1)) || !letter.test(start.charAt(0))) return true;
  }
  return false;
}

/**
 * What a region can be called in a search: US-CO is also found by US.
 * @param {string} region
 */
function namesOf(region) {
  return [region, /^[A-Z]{2}(?=-)/.exec(region)?.[0] ?? region].map((name) => name.toLowerCase());
}

/**
 * A search box that is kept in the address.
 * @param {string} label
 * @param {string} name Its name in the address.
 * @param {() => unknown} changed
 */
export function search(label, name, changed) {
  const input = el("input", { type: "search", placeholder: label, "aria-label": label, value: address().query.get(name) ?? "" });
  input.addEventListener("input", () => {
    remember(name, input.value);
    changed();
  });
  /**
   * Returns the items in which every typed word begins a word. A word that names a region finds only what is in it,
   * unless it is part of a phrase, as in "no key". Any other two capitals are taken as a whole word.
   * @template Item
   * @param {Item[]} items
   * @param {(item: Item) => string[]} textsOf
   * @param {(item: Item) => string} [regionOf]
   */
  function filter(items, textsOf, regionOf = () => "") {
    const typed = input.value.split(/\s+/).filter(Boolean);
    if (typed.length === 0) return [...items];
    const [regions, phrase] = [new Set([...new Set(items.map(regionOf))].flatMap(namesOf)), typed.join(" ")];
    return items.filter((item) => {
      const texts = [...textsOf(item), regionOf(item)];
      const all = texts.join("\n");
      const fits = (/** @type {string} */ word) => {
        if (regions.has(word.toLowerCase())) return namesOf(regionOf(item)).includes(word.toLowerCase());
        return /^[A-Z]{2}$/.test(word) ? all.split(/\P{L}/u).includes(word) : hasWord(all.toLowerCase(), word.toLowerCase());
      };
      return typed.every(fits) || (typed.length > 1 && hasWord(all, phrase));
    });
  }
  return { input, filter };
}
