// The page's building blocks. Every string becomes a text node or an attribute, and never markup.

/** @import { Tone } from "./types.js" */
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
 * Replaces a node's content, unless it is the same: that would lose the reader's selection.
 * @param {Element} node
 * @param {Node[]} children
 */
export function fill(node, ...children) {
  const old = node.childNodes;
  if (old.length !== children.length || children.some((child, i) => !child.isEqualNode(old[i] ?? null))) {
    node.replaceChildren(...children);
  }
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
 * Someone else's words, which cannot turn their neighbours round or widen their column.
 * @param {string} text
 */
export function quoted(text) {
  return el("bdi", { title: text }, text);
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

const mostRows = 500;

/**
 * @template Item
 * @param {string[]} headings A heading that begins with # is for numbers.
 * @param {Item[]} items
 * @param {(item: Item) => Child[]} cells
 * @param {string} empty What to say if there is no item.
 */
export function table(headings, items, cells, empty) {
  if (items.length === 0) return note(empty);
  const kind = (/** @type {number} */ column) => ({ class: headings[column]?.startsWith("#") ? "number" : "" });
  const head = el("tr", {}, ...headings.map((heading, i) => el("th", kind(i), heading.replace("#", ""))));
  const rows = items.slice(0, mostRows).map((item) => el("tr", {}, ...cells(item).map((cell, i) => el("td", kind(i), cell))));
  const more = items.length > mostRows ? [el("caption", {}, `The first ${mostRows} of ${count(items.length)}.`)] : [];
  return el("table", {}, ...more, el("thead", {}, head), el("tbody", {}, ...rows));
}

/**
 * A search box, and a test of whether any of some texts holds what is typed in it.
 * @param {string} label
 * @param {() => unknown} changed
 */
export function search(label, changed) {
  const input = el("input", { type: "search", placeholder: label, "aria-label": label });
  input.addEventListener("input", changed);
  const finds = (/** @type {string[]} */ ...texts) => texts.some((text) => text.toLowerCase().includes(input.value.trim().toLowerCase()));
  return { input, finds };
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
