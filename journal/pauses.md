# A report that a pause held up

## The problem

One run of `hot-five` at 40114b9, on a contended host, failed the history checker. Its details were lost, and a pause was the
suspect, so `pauses.json` was written to make twenty. Each is 120 ms, too short for silence to be noticed, on a
busy verifier that every check needs.

    bin/regionlab run pauses --out DIR

A busy verifier spends half its time checking signatures, after an exchange has ended and before its report is signed. A pause there
left a finished measurement, which was sent on waking. The prover submitted it at once, and the beat that told of
the stall came up to 100 ms later. The round trips were true, so nobody outside could pass. But the promise says discarded.

A later `hot-five` at 40114b9 bore this out: the rule broke 20 times, and the three that were printed had ended within 2 ms of the verifier's waking.

## Options

| Version | Runs that broke `faulty_verifier_counted` |
|---|---|
| 40114b9 | 1 of 1, 191 times |
| fdb55c2 | 1 of 1, 72 times |
| Look at the clocks again after signing, and beat at once on a stall | 1 of 2 |
| **Also look after the send, and yield to the beat before serving the backlog** (a8374cc) | 0 of 6, and 0 of 1 at b937939 |

Not built: a coordinator could hold every submission until each of its verifiers has beaten since the report. That closes the gap, but
adds up to 100 ms to every check, and 300 ms with idle verifiers, to discard measurements that are true.

## What is left

No look can be the same instant as the send. A pause between the two lets a true report leave, and the beat then races the prover's
submission. The beat leaves first and needs one path where the report needs two.

## Wrong guesses

- That an exchange was covered because the clocks were watched while it was open. It was closed before its report was signed.
- That a second look would be enough. A pause can still fall while a batch of reports is being sent.
