// Chooses among the coordinators that are well, by the same rules as the Go client, whose deal.go has the reasons.

import type { Ask } from "./api.js";
import type { Coordinator } from "./pool.js";

/** Coordinators are equally near if their round trips are within this and a quarter of the shortest. */
const nearSlackMs = 1;
/** One with this many more than twice the open calls of another is falling behind. */
const spareCalls = 8;
/** A load above the first counts as a wait, which is the second when it is full. */
const [easyLoad, fullWaitMs] = [0.5, 50];
/** Until this load, the checks of slow areas stay near. A check takes so many times as much longer as its submission does. */
const [hardLoad, slowTrips] = [0.85, 3];
/** A full coordinator is due half as many calls as an idle one, and so is one with this queue. None is due less than this share. */
const [halfShareQueueMs, leastDue] = [20, 0.1];
/** None is dealt over so many times what it is due, of about so many recent calls for each coordinator. */
const [mostShare, dealtWindow] = [1.25, 128];
const mostAreas = 1024;
/** The size of the area of an ask that leaves its region to the device's position. */
const cellDegrees = 4;

/** Where a call would rather go. */
export interface Wish {
  /** A hash of where the check is made. */
  area?: number;
  /** It gave the challenge, and has kept room for its submission. */
  issuer?: Coordinator;
  /** The calls of this batch have each been dealt to it. */
  dealt?: Coordinator;
}

/** FNV-1a. */
export function hashOf(text: string): number {
  let hash = 0x811c9dc5;
  for (const byte of Buffer.from(text)) hash = Math.imul(hash ^ byte, 0x01000193);
  return hash >>> 0;
}

/** It takes any ask, since it is the service that refuses a malformed one. */
export function areaOf({ region, regions, device }: Pick<Partial<Ask>, "region" | "regions" | "device">): number {
  const at = (regions?.length ?? 0) > 1 ? device?.position : undefined;
  const name: unknown = at ? `${Math.floor(at.lat / cellDegrees)},${Math.floor(at.lon / cellDegrees)}` : (regions?.[0] ?? region);
  return hashOf(typeof name === "string" ? name : "");
}

/** Orders the coordinators for an area, alike in every client. */
function rank(area: number, { hash }: Coordinator): number {
  let h = area ^ hash;
  h = Math.imul(h ^ (h >>> 16), 0x85ebca6b);
  h = Math.imul(h ^ (h >>> 13), 0xc2b2ae35);
  return (h ^ (h >>> 16)) >>> 0;
}

function waitMs({ load, backlog }: Coordinator, excusedMs: number): number {
  return Math.max(backlog.waitMs, ((load - easyLoad) / (1 - easyLoad)) * fullWaitMs - (load < hardLoad ? excusedMs : 0), 0);
}

function due({ load, backlog }: Coordinator): number {
  return Math.max(1 / (1 + Math.max(load - easyLoad, 0) / (1 - easyLoad) + (backlog.waitMs / halfShareQueueMs) ** 2), leastDue);
}

/** Keeps those that are good, unless none is. */
export function prefer<T>(from: T[], good: (c: T) => boolean): T[] {
  const kept = from.filter(good);
  return kept.length > 0 ? kept : from;
}

/** Keeps those that are not falling behind. */
export function keepingUp<T extends { open: number }>(from: T[]): T[] {
  const fewest = from.reduce((least, { open }) => Math.min(least, open), Infinity);
  return from.filter(({ open }) => open <= 2 * fewest + spareCalls);
}

export class Dealer {
  #dealt = 0;
  /** Moving means of how long a submission takes beyond its round trip: any, and one of each area. */
  #usualMs = 0;
  readonly #slowness = new Map<number, number>();

  /** Returns the area's first coordinator, of the nearest with room, that has not had more than its share. */
  deal(well: Coordinator[], all: Coordinator[], area = Math.random() * 2 ** 32): Coordinator | undefined {
    const from = this.#nearest(well, area);
    const counted = from.filter((c) => c.counted);
    const mean = counted.reduce((sum, c) => sum + c.dealt, 0) / Math.max(counted.length, 1);
    // One that is new or back must not get every call until it has caught up.
    for (const c of from) if (!c.counted) [c.dealt, c.counted] = [mean, true];
    const dealt = 1 + mean * from.length;
    const dues = from.reduce((sum, c) => sum + due(c), 0);
    let first: Coordinator | undefined;
    for (const c of from) {
      if (c.dealt < (mostShare * dealt * due(c)) / dues && (!first || rank(area, c) > rank(area, first))) first = c;
    }
    if (first) first.dealt++;
    if (++this.#dealt >= dealtWindow * all.length) {
      this.#dealt /= 2;
      for (const c of all) c.dealt /= 2;
    }
    return first;
  }

  noteSubmission(area: number | undefined, tookMs: number): void {
    if (area === undefined || tookMs < 0) return;
    if (this.#slowness.size > mostAreas) this.#slowness.clear();
    const meanMs = this.#slowness.get(area) ?? 0;
    this.#usualMs += (tookMs - this.#usualMs) / 256;
    this.#slowness.set(area, meanMs + (tookMs - meanMs) / 16);
  }

  /** A random part of a wait counts as distance, so the longer it is, the more calls are shared with farther ones. */
  #nearest(from: Coordinator[], area: number): Coordinator[] {
    const [part, now] = [Math.random(), performance.now()];
    const excusedMs = slowTrips * Math.max((this.#slowness.get(area) ?? 0) - this.#usualMs, 0);
    let reach = Infinity;
    for (const c of from) if (now >= c.fullUntil) reach = Math.min(reach, 1.25 * c.rtt + nearSlackMs + part * waitMs(c, excusedMs));
    return keepingUp(prefer(from, (c) => c.rtt <= reach));
  }
}
