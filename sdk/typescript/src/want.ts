import { BlockList, isIP } from "node:net";

import type { Addresses, Claims, Policy } from "./api.js";

/**
 * What a verdict must be about. An empty context matches only a verdict without one. An unknown member is refused, and
 * so is a `subjectKey`, `address`, `regionHash` or `data` that is present but undefined: no slip may turn a check off.
 */
export interface Want {
  tenant: string;
  subject: string;
  region: string;
  context: string;
  /** The key that the tenant holds for the subject. */
  subjectKey?: string;
  /** Must hold every address that the verifiers saw. */
  address?: Addresses;
  /** The version of the region's border. */
  regionHash?: string;
  /** The commitment whose blocks must have been located too. */
  data?: string;
  /** The least that the challenge must have asked for. Its `waive` lists the waivers to accept. */
  policy?: Policy;
  /** Shortens how long after the challenge's issue the verdict is fresh. */
  maxAgeMs?: number;
}

const issuer = "regioncheck";
const noData = "none";
const minVerifiers = 4;
const waivers = ["anchor", "survive_liar"] as const;
const maxAddresses = 8;
const families = { 4: { name: "ipv4", widest: 16, bits: 32 }, 6: { name: "ipv6", widest: 32, bits: 128 } } as const;

type Test = (value: unknown) => boolean;
const text: Test = (value) => typeof value === "string";
const flag: Test = (value) => value === undefined || typeof value === "boolean";

const wantMembers: Record<keyof Want, Test> = {
  tenant: text,
  subject: text,
  region: text,
  context: text,
  subjectKey: text,
  address: (value) => prefixesOf(value) !== undefined,
  regionHash: text,
  data: text,
  policy: (value) => value === undefined || (typeof value === "object" && value !== null && !Array.isArray(value)),
  maxAgeMs: (value) => value === undefined || typeof value === "number",
};

const policyMembers: Record<keyof Policy, Test> = {
  min_verifiers: (value) => value === undefined || Number.isInteger(value),
  two_anchors: (value) => typeof value === "boolean",
  waive: (value) => value === undefined || (Array.isArray(value) && value.every((name) => waivers.some((w) => w === name))),
  survive_liar: flag,
  anchor: flag,
};

/** Says what is wrong with a Want, if anything is. */
export function mistakeIn(want: Want): string | undefined {
  const policy = want.policy ?? {};
  const mistake = badMember("want", want, wantMembers) ?? badMember("want.policy", policy, policyMembers);
  const both = mistake ? undefined : policy.waive?.find((name) => policy[name] === true || policy.two_anchors);
  return both ? `want.policy both requires and waives ${both}` : mistake;
}

function badMember(place: string, given: object, tests: Record<string, Test>): string | undefined {
  for (const [name, value] of Object.entries(given)) {
    if (!Object.hasOwn(tests, name)) return `${place}.${name} is not one of ${Object.keys(tests).join(", ")}`;
    if (!tests[name]?.(value)) return `${place}.${name} cannot be ${JSON.stringify(value)}`;
  }
  return undefined;
}

/** Says how the claims differ from a Want that has no mistake, if they do. */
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
  if (want.address !== undefined) {
    const [prefixes, seen] = [prefixesOf(want.address), claims.addresses ?? []];
    if (seen.length === 0 || !seen.every((address) => prefixes?.check(address, familyOf(address)?.name))) {
      return `the verdict's verifiers saw ${JSON.stringify(seen)}, not ${JSON.stringify(want.address)}`;
    }
  }
  // A token states each protection that applied, so one from before they were the default lacks them too.
  const [got, wanted] = [claims.policy ?? {}, want.policy ?? {}];
  const waived = waivers.find((name) => !got[name] && !wanted.waive?.includes(name));
  if (waived) return `the verdict goes without ${waived}, and that waiver is not wanted`;
  const tooFew = Math.max(got.min_verifiers ?? 0, minVerifiers) < (wanted.min_verifiers ?? 0);
  return tooFew || (wanted.two_anchors && !got.two_anchors) ? "the verdict's policy is weaker than the one wanted" : undefined;
}

function familyOf(address: string) {
  const version = isIP(address);
  return (version === 4 || version === 6) && !address.includes("%") ? families[version] : undefined;
}

/** Parses Addresses, or gives undefined. */
function prefixesOf(value: unknown): BlockList | undefined {
  const entries: unknown[] = Array.isArray(value) ? value : [value];
  if (entries.length === 0 || entries.length > maxAddresses) return undefined;
  const prefixes = new BlockList();
  for (const entry of entries) {
    const [, address = "", length] = /^([^/]+)(?:\/(\d+))?$/.exec(typeof entry === "string" ? entry : "") ?? [];
    const family = familyOf(address);
    const bits = Number(length ?? family?.bits);
    // Node gives an IPv4 peer as ::ffff:192.0.2.1, and counts it in an IPv6 prefix that holds that form.
    const widest = address.startsWith("::") ? 96 + families[4].widest : family?.widest;
    if (!family || !(bits >= Number(widest) && bits <= family.bits)) return undefined;
    prefixes.addSubnet(address, bits, family.name);
  }
  return prefixes;
}
