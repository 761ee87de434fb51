# One spelling for each metro

**The problem.** A tester (a model) typed one metro as Denver, denver and DENVER, and five verifiers there confirmed checks that need three metros.

| Option | Why not, or why |
|---|---|
| Refuse a second spelling | It does nothing for a cluster that has three already, and would refuse that cluster's own plan |
| Fold names in the judge, under a new rule | It could begin only after an upgrade is finished. A verdict would depend on the Unicode tables of whoever verifies it. The picker, the survey, the follow-up and the forecast would each need the same change |
| Give the listing the metro's usual spelling | Chosen. All of those read listings. An old listing is never changed, so old verdicts verify, and to 0.5.1 a new one is an ordinary edit |

A node's description keeps what was typed, or `apply` would find a difference for ever. Coordinators list again the verifiers that need it, at their start and every 2 s, since a restore or a
0.5.1 coordinator can bring a spelling back. Until then the picker leaves those out, so no challenge names two spellings.

Names are the same if they differ only in case, spacing, punctuation, accents or Unicode form. Joining two metros wrongly can only refuse a check, while splitting one can confirm it.
"Denver" and "Denver, CO" remain two.

| Name | Treatment |
|---|---|
| Metro, zone, site, a table's region | Joined |
| Tenant, region, label | A second spelling is refused. These are identities, or select what is signed, and a past statement must not change |
| Server | A name that differs only in case is refused |
