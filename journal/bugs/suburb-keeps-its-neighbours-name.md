# One metro counted as two

- **Found by** the lab's checker, in `herd` on separate machines: 7,557 of 1,015,196 CONFIRMED verdicts had reports from only two metros. No cheater passed, and every disc was true. **Fixed.** 0.7.0 has the same code.
- **Cause:** a verifier that joins while its metro is small can be listed as its neighbour's suburb. When the metro grows too wide for that, later verifiers get their own name. Relisting went by the listed name, so the first one kept the neighbour's for good.
- **Why it was not seen:** a verifier on loopback is nobody's suburb, and the order of joins is random. The first run on those machines did not show it.
- **Wrong guesses:** carried reports, the turns and the checker, since the run came just after those changes. A model of joins in the file's order showed nothing either. A second run on 13 machines kept its data: nine such verdicts, and one verifier of Verona's thirty listed as Trenton.
- **Fix:** relisting goes by the description. Until then, a verifier whose name differs from most that are described alike is not picked. Earlier verdicts keep their listings, and still verify. The fix has not run on separate machines.
- **Test:** `TestAMetroThatOutgrowsItsNeighbourHasOneName`.
