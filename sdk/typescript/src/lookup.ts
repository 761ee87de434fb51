// Looks up names so that a slow resolver fails no more than the first calls.

import dns, { type LookupAddress } from "node:dns";
import type { LookupFunction } from "node:net";

/** How long a look-up may take before the last answer stands in for it. A ping has time for that. */
const patienceMs = 500;

/** Puts first the addresses of the IP version that the resolver prefers, rotated by so many places. */
export function inTurn(addresses: LookupAddress[], turn: number): LookupAddress[] {
  const preferred = addresses.filter(({ family }) => family === addresses[0]?.family).sort((a, b) => a.address.localeCompare(b.address));
  const first = turn % preferred.length;
  return [...preferred.slice(first), ...preferred.slice(0, first), ...addresses.filter((address) => !preferred.includes(address))];
}

/**
 * Returns a `lookup` for the connections to one host. They share a look-up, which outlives them, and whose answer is kept.
 * Each begins one address further on, so that they are spread over the addresses.
 */
export function keptLookup(): LookupFunction {
  let last: LookupAddress[] | undefined;
  let running: Promise<LookupAddress[]> | undefined;
  let turn = Math.floor(Math.random() * 2 ** 30);
  return (host, options, done) => {
    const fresh = (running ??= dns.promises
      .lookup(host, { ...options, all: true })
      .then((addresses) => (last = addresses))
      .finally(() => (running = undefined)));
    new Promise<LookupAddress[]>((resolve, reject) => {
      fresh.then(resolve, reject);
      setTimeout(() => last && resolve(last), patienceMs).unref();
    }).then((addresses) => inTurn(addresses, turn++)).then(
      (addresses) => (options.all ? done(null, addresses) : done(null, addresses[0]?.address ?? "", addresses[0]?.family)),
      (error: unknown) => done(error as Error, []),
    );
  };
}
