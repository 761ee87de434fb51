# A clock that lost time in short, rare spells was never found

**Found by** the tester of clocks, a model, on real processes at b10bdfe9.

**How it showed.** The coordinators were 60 ms from the verifiers. Two clocks stood still for 30 ms in every 9 s, which is 0.33%. Nothing was found in 240 s, and an outsider who kept trying was CONFIRMED about every 15 s.

**Cause.** The heartbeats' detector wants a rise in four windows in a row. The calls did prove the loss, every 36 s, but a finding needed three proofs in a minute.

**Fix.** One proof is a finding if its loss crept in over more than 10 s. Three were wanted so that one pause sets nobody aside, and a pause that is proven at once is also one that the roll call voids. A loss that creeps in is not.
Such a finding ends only once the lag has stayed under the fair 0.15% since the proof, for as long as spells of a round trip at 0.3% can be apart. No coordinator deletes it from the catalog while it sees that lag raised.

**What failed.**

- Summing the proofs of an hour, as the tester suggested, was not built. One long pause would pass any share, and would set a good machine aside for most of that hour.
- Taking every creeping proof for a finding kept a steady slow clock aside for over 30 s after it was mended, which an existing test forbids. So a clock that the heartbeats have found is left to them.

**Cost.** A mended clock must first work off what it lost since its last proof, at 0.15%: up to 45 s at a round trip of 60 ms. One pause can now set a verifier aside for 20 s or more, if its route grew longer shortly before.
Reports still count until the first proof. That is 27 s in this case, and up to 0.75 s for each ms of round trip at 0.3%.

**Test.** `TestSpellsThatNoRollCallSeesAreFound` in `internal/coordinator/roster`. The tester's script and its control hold, and so does `rising-delay-blames-clocks`.
