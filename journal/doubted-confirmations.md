# A doubt outweighs CONFIRMED, and a device is tested against each disc

A model played a sportsbook's engineer for a day with 0.7.0, on the demo's cluster. It found three ways in which a bet that should be refused was taken, or counted as taken.

| Trial of 0.7.0 | Signed | The gate gave |
|---|---|---|
| A rack in Denver whose device reports `remote_control` | `confirmed`, `device_flagged` | `confirmed` |
| The same, whose device says Dallas | `confirmed`, `device_outside` | `confirmed`, and the wager example took the bet |
| A home with that flag | `neither` | `neither` |
| Cheyenne on `backbone`, whose device says Grand Junction. One disc reached 220 of 315 km, and another 376 of 461 | `near` | `near` |
| A home 300 m inside, with a position 15 s old | `near`, with a life of 0 s | `stale`, while `audit compare` showed 100% near |

## A CONFIRMED with a doubt

We had reasoned that timing is proof and a device is only a claim, so the proof should win. But the proof is of the key. In that engineer's model at best 5% of the fastest homes are CONFIRMED,
and no phone, so a CONFIRMED with a device that disagrees is more likely a rented machine than a bettor.

- **Which doubts.** Five speak against the subject. `no_device` and `device_vague` do not: a server has no device, and a desktop's position is often vague.
- **By the facts.** A verdict names only its first doubt, and `device_vague` comes before `device_contradicted`. To refuse by the named doubt would let a device hide that it is elsewhere by being vague,
  and let a doubt that the caller takes hide one that it does not. A position outside is only `device_outside`, or to name that would never be enough.
- **`locate` gives `neither`,** and throws nothing. Every backend already refuses that, so none needs a change.
- **The signed decision follows,** from rule 5. With only the gates changed, a backend that reads `decision` would still take the bet, and the log would say `confirmed` of a bet that was refused.
  Such a token's `exp` is 1, so a stock library refuses it too. A gate of 0.6.0 or 0.7.0 goes by `life_seconds` and decides for itself, so it must be upgraded.

**Cost.** An honest bettor who is CONFIRMED with a wrong or old position is refused, as a home already was. A cheater who fakes a consistent device passes as before.

### A second try

A tester (a model) found that the refusal for `impossible_travel` lasted one check. A CONFIRMED overruled the earlier device, and a session checks again at the next wager. So a phone in Newark and a rack in Denver both passed, 2 s apart.

| Option | Against |
|---|---|
| Hand on the old origin, as after any refusal | A faked device could then be back in Newark a second after the proof in Denver. |
| Add the new timed circle to the old origin | It must grow back to the old date, and then grows again. After an hour and a half it rules nothing out. |
| Date the origin anew, and add the time to the device's age | That age is stored in one byte. |
| **Date the origin anew, and grow the device's circle** | Chosen. Both places hold until there has been time to travel, and no format changes. |

It costs an honest bettor whose wrong position was borne out by slow timing, and who is CONFIRMED next. They now wait, as a home always did. The same tester found that the console showed a doubted CONFIRMED in green.

That cured only travel from an earlier device. A reader (a model) repeated the last check of random histories: 4,780 of 126,105 refusals for travel still cleared a second later.
In those, earlier timing allowed a wide CONFIRMED, but not the device inside it. Such a verdict now hands on the old origin, as any refusal does, and no second try passed in 25,036.
A device that its own timing contradicts is not tested so, or a cheater could state one to hide the proof.
On 4,000 random verdicts and wants, the four gates gave the same answers.

## The discs

`within` is a circle around the smallest disc and the overlap of the others. With two near verifiers and slow far ones, it is the second disc and more.

| Option | Why not |
|---|---|
| Sign every disc, for the gate to test | A token comes from the record alone, which names listings by hash. Each record would need up to eight positions, and each token about 600 bytes more. |
| Refuse when one disc misses | One verifier that lies could lock honest bettors out. |
| Test the device against the overlap with any one report left out | It catches more only where the device's circle meets all discs but one and misses their overlap, which takes a poor accuracy. It needs an outline for each report. |
| **Count the discs that miss, and sign one bit** | Chosen. It is at most eight distances, and a free bit of the record. |

The rule is chosen at the ask, by the last free bit of the challenge's extras, as rule 4 is. An ask with a device and no other extras grows by 3 bytes, and its token gains `life_seconds`.
A position that is excluded is not held against later checks. A gate that is given another device keeps the ask's exclusion, and can test the new one only against `within`.

**What it is worth.** Little on slow links: in that engineer's model, two discs exclude at most 1% of the cheaters on cable within 1,500 km. A cheater can also delay or withhold a report.
It removes a verdict that contradicted its own evidence, and refuses nobody honest.

## The trial

`audit compare` now decides as a gate does by default, whatever was signed. A life of 0 s was the case found, but `iat` is rounded down, so a life of 1 s can also be over before the verdict exists.
So it compares the life with the time of the save. It cannot know a gate's `confirmedDespite`, or how long the tenant's backend took after that.

**Tests.** The cases about CONFIRMED in `api/gate-cases.json`, `TestAPositionThatTwoDiscsExcludeIsNotNearSinceTheFifthRule`, `TestADoubtOutweighsConfirmedSinceTheFifthRule`,
`TestASecondConfirmedClearsNoTravelSinceTheFifthRule`, `TestExclusionsAreTheSameEverywhere` and `TestWhatEveryGateRefusesIsNotCountedAsTaken`. The outside check works each exclusion out again from the signed reports.
