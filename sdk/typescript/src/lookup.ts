// Looks up names so that a slow resolver fails no more than the first calls.

import dns, { type LookupAddress } from "node:dns";
import type { LookupFunction } from "node:net";

/** How long a look-up may take before the last answer stands in for it. A ping has time for that. */
const patienceMs = 500;

/** Returns a `lookup` for the connections to one host. They share a look-up, which outlives them, and whose answer is kept. */
export function keptLookup(): LookupFunction {
  let last: LookupAddress[] | undefined;
  let running: Promise<LookupAddress[]> | undefined;
  return (host, options, done) => {
    const fresh = (running ??= dns.promises
      .lookup(host, { ...options, all: true })
      .then((addresses) => (last = addresses))
      .finally(() => (running = undefined)));
    new Promise<LookupAddress[]>((resolve, reject) => {
      fresh.then(resolve, reject);
      setTimeout(() => last && resolve(last), patienceMs).unref();
    }).then(
      (addresses) => (options.all ? done(null, addresses) : done(null, addresses[0]?.address ?? "", addresses[0]?.family)),
      (error: unknown) => done(error as Error, []),
    );
  };
}
