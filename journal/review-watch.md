# A review of the servers' fold and the service's excuses

A tester (a model) that wrote none of it read `worker/watch`, its packages, statements in `evidence`, and the coordinator's slot code.

## Found and fixed

Each has a test that failed first.

| Fault | Cause | Fix |
|---|---|---|
| An honest server was flagged `slower_than_usual` ten rounds after its only near verifier went down | The next nearest, 400 km off, was compared with the usual reading of the one that was down | That reading applies only to a verifier about as near |
| A host's repeated asks were owed verdicts, and were judged on the share that is kept for owed checks. In 0.5.1 only slots drew on it | A token did not say that it was a repeat | A repeat's first random byte marks it, which needs no new format. A tenant's flood was not played: the test shows the accounts |
| For up to 12 hours after a sealing key was revoked or rotated twice, a host could excuse any 10 s, and so each slow slot | A longer interval has a slot that began under the key that is gone, and asking for it was a failure of the service | A slot that began before the server's last edit is not owed that excuse |
| Before cluster version 2, one border upload after a slot's moment made an outage of the region and excused its next slots | Earlier terms cannot be stored then, and the refusal was the service's | In a region that the tenant draws, that slot is missed, as in 0.5.1 |
| An ask that failed while its tenant uploaded borders was an outage | Each upload makes the noting of terms begin again | It is the host's doing, and the agent asks again. Twenty uploads a second did not bring this about in a real cluster |
| A coordinator that was being stopped could log that agents cannot use it | Its probe was cancelled | Not logged. This has no test |

## Left

- A tenant that exceeds its share, with its servers or with large regions, is refused, and one refusal in 0.8 of an interval keeps every stopped server of that region from a flag.
  The statement lists an outage and confirms nobody. Blaming the host instead would sign the service's refusals as silence. Recording each refusal by server would end it. It is in the threat model.
- A coordinator whose probe has never been answered records no uptime, and so no outages either. It logs that.

## What held

- **The upgrade.** A cluster of 0.5.1 with five servers passed a midnight. Its coordinators went to this release, back, and forward again. The past day's statement was the same each time, but for the mark
  on days of an earlier release. Today's counted each millisecond once, and its checks were those of `fleet report`. Both releases verified all eight statements.
- **The probe** is answered at an empty host, `0.0.0.0`, `::` and `localhost`, and with a lone certificate. It goes to the listener, so no proxy or port mapping is on its way.
- **A decoy position** makes no outage. In 1,447 random fleets that cover a region, none of 30 hints each made the pick fail.
- **By reading only:** withdrawing a border after seeing a challenge earns nothing, since shapes are never deleted. Nor does a slow body, a revoked API key or a repeated submission.
- **The rebuilt tests** are as strict, with two exceptions. That a new epoch forgives no missed slot had lost its test, which is back. The known case of slots that are withheld in an outage
  was deleted, and would still fail: its host leaves the same record as an honest one. The threat model had that for the ledger only, and now has it for verifiers too.

## A wrong guess

`shared_address` hides `not_at_site` on a confirmed server, against the manual. A test from 0.5.1 wants that, and both flag it, so the manual was corrected.
