# A cut while no coordinator ran voided no report

**Found by** earlier work, which listed it as a known issue. The tester of timing, a model, showed it on real processes at 217042ec.

**How it showed.** Both coordinators are down while a verifier is cut off for 5 s. They start again, and its report for an earlier challenge counts. The measurement itself was complete and true.

**Cause.** A gap that a coordinator's own start explains counts against a verifier only if another coordinator saw it.

**Fix.** The verifier is the witness. The machine of a coordinator that is down refuses its connections, and one beyond a cut says nothing. From cluster version 3, its beats say when it last had no answer from any,
and coordinators void its earlier passes. Voiding every challenge across a time when no coordinator listened would have failed each check in flight whenever a lone coordinator restarts.

**What is left.** A firewall that answers with resets looks just like coordinators that are down, at both ends. So does a cut that ends before an attempt to connect has waited for a second. Neither changes a measurement.

**Cost.** A beat has 8 more bytes after a cut. If every coordinator's machine is off, or its name does not resolve, the challenges that were open are INCONCLUSIVE.

**Tests.** `TestAVerifierTellsOfATimeInWhichItReachedNoCoordinatorsMachine` in `internal/protocol/beat`, and `TestAVerifiersOwnWordOfACutVoidsEarlierPasses` in `internal/coordinator/roster`.

What is left shows in `TestKnownACutByAFirewallThatSendsResetsIsNotTold`.
