import { inspect } from "node:util";

import { prefixesOf } from "./addresses.js";
import type { Addresses, Claims, Policy } from "./api.js";

/**
 * What a verdict must be about. An empty context matches only a verdict without one. An unknown member is refused, and
 * so is one that is present but undefined: no slip may turn a check off.
 */
export type Want = Wanted & (
  | {
    /** The key that the tenant has enrolled for the subject. */
    subjectKey: string;
    anySubjectKey?: false;
  }
  | {
    subjectKey?: never;
    /** Goes without `subjectKey`. The verdict may then be of any key, such as an accomplice's. */
    anySubjectKey: true;
  }
);

interface Wanted {
  tenant: string;
  subject: string;
  region: string;
  context: string;
  /** Must hold every address that the verifiers saw. */
  address?: Addresses;
  /** The version of the region's border. */
  regionHash?: string;
  /** The versions of the region's zones to accept. While the zones change, list the old and the new. */
  zonesHashes?: string[];
  /**
   * Takes the device's word that it is clear of the region's zones. It is off because a faked position then passes from
   * inside a zone. Turn it on if you trust the device: timing seldom rules a zone out. See journal/exclusion-zones.md.
   */
  zonesByDevice?: boolean;
  /** The doubts that `Gate.near` lets through. */
  nearDespite?: StatedDoubt[];
  /**
   * The doubts that do not stop a CONFIRMED. Each may be the only sign that the key is on a rented machine. See
   * journal/doubted-confirmations.md.
   */
  confirmedDespite?: ConfirmedDoubt[];
  /** The widest limit on the gap that the challenge may have been asked with. A gate always holds a verdict to its ask's. */
  maxTcpGapMs?: number;
  /** The commitment whose blocks must have been located too. */
  data?: string;
  /** The least that the challenge must have asked for. Its `waive` lists the waivers to accept. */
  policy?: Policy;
  /** Shortens how long after the challenge's issue the verdict is fresh. */
  maxAgeMs?: number;
}

/** The doubts that come from what an ask states, in the order in which they are looked for. */
export const statedDoubts = ["impossible_travel", "device_flagged", "device_stale"] as const;
export type StatedDoubt = (typeof statedDoubts)[number];

/** The doubts that stop a CONFIRMED. That a device is missing or vague says nothing against one. */
const confirmedDoubts = [...statedDoubts, "device_outside", "device_contradicted"] as const;
export type ConfirmedDoubt = (typeof confirmedDoubts)[number];

const issuer = "regioncheck";
const noData = "none";
const [minVerifiers, maxVerifiers] = [4, 8];
const widestTcpGapMs = 10_000;
const waivers = ["anchor", "survive_liar"] as const;

type Test = (value: unknown) => boolean;
const text: Test = (value) => typeof value === "string";
const flag: Test = (value) => typeof value === "boolean";
const record: Test = (value) => Object.prototype.toString.call(value) === "[object Object]";

const required = ["tenant", "subject", "region", "context"];
const wantMembers: Record<keyof Want, Test> = {
  tenant: text,
  subject: text,
  region: text,
  context: text,
  subjectKey: text,
  anySubjectKey: flag,
  address: (value) => prefixesOf(value) !== undefined,
  regionHash: text,
  zonesHashes: (value) => Array.isArray(value) && value.every(text),
  zonesByDevice: flag,
  nearDespite: (value) => Array.isArray(value) && value.every((name) => statedDoubts.some((doubt) => doubt === name)),
  confirmedDespite: (value) => Array.isArray(value) && value.every((name) => confirmedDoubts.some((doubt) => doubt === name)),
  maxTcpGapMs: (value) => Number.isInteger(value) && Number(value) >= 1 && Number(value) <= widestTcpGapMs,
  data: text,
  policy: record,
  maxAgeMs: (value) => Number.isFinite(value) && Number(value) > 0,
};

const policyMembers: Record<keyof Policy, Test> = {
  min_verifiers: (value) => value === 0 || (Number.isInteger(value) && Number(value) >= minVerifiers && Number(value) <= maxVerifiers),
  two_anchors: flag,
  waive: (value) => value === undefined || (Array.isArray(value) && value.every((name) => waivers.some((w) => w === name))),
  survive_liar: (value) => value === undefined || flag(value),
  anchor: (value) => value === undefined || flag(value),
};

/** Says what is wrong with a Want, if anything is. */
export function mistakeIn(want: Want): string | undefined {
  if (!record(want)) return "want is not an object";
  const policy = want.policy ?? {};
  const mistake = badMember("want", want, wantMembers, required) ?? badMember("want.policy", policy, policyMembers);
  if (mistake) return mistake;
  if ("subjectKey" in want === (want.anySubjectKey === true)) {
    return "want needs either subjectKey, the key that is enrolled for the subject, or anySubjectKey: true to let any key pass";
  }
  const both = policy.waive?.find((name) => policy[name] === true || policy.two_anchors);
  return both && `want.policy both requires and waives ${both}`;
}

function badMember(place: string, given: object, tests: Record<string, Test>, needed: string[] = []): string | undefined {
  const unknown = Object.keys(given).find((name) => !Object.hasOwn(tests, name));
  if (unknown !== undefined) return `${place}.${unknown} is not one of ${Object.keys(tests).join(", ")}`;
  for (const [name, test] of Object.entries(tests)) {
    const value: unknown = Reflect.get(given, name);
    if ((name in given || needed.includes(name)) && !test(value)) return `${place}.${name} cannot be ${inspect(value)}`;
  }
  return undefined;
}

/** Says how the claims differ from a Want that has no mistake, if they do in more than the address. */
export function mismatchOf(claims: Claims, want: Want): string | undefined {
  for (const [name, got, wanted] of [
    ["issuer", claims.iss, issuer],
    ["tenant", claims.tenant, want.tenant],
    ["subject", claims.sub, want.subject],
    ["region", claims.region, want.region],
    ["context", claims.context, want.context],
    ["subject key", claims.subject_key, want.subjectKey ?? claims.subject_key],
    ["region hash", claims.region_hash, want.regionHash ?? claims.region_hash],
    ["data", claims.data ?? noData, want.data ?? claims.data ?? noData],
  ] as const) {
    if (got !== wanted) return `the verdict's ${name} is ${JSON.stringify(got)}, not ${JSON.stringify(wanted)}`;
  }
  if (want.zonesHashes && !(claims.zones && want.zonesHashes.includes(claims.zones.hash))) {
    return "the verdict was not judged by a version of the zones that is wanted";
  }
  if ((claims.max_tcp_gap_ms ?? Infinity) > (want.maxTcpGapMs ?? Infinity)) {
    return "the verdict was not asked with the limit on TCP's gap that is wanted";
  }
  // A token states each protection that applied, so one from before they were the default lacks them too.
  const [got, wanted] = [claims.policy ?? {}, want.policy ?? {}];
  const waived = waivers.find((name) => !got[name] && !wanted.waive?.includes(name));
  if (waived) return `the verdict goes without ${waived}, and that waiver is not wanted`;
  const tooFew = Math.max(got.min_verifiers ?? 0, minVerifiers) < (wanted.min_verifiers ?? 0);
  return tooFew || (wanted.two_anchors && !got.two_anchors) ? "the verdict's policy is weaker than the one wanted" : undefined;
}
