// The device's own account of where it is. A page's geolocation is easy to fake: a real book uses a product that
// resists that, and timing then catches the fakes that come from far away.

import type { Claims, Point } from "@regioncheck/sdk";

export interface DeviceLocation extends Point {
  accuracy_m: number;
}

export type DeviceFinding = "missing" | "outside" | "contradicted" | "inside";

const colorado = { south: 37, north: 41, west: -109.04, east: -102.06 };
/** A device that admits to more error than this is given no more room. */
const mostErrorKm = 5;
const earthRadiusKm = 6371.0088;

/** Says where the device claims to be, unless timing shows that its key was somewhere else. */
export function weigh({ outcome, within }: Claims, device?: DeviceLocation): DeviceFinding {
  if (!device) return "missing";
  const { lat, lon, accuracy_m } = device;
  if (lat < colorado.south || lat > colorado.north || lon < colorado.west || lon > colorado.east) return "outside";
  const elsewhere = within && distanceKm(device, within.centre) > within.radius_km + Math.min(accuracy_m / 1000, mostErrorKm);
  return outcome === "REJECTED" || elsewhere ? "contradicted" : "inside";
}

function distanceKm(a: Point, b: Point): number {
  const radians = Math.PI / 180;
  const haversine = (degrees: number) => Math.sin((degrees * radians) / 2) ** 2;
  const h = haversine(b.lat - a.lat) + Math.cos(a.lat * radians) * Math.cos(b.lat * radians) * haversine(b.lon - a.lon);
  return 2 * earthRadiusKm * Math.asin(Math.min(1, Math.sqrt(h)));
}
