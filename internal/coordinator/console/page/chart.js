/** @import { Slot, Tone } from "./types.js" */
import { build } from "./dom.js";

const [left, right, top, bottom] = [46, 8, 10, 22];

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function svg(tag, attributes, ...children) {
  return build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * The least round number that is at least n, and whose half is round too.
 * @param {number} n
 */
function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * ([1, 2, 3, 4, 6, 8].find((times) => times * power >= n) ?? 10);
}

/**
 * Draws a column for each slot. Columns begin with the first slot that has a value, or two minutes back.
 * @param {string} label
 * @param {[number, number]} size
 * @param {Slot[]} all
 * @param {(slot: Slot) => [Tone, number][]} parts From the bottom up.
 * @param {(value: number) => string} format
 */
export function columns(label, [width, height], all, parts, format) {
  const totalOf = (/** @type {Slot} */ slot) => parts(slot).reduce((sum, [, value]) => sum + value, 0);
  const slots = all.slice(Math.max(0, Math.min(all.findIndex(totalOf), all.length - 24)));
  const most = roundUp(Math.max(...slots.map(totalOf), 1));
  const step = (width - left - right) / slots.length;
  const y = (/** @type {number} */ value) => height - bottom - (value / most) * (height - top - bottom);
  const time = (/** @type {Slot} */ slot) => new Date(slot.end_ms).toISOString().slice(11, 19);

  const chart = svg("svg", { class: "chart", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": label });
  for (const value of [0, most / 2, most]) {
    chart.append(
      svg("line", { x1: left, x2: width - right, y1: y(value), y2: y(value) }),
      svg("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, format(value)),
    );
  }
  const tickEvery = Math.ceil(110 / step);
  slots.forEach((slot, i) => {
    const x = left + i * step;
    const column = svg("g", {}, svg("title", {}, `${time(slot)} UTC: ${format(totalOf(slot))}`));
    let below = 0;
    for (const [tone, value] of parts(slot).filter(([, value]) => value > 0)) {
      column.append(svg("rect", { class: tone, x, width: step * 0.8, y: y(below + value), height: y(below) - y(below + value) }));
      below += value;
    }
    chart.append(column);
    if ((slots.length - 1 - i) % tickEvery === 0 && x > 60) {
      chart.append(svg("text", { x: x + step, y: height - 5, "text-anchor": "end" }, time(slot)));
    }
  });
  return chart;
}
