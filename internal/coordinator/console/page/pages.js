// The rows of a list that follows a log, however fast that grows.

/** @import { Found, Verdict } from "./types.js" */

/** @typedef {Found & { gap?: boolean }} Page `gap` says that verdicts may be missing between this page and the next. */

export const pageSize = 50;
/** Past so many rows, a list keeps only those that are being read. */
export const mostRows = 1000;

/**
 * Whether a page reads back at least as far as another. A cursor may not fit a double.
 * @param {Found} page
 * @param {Found} other
 */
function reaches({ older }, other) {
  return !older || (!!other.older && BigInt(older) <= BigInt(other.older));
}

/**
 * Puts the newest page above the others, in place of all that it has read again. The result has the newest verdict first and
 * none twice, and has a gap wherever two pages are not known to meet.
 * @param {Page[]} pages
 * @param {Found} newest
 * @returns {Page[]}
 */
export function withNewest(pages, newest) {
  const taken = new Set(newest.verdicts.map((verdict) => verdict.challenge));
  const isTaken = (/** @type {Verdict} */ verdict) => taken.has(verdict.challenge);
  const lastReplaced = pages.findLast((page) => reaches(newest, page));
  const [next, ...rest] = pages.filter((page) => !reaches(newest, page));
  if (!next) return [newest];
  const meets = next.verdicts.some(isTaken) || (lastReplaced && !lastReplaced.gap);
  return [{ ...newest, gap: !meets }, { ...next, verdicts: next.verdicts.filter((verdict) => !isTaken(verdict)) }, ...rest];
}

/**
 * Bounds a list. A run is the pages between two gaps. The first run stays, as do those that are being read, and those that are
 * needed to fill the first page.
 * @param {Page[]} pages
 * @param {Set<string | undefined>} beingRead Challenges.
 * @returns {Page[]}
 */
export function trimmed(pages, beingRead) {
  const isRead = (/** @type {Page} */ page) => page.verdicts.some((verdict) => beingRead.has(verdict.challenge));
  /** @type {Page[][]} */
  const runs = [[]];
  for (const page of pages) {
    runs.at(-1)?.push(page);
    if (page.gap) runs.push([]);
  }
  /** @type {Page[]} */
  const kept = [];
  let rows = 0;
  for (const run of runs) {
    const holdsAnything = run === runs.at(-1) || run.some((page) => page.verdicts.length);
    const wanted = run === runs[0] || run.some(isRead) || (rows < pageSize && holdsAnything);
    for (const page of run) {
      const above = kept.at(-1);
      if (isRead(page) || (wanted && rows < mostRows)) {
        kept.push({ ...page });
        rows += page.verdicts.length;
      } else if (above) {
        above.gap = true;
      }
    }
  }
  return kept.map((page) => (page === kept.at(-1) ? { ...page, gap: false } : page));
}
