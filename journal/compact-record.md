# A record of 700 bytes, and reports that fit one token

## The problem

A record with six reports took 1,084 bytes in the lab. The ledger's links compressed records to 705 bytes, which was half of the leader's
CPU, and let one tenant learn of another's subjects from packets' sizes. Signatures, the subject's key and a nonce are 426 bytes, which is the floor.

## What format 4 saves

These are for the tests' record, which has six reports, short names and a hint. `BenchmarkEncoding` prints the totals, and the rest is counted from the layout.

| Change | Bytes |
|---|---|
| Format 3 | 958 |
| A report no longer repeats its pick's name and run, or the address of the report before it | -140 |
| A disc's radius follows from its round trip, so only the listing's error is stored, and health only if there is any | -48 |
| The hint, the epoch and the picks' clocks stay in the token | -30 |
| Verifiers draw runs of 32 bits | -24 |
| Numbers that a person wrote take a few bytes, and flags share bytes | -16 |
| **Format 4** | **700** |

In `homes-trial.json`, records of five, six and seven reports took 648, 739 and 841 bytes. Those have a device whose position has all its digits,
which costs about 28 bytes. An ask without one pays nothing.

Encoding takes about 1.5 µs and one allocation, and decoding about 4.5 µs and 6. Format 3 took about 1.1 µs and 2, and 3.6 µs and 15, on the same busy machine.
So the codec itself is no faster, since it takes reports apart and rebuilds them. The gain in CPU is the compression that is no longer needed.

The record no longer has the hint, which nothing read, and which was often a bettor's position. One restart in 2^32 now draws the same run again.

## Why not 600

A prototype's stand-in records had 604 bytes. Most of what is left above that is each pick's name and listing id, which take 108 bytes.

| Option | Bytes | Why not |
|---|---|---|
| Name a listing by a prefix of three bytes, and take the name from the catalog | About 610 | A record could not be read alone: its reports could not be rebuilt without the catalog. Every reader would need one, and the record would no longer bind each verifier's position by a hash. Not built. |
| Round the figures outwards to a grid | About 680 | It changes the judge's figures. Not built. |
| **Keep both** | 700 | Chosen. It is the size that compression gave, without its cost. |

## A slot's reports

Every token of a slot has one id, which leaves out the picks. A verifier's health is judged from the clock in its pick. So reports that were made under a first token,
by a verifier that then paused, counted under a second token with a later clock.

| Option | Outcome |
|---|---|
| Give each token its own id, and have verifiers and the ledger compare only a prefix | An older verifier would make an exchange for each token, which gives a cheating host more tries. |
| Date the clock back to the slot's moment | It rests on two coordinators' clocks agreeing, and the reports would still fit any token. |
| Put the verifier's clock in the report | Agents parse reports, so every older agent would break. |
| **Have the report's signature cover its pass's deadline** | Chosen. A slot's deadline follows from the pick's clock, so the judge can work it out, and no packet changes its layout. |

A report still fits another token that has the same heartbeat for its verifier, and there its health is judged the same. An older verifier
does not sign the deadline, so its reports in slots are discarded: verifiers must be upgraded first. An agent that is measured, loses its token and asks again
gets the first reports back, and loses that slot.
