/** @import { Mark, Point, Tone } from "./types.js" */
/** @import { Session } from "./session.js" */
import { drawing, el, fill, note, widthOf } from "./dom.js";
import { explain } from "./session.js";

/** @type {Tone[]} The order of a place's counts. */
const tones = ["good", "accent", "idle", "unsure", "bad"];

/** A map that the coordinator draws again only when its marks have changed. */
export class PlaceMap {
  node = el("div", { class: "picture map" });
  #session;
  #wanted = "";
  #shown = "";
  #drawing = false;

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
  }

  /** @param {Mark[]} marks Those with one label are one place. */
  async show(marks) {
    /** @type {Map<string, { label: string, position: Point, counts: number[] }>} */
    const places = new Map();
    for (const { label, position, tone, count } of marks) {
      const counts = tones.map((other, i) => (places.get(label)?.counts[i] ?? 0) + (other === tone ? count : 0));
      places.set(label, { label, position, counts });
    }
    this.#wanted = `${widthOf(this.node)} ${JSON.stringify([...places.values()])}`;
    // One drawing is under way at a time, however fast a search is typed.
    if (this.#drawing) return;
    this.#drawing = true;
    try {
      while (this.#shown !== this.#wanted) {
        const wanted = this.#wanted;
        const [width, body] = [parseInt(wanted), wanted.slice(wanted.indexOf("["))];
        const svg = body === "[]" ? "" : await /** @type {Promise<string>} */ (this.#session.call(`console/map?width=${width}`, body));
        fill(this.node, svg ? drawing(svg) : note("Nothing to show."));
        this.#shown = wanted;
      }
    } catch (error) {
      this.#shown = "";
      fill(this.node, note(explain(error)));
    }
    this.#drawing = false;
  }
}
