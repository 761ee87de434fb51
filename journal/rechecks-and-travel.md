# Re-checks, travel and sessions

A model that played a sportsbook's engineer found three faults. A token lived 300 s at 250 m from a state line, where Maine's speed allows 7. One key was CONFIRMED in Colorado and
`near` in New Jersey 159 ms later, with no doubt. And each wrong guess at a bettor's state left a failed check in the regulator's log.

## What each term costs

The new terms are one block in the challenge, behind a spare bit, so a record without them keeps every byte.
`go test ./internal/coordinator/verdict -run - -bench Terms` times a coordinator's work on one check with a device. The machine was heavily shared, so trust the allocations more than the times.

| Terms | µs | Allocations | Record, bytes |
|---|---|---|---|
| None, before (7bf409d5), nine runs | 312 (255 to 501) | 54 | 716 |
| None, after, in turn with those | 307 (237 to 329) | 56 | 716 |
| A rule, a trigger and the device's date, three runs | 261 (233 to 265) | 58 | 730 |
| Zones | 310 (309 to 317) | 64 | 756 |
| A previous verdict | 389 (372 to 421) | 104 | 809 |

Only `previous` shows above the noise, at about a third more. It checks a signature and parses the claims. Skipping the check was tempting, since the verdict can only add a doubt.
But that doubt is signed and kept for ten years, so it must not rest on a forgery. A short token sealed with an HMAC would be cheaper, and has not been tried.

## Travel

The obvious design compares a check with the one before. A cheater clears that by checking twice, since the second check from New Jersey is near the first. A check with blocked
probes does the same. So a verdict that fails hands on its own origin, until enough time has passed.

- The previous verdict must be of the same subject, and may be of another key. Two phones on one account are what this is for.
- Either check may be measured at any time in its challenge's 30 s, which gives about 10 km of slack.
- CONFIRMED stays `confirmed`, with the doubt. Timing has proven the new place. [Rule 5 supersedes this](doubted-confirmations.md).

### Checks that pass

A pass used to replace the origin. So a faked device collected the slack at every check: 10 km a time, or twice its stated accuracy. Only the last option was built.

| Option | Against |
|---|---|
| Keep the origin unless the new place lies wholly within its reach, as after a failure | A place at the very edge of that reach never replaces it. After a flight, the device can jump back in a second |
| Carry the slack that was used as a debt | A new field, and no help against a poor accuracy. A debt for that would refuse honest devices |
| Take the circle around the overlap of the two | Such circles drift, by the square root of the number of checks |
| Two origins in a challenge | A new format, a second place to hide from keys of other regions, and a third place still forces a choice |
| **The first option, with every radius and the speed doubled** | A faked device can average 2,400 km/h, and hop about 40 km within that |

That test is transitive, so many checks lead no further than one. An origin that stays has grown to less than three times the new place's radius plus 10 km, so it hides little.
Any origin is a place where the subject was said to be, so keeping an older one refuses nobody whose positions are true.

## Life

A failed verdict has no depth. With a life of zero, a gate would call it stale and hide the doubt, so the speed is ignored there. The age of the device's position is taken off a life that rests on it.

## Sessions

A session checks again at 60 to 90% of a verdict's life. In four hours of fake time, none of 300 wagers waited for a check. That has not been run under the lab's peak.
Any failure of a later check ends the pass, except retry-later. Ending it then too would turn an overload into a rush of checks by everyone who wants to bet.
