// The page's building blocks. Every string becomes a text node or an attribute, and never markup.

/** @import { Tone } from "./types.js" */
import { remember, rowsWanted } from "./address.js";

/** @typedef {Node | string} Child */

/**
 * @template {Element} E
 * @param {E} node
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function build(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, String(value));
  node.append(...children);
  return node;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number>} [attributes]
 * @param {Child[]} children
 */
export function el(tag, attributes = {}, ...children) {
  return build(document.createElement(tag), attributes, children);
}

/**
 * Makes a node's content like children. It keeps every node that it can, so the reader's focus, selection and
 * scrolling survive a refresh. A node with a data-key is matched only with its namesake.
 * @param {HTMLElement} node
 * @param {Node[]} children They must have no listeners.
 */
export function fill(node, ...children) {
  const focused = document.activeElement;
  const hadFocus = focused instanceof HTMLElement && node.contains(focused);
  morph(node, children);
  // Moving a node takes the focus from it, and so does removing it.
  if (hadFocus && focused !== document.activeElement) (focused.isConnected ? focused : focusable(node)).focus({ preventScroll: true });
}

/**
 * Lets a node hold the focus once, without changing what Tab reaches afterwards.
 * @param {HTMLElement} node
 */
function focusable(node) {
  node.tabIndex = -1;
  node.addEventListener("blur", () => node.removeAttribute("tabindex"), { once: true });
  return node;
}

/**
 * @param {Element} parent
 * @param {Node[]} children
 */
function morph(parent, children) {
  const keyOf = (/** @type {Node} */ node) => `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-key") : ""}`;
  /** @type {Map<string, ChildNode[]>} */
  const spare = new Map();
  for (const old of parent.childNodes) spare.set(keyOf(old), [...(spare.get(keyOf(old)) ?? []), old]);
  const wanted = children.map((child) => {
    const old = spare.get(keyOf(child))?.shift();
    if (old && !old.isEqualNode(child)) copy(old, child);
    return old ?? child;
  });
  for (const unused of [...spare.values()].flat()) unused.remove();
  let next = parent.firstChild;
  for (const child of wanted) {
    if (child === next) next = next.nextSibling;
    else parent.insertBefore(child, next);
  }
}

/**
 * @param {Node} old
 * @param {Node} fresh
 */
function copy(old, fresh) {
  if (!(old instanceof Element && fresh instanceof Element)) {
    old.nodeValue = fresh.nodeValue;
    return;
  }
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    // The page's policy allows a style only through its property.
    if (name === "style" && old instanceof HTMLElement) old.style.cssText = value;
    else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  morph(old, [...fresh.childNodes]);
}

/**
 * Parses a drawing. The service has escaped its text, and the page's policy lets no script in it run.
 * @param {string} svg
 */
export function drawing(svg) {
  const picture = document.importNode(new DOMParser().parseFromString(svg, "image/svg+xml").documentElement, true);
  return build(picture, { "data-key": crypto.randomUUID() }, []);
}

/**
 * @param {string} title
 * @param {Child} aside
 * @param {Child[]} children
 */
export function card(title, aside, ...children) {
  return el("section", { class: "card" }, el("header", {}, el("h2", {}, title), aside), ...children);
}

/**
 * @param {string} label
 * @param {string} value
 * @param {string} note
 * @param {Tone | ""} [tone]
 */
export function tile(label, value, note, tone = "") {
  return el("div", { class: `tile ${tone}` }, el("span", {}, label), el("strong", {}, value), el("small", {}, note));
}

/**
 * @param {Tone} tone
 * @param {string} text
 */
export function badge(tone, text) {
  return el("span", { class: `badge ${tone}` }, text);
}

/** @param {[string, Tone][]} entries */
export function legend(entries) {
  return el("div", { class: "legend" }, ...entries.map(([text, tone]) => badge(tone, text)));
}

/** @param {string} text */
export function note(text) {
  return el("p", { class: "note" }, text);
}

/** @param {string} text */
export function warning(text) {
  return el("p", { class: "warning" }, text);
}

/**
 * Someone else's words, which cannot turn their neighbours around or widen their column.
 * @param {string} text
 */
export function quoted(text) {
  return el("bdi", { title: text }, text);
}

/**
 * A name in a table. A long one takes several lines, so that it is shown whole and leaves room for the other columns.
 * @param {string} text
 */
export function named(text) {
  return el("bdi", { class: "name" }, text);
}

/**
 * A bar in parts, each with its share of the whole width.
 * @param {[Tone, number][]} parts
 */
export function bar(parts) {
  const pieces = parts.map(([tone, share]) => {
    const piece = el("span", { class: tone });
    piece.style.width = `${(100 * share).toFixed(1)}%`;
    return piece;
  });
  return el("div", { class: "bar" }, ...pieces.filter((_, i) => parts[i]?.[1]));
}

/**
 * On a narrow screen, a table with more than four columns shows each row as a block.
 * @template Item
 * @param {string[]} headings A heading that begins with # is for numbers, and one with ~ for sentences.
 * @param {Item[]} items
 * @param {(item: Item) => [string, ...Child[]]} row The row's key, and then its cells. A lone cell spans the table.
 * @param {string} empty What to say if there is no item.
 */
export function table(headings, items, row, empty) {
  if (items.length === 0) return note(empty);
  const labels = headings.map((heading) => heading.replace(/^[#~]/, ""));
  const kinds = headings.map((heading) => ({ "#": "number", "~": "sentence" })[heading.charAt(0)] ?? "");
  const head = el("tr", {}, ...labels.map((label, i) => el("th", { class: kinds[i] ?? "", scope: "col" }, label)));
  const inColumn = (/** @type {Child} */ cell, /** @type {number} */ i) => el("td", { class: kinds[i] ?? "", "data-label": labels[i] ?? "" }, cell);
  const across = (/** @type {Child} */ cell) => el("td", { class: "across", colspan: headings.length }, cell);
  const rows = items.map(row).map(([key, ...cells]) => el("tr", { "data-key": key }, ...cells.map(cells.length > 1 ? inColumn : across)));
  return el("table", { class: headings.length > 4 ? "wide" : "" }, el("thead", {}, head), el("tbody", {}, ...rows));
}

/**
 * A button that is really disabled would drop the focus.
 * @param {HTMLButtonElement} button
 * @param {boolean} enabled
 */
export function enable(button, enabled) {
  button.setAttribute("aria-disabled", String(!enabled));
}

/**
 * A button that lengthens a list, with a note of how much of it is shown.
 * @param {() => unknown} changed
 */
export function pager(changed) {
  const [pageSize, said, button] = [100, el("span"), el("button", {}, "Show more")];
  let shown = rowsWanted(pageSize);
  button.addEventListener("click", () => {
    if (button.ariaDisabled === "true") return;
    shown += pageSize;
    remember("rows", String(shown));
    changed();
  });
  return {
    node: el("footer", {}, said, button),
    /** @type {<Item>(items: Item[]) => Item[]} */
    first(items) {
      said.textContent = items.length > shown ? `The first ${count(shown)} of ${count(items.length)}.` : `${count(items.length)} in all.`;
      enable(button, items.length > shown);
      return items.slice(0, shown);
    },
  };
}

/**
 * @param {string} label
 * @param {Record<string, string>} options The text of each value.
 * @param {string | null} chosen
 */
export function select(label, options, chosen) {
  const option = (/** @type {[string, string]} */ [value, text]) => el("option", value === chosen ? { value, selected: "" } : { value }, text);
  return el("select", { "aria-label": label }, ...Object.entries(options).map(option));
}

/**
 * Joins names, and counts those past the tenth.
 * @param {string[]} names
 */
export function listOf(names) {
  return names.slice(0, 10).join(", ") + (names.length > 10 ? ` and ${count(names.length - 10)} more` : "");
}

/** @param {number} n */
export function count(n) {
  return n.toLocaleString("en", { maximumFractionDigits: n < 10 ? 1 : 0 });
}

/** @param {number} ms */
export function duration(ms) {
  return ms < 1000 ? `${count(ms)} ms` : `${count(Math.ceil(ms / 100) / 10)} s`;
}

/** @param {string} [time] */
export function moment(time) {
  return time ? `${time.slice(0, 10)} ${time.slice(11, 19)}` : "–";
}

/** @param {string} code */
export function words(code) {
  return code.replaceAll("_", " ").toLowerCase();
}

/**
 * The width that a drawing should have to fill a node, in steps, so that a small change does not redraw it.
 * @param {Element} node
 */
export function widthOf(node) {
  return Math.max(240, Math.floor(node.clientWidth / 20) * 20);
}
