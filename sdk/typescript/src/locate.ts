import type { Claims, Decision, Doubt, Point } from "./api.js";
import { type StatedDoubt, statedDoubts, type Want } from "./want.js";

/** What the subject's own location check says. All of it comes from that check, and none from the verdict. */
export interface Device {
  position: Point;
  /** How far from the position the device may be. */
  accuracyKm: number;
  /** How far the position is inside the region's border: zero or less if it is outside. */
  kmInside: number;
}

export interface Location {
  /**
   * `confirmed` is a CONFIRMED verdict that is clear of any zones, with no doubt against it. `near` rests on the device,
   * which is wholly inside: timing proves the key near, and does not contradict it.
   */
  result: Decision;
  /** The cause of `neither`, and absent with `near`. With `confirmed` it is `no_device`, `device_vague` or one of `confirmedDespite`. */
  doubt?: Doubt;
  /** All that hold, in their order. */
  doubts: Doubt[];
  claims: Claims;
}

const firstNearRule = 2;
const maxDeviceAgeSeconds = 120;
const earthRadiusKm = 6371.0088;

export function isDevice(device: Partial<Device> | null): boolean {
  const { position: { lat = NaN, lon = NaN } = {}, accuracyKm = NaN, kmInside } = device ?? {};
  return [lat, lon, accuracyKm, kmInside].every(Number.isFinite) && Math.abs(lat) <= 90 && Math.abs(lon) <= 180 && accuracyKm > 0;
}

/**
 * The distance from the region that a verdict proves, if at least `minVerifiers` reports count. Only the first rule's
 * bounds have no protection.
 */
export function boundKm({ rule = 1, counted, max_km_outside = Infinity }: Claims, minVerifiers = 0): number {
  return rule < firstNearRule || counted < minVerifiers ? Infinity : max_km_outside;
}

/** The device that the verdict's ask had, if any. */
function askedDevice({ device }: Claims): Device | undefined {
  return device && { position: device.position, accuracyKm: device.accuracy_km, kmInside: device.km_inside };
}

/** Whether the region has no zones, or the subject is clear of them on evidence that is wanted. */
export function clearOfZones({ zones }: Claims, { zonesByDevice = false }: Want): boolean {
  return !zones || zones.status === "proven_clear" || (zonesByDevice && zones.status === "device_clear");
}

export function weigh(claims: Claims, want: Want, wantedAddress: boolean, nearKm: number, device = askedDevice(claims)): Location {
  const doubts = doubtsOf(claims, want, wantedAddress, nearKm, device);
  const [first] = doubts;
  const answer = (result: Decision, doubt?: Doubt): Location => ({ result, ...(doubt && { doubt }), doubts, claims });
  if (claims.outcome !== "CONFIRMED") return answer(first ? "neither" : "near", first);
  if (first === "other_address" || first === "unmeasured" || first === "in_zone") return answer("neither", first);
  const against = confirmedDoubt(claims, want.confirmedDespite, device);
  if (against) return answer("neither", against);
  if (!doubts.includes("zones_unproven")) return answer("confirmed", first);
  // An earlier rule signed the first doubt, though that may be one which stops no CONFIRMED.
  return answer("neither", (claims.rule ?? 1) >= 7 ? "zones_unproven" : first);
}

/** It leaves out a doubt that is only the result of another: a verdict that has no place for the key contradicts no device. */
function doubtsOf(claims: Claims, want: Want, wantedAddress: boolean, nearKm: number, device?: Device): Doubt[] {
  const mismatch = claims.reason === "address_mismatch";
  const seen = Boolean(claims.addresses?.length);
  const bound = claims.outcome === "CONFIRMED" ? 0 : boundKm(claims, want.policy?.min_verifiers);
  const inZone = claims.zones?.status === "inside";
  const inside = device && device.kmInside > 0;
  const holds: Record<Doubt, unknown> = {
    other_address: mismatch || (!wantedAddress && seen),
    unmeasured: !mismatch && (bound === Infinity || (!wantedAddress && !seen)),
    too_far: bound > nearKm && bound !== Infinity,
    tcp_gap: hasTcpGap(claims) && (claims.tcp_gap_ms !== undefined || bound !== Infinity),
    in_zone: inZone,
    ...stated(claims),
    no_device: !device,
    device_outside: device && !inside,
    device_vague: inside && device.kmInside < device.accuracyKm,
    device_contradicted: inside && (claims.within ?? bound !== Infinity) && contradiction(claims, device),
    zones_unproven: !inZone && !clearOfZones(claims, want),
  };
  return (Object.keys(holds) as Doubt[]).filter((doubt) => holds[doubt]);
}

/** Whether the ask had a limit on the gap that is not shown to be met. A key that is proven inside has no need to. */
export function hasTcpGap({ outcome, max_tcp_gap_ms, tcp_gap_ms = Infinity }: Claims): boolean {
  return max_tcp_gap_ms !== undefined && outcome !== "CONFIRMED" && tcp_gap_ms > max_tcp_gap_ms;
}

function stated({ travel, device }: Claims): Record<StatedDoubt, boolean> {
  return {
    impossible_travel: Boolean(travel?.impossible),
    device_flagged: Boolean(device?.flags?.length),
    device_stale: Math.abs(device?.age_seconds ?? 0) > maxDeviceAgeSeconds,
  };
}

/** A doubt from the ask's previous verdict, or its device's flags or date. It stands even if the gate is given another device. */
export function statedDoubt(claims: Claims, except: Doubt[] = []): Doubt | undefined {
  const holds = stated(claims);
  return statedDoubts.find((doubt) => holds[doubt] && !except.includes(doubt));
}

/** The first doubt that stops a CONFIRMED. It goes by the facts, so that no doubt hides another. */
export function confirmedDoubt(claims: Claims, except: Doubt[] = [], device = askedDevice(claims)): Doubt | undefined {
  const asked = statedDoubt(claims, except);
  if (asked || !device) return asked;
  const doubt = device.kmInside <= 0 ? "device_outside" : contradiction(claims, device);
  return doubt && !except.includes(doubt) ? doubt : undefined;
}

/** It holds for any device once the discs have excluded the ask's: a gate has no discs to test another against. */
function contradiction({ outcome, within, device: asked }: Claims, device: Device): Doubt | undefined {
  const overlaps = within && distanceKm(device.position, within.centre) <= within.radius_km + device.accuracyKm;
  return overlaps && outcome !== "REJECTED" && !asked?.excluded ? undefined : "device_contradicted";
}

function distanceKm(a: Point, b: Point): number {
  const radians = Math.PI / 180;
  const haversine = (degrees: number) => Math.sin((degrees * radians) / 2) ** 2;
  const h = haversine(b.lat - a.lat) + Math.cos(a.lat * radians) * Math.cos(b.lat * radians) * haversine(b.lon - a.lon);
  return 2 * earthRadiusKm * Math.asin(Math.min(1, Math.sqrt(h)));
}
