# A paused coordinator woke with its lease

**Found by** the tester of clocks, a model, on real processes at b10bdfe9. [The first fix](cut-off-coordinator-old-terms.md) had noted that it rested on that clock.

**How it showed.** A coordinator's machine was paused for 8 s, and its clocks stood still. Meanwhile a key was revoked and a border redrawn. On waking it took the key and issued the old border, and both checks were CONFIRMED.

**Cause.** Only the holder's own clock ended a lease, and a save did not ask which terms its challenge had.

**Fix.** A token has its issuer, that one's revision of the catalog, and the start of the API key's hash. A change that has waited out a lease ends it in the catalog before it is answered, and so does a coordinator's removal.
A judge then refuses that coordinator's earlier challenges, if their own terms have changed. A second write has the ledger refuse the saves of any judge that lacks the first, such as the woken machine.

| Option | Why not |
|---|---|
| Also count the lease on the wall clock | A paused virtual machine's stands still too |
| Refuse the ask | Nothing on that machine differs from a moment before the pause. Each ask would have to wait for the ledger |
| Use the fence of a verifier's revocation for the second write | It refuses every save that is on its way, for all tenants. Any tenant could do that many times a second while a coordinator is down |
| Refuse all of that coordinator's earlier challenges | This was built first. One tenant's edit then cost all tenants their slow checks in a failover, which the outside check forbids |

**Cost.** A token has about 25 more characters. While a coordinator is down, a change takes 0.25 s and two writes more, and a coordinator's first change after another's may take 0.75 s where it took none.
A challenge from before the pause cannot be told from one from after it. So a dead coordinator's challenge that is still open when a change to its own terms is answered gets `challenge_expired`. It needs cluster version 5.

**What is left.** The woken coordinator still issues challenges until it next reads the ledger, so a prover may call a verifier in a country that has just been left out (`TestKnownACoordinatorThatWasPausedNamesAVerifierInACountryThatIsLeftOut`).
By reading, a watched server's entry is read just before the revision that its token gets. If the woken coordinator hears the ledger between the two, that one challenge keeps the server's old terms.

**Tests.** `TestALeaseThatWasWaitedOutGivesNoVerdictOnOldTerms` and `TestARemovedCoordinatorGetsNoVerdictOnOldTerms` in `internal/node`, and `TestASaveThatWasJudgedBeforeTheEndOfALeaseIsRefused` in `internal/ledger/store`.
The tester's script also failed if the revoked key got a mere challenge. Its copy in `lab/repro/gaps` fails on any verdict, and still does so on 0.8.0.
