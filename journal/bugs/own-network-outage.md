# One coordinator's blocked UDP made an outage for all

**Found by** a reviewer (a model) of the faults that [the journal had admitted](../leads.md).

**How it showed.** A firewall dropped the UDP of one coordinator of two. Agents were confirmed throughout, and `status` passed. Yet the statement listed outages for 55 of 58 s,
and a server whose agent had stopped was still not flagged nine intervals later.

**Cause.** A coordinator recorded an outage on its own tests alone, though it cannot tell its own network's fault from the verifiers'.

**Fix.** From its first failed test it asks the other coordinators, as it does when it lacks a verifier. A verifier that answered another's latest test over UDP is not cut off.
On the same cluster the server is now flagged and no outage is listed. With UDP dropped for everyone there is still an outage, and no honest server is flagged.

**Cost.** A firewall that admits one coordinator and no agent is no longer an outage. Before, it had to admit all coordinators to go unseen.

**Test.** `TestUDPThatAnotherCoordinatorCanUseIsNotBlocked`.
