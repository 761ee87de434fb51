# A second reading of what a sportsbook uses

A tester (a model) who had written none of it read the code of re-checks, zones, travel, sessions, the feed, P-256 keys, and the C and Java libraries.
It ran single Go tests, and no Java, C, Python or TypeScript. Each fault below has a test that failed before its fix.

| Fault | Fix |
|---|---|
| A key held to New Jersey read a bettor's exact position in Colorado, as `travel.from` of her next verdict | The feed gives such a key no place in `from`. It gets the token and the evidence only if it can read the origin's verdict too |
| A refused verdict always handed on the older origin. So a bettor passed in Newark, flew to Denver, was refused there, faked Newark five seconds later, and passed | A refused verdict's place is kept if it lies wholly within the older one's reach |
| `near` in New Jersey, CONFIRMED in Colorado and `near` in New Jersey, a second apart, left the last with no doubt | A CONFIRMED replaces an origin that only a device's word sets against it |
| A stale position became an origin if its verdict named another doubt, and so refused an honest bettor | Its age decides, and not the doubt |
| In Go, a `Recheck` that timed out behind another check got that check's pass, from before the news | A session holds no verdict whose check began before the latest `Recheck` |

## Options not taken

- **Signing no origin** would let a regulator have every token, but `verify` could not decide travel again. So for the first check after a crossing, she must ask the tenant.
- **Keeping the older origin after a pass too**, unless the new place is narrower, stops a faked device from walking by passing checks. But one vague pass then hides the newer place.
  Closing both needs two origins in a challenge.

## Limits that stay

- An ask that gets `outside_regions` has no verdict, so its position is no origin.
- A region's speed uses the ask's device. A gate that is given another device gets no shorter life from it. `Gate.Near` takes no notice of flags or travel.
- A held key sees the ids and times of all the tenant's erasures, the gaps in `seq`, and the tenant's borders and zones.
- A tenant's own zones or rule replace the shared ones, and do not add to them.

## Read, with nothing found

The four gates weigh in the same order. A P-256 key's form is under the pass's tag, and what would let a proxy finish an ECDSA signature gives away the key.
The C and JNI code bounds a signature's length and frees its results. The Java client takes only HTTPS and follows no redirect.

The Python gate's tests had lost their cases of missing claims and of a lab that is asked for, which are back. No other changed test is weaker.
The lab now counts its own queueing as part of the emulated trip to the backend. A wait still has the whole trip and the prover's whole time,
but is shorter than the older lab would report, so compare two releases only under one lab.
