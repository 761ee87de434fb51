# How the prover chooses a route after a failure

A hello that arrives spends its pass, even if no reply gets back. So a challenge cannot leave a bad route, and the next one must know better.
The prover remembered one thing, for a minute: that UDP had cut exchanges short. That missed UDP whose replies are all dropped, and an IP version that reaches only some verifiers.

These options were weighed by reasoning. The last two were built.

| Option | Against it |
|---|---|
| Put a route last for a while after it gives too few reports | Verifiers that are down look the same, so a healthy machine would move to WebSockets and its proxy. A short memory does not last to an agent's next check, and a long one keeps the mistake |
| Let a hello from another path take over an exchange | It changes the rule that one pass buys one exchange, and does not help an IP version that reaches some verifiers |
| Ping before every challenge | Every check on a healthy network would take one more round trip |
| Ping only after a challenge with too few reports | A process's first challenge can be lost, and `regioncheck prove` has no other |
| Ping then, and before a process's first challenge | That one takes a round trip more. With both IP versions and a silent verifier, it takes 250 ms more |

A ping is a hello with no key, which a verifier refuses. It spends nothing, so the doubt needs no time limit: it ends when pings show that the usual route is the best.
The pings race the WebSockets as UDP does, so a network that blocks UDP waits no longer for them.
A route on which no ping was answered is not raced against the others, since its hellos could spend the passes. It is tried only if they all fail, or [reach nobody in 2 s](bugs/blip-waits-for-websockets.md).

Pings cannot show a firewall that lets an exchange begin and then cuts it. That still moves the prover to WebSockets for a minute, now counted from the next challenge, so that an agent with a long interval gains from it.
