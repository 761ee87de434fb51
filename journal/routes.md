# Which route the Go prover takes

0.3.0 took IPv4 whenever verifiers had both versions. A prover with direct IPv6, whose IPv4 went through a carrier's gateway 2 ms away, was never confirmed.
It turned to WebSockets only if no verifier replied at all, so a firewall that let through some ports, or only the first packet of a flow, gave `too_few_verifiers`.

A pass buys one exchange from one address, so a prover cannot measure on two routes and keep the better.

| Option | For | Against |
|---|---|---|
| Time both IP versions first, with a hello whose pass is bad | Finds the shorter route | A round trip more for every check, to help the few whose system prefers the worse version |
| Follow the system's order, and try the next route only when the first gives up | Simple | A dead route costs 1 s, and more in a large region |
| **Follow the system's order, and start the next route beside it after 250 ms** | A dead route costs 250 ms | A route that is slower than the next by over 250 ms may have spent some passes |
| Let a verifier move an exchange to another address | Needs no new challenge | Weakens "one pass, one exchange" |

Where UDP cuts exchanges short, the passes are spent. The prover remembers that for a minute, and `client.Check` asks once more. That repeat could double the asks when verifiers
shed work, but an overloaded service refuses it at the ask.

| In network namespaces, with `regioncheck check` | 0.3.0 | Now |
|---|---|---|
| IPv4 through a gateway | Never confirmed | Confirmed |
| All UDP is dropped | Confirmed after the prover's patience of 1 s | Confirmed in 320 ms |
| Only the first packet of a flow gets out | `too_few_verifiers` | Confirmed in 270 ms, by the second challenge |
| UDP reaches three verifiers of five | `too_few_verifiers` | Confirmed in 260 ms |

Patience was twice the bound, which grows with the region. It is now four times the longest expected round trip of the challenge's verifiers, and never more than before.
