# Browsers that return

## The problem

Bettors come in browsers, and are checked every few minutes. A browser cost a verifier five times what a prover over UDP does, and half of that was the TLS
handshake. The handshakes are also three of a check's seven round trips.

## The options

| Option | A saturated core serves, against a full handshake | Round trips saved | Price |
|---|---|---|---|
| TLS 1.3 tickets | 1.01 to 1.16 times, in a prototype | None | It still makes a key exchange. Dropped. |
| **TLS 1.2 tickets** | See below | None | The older protocol. Whoever reads a verifier's ticket key, which Go keeps for a week, can read recorded traffic, and a ticket lets a watcher link two connections. That traffic has a public key and spent passes, which UDP sends in the clear. |
| **Keeping the connection** | See below | Three | 20 KiB for each |
| A record layer of our own, so that an idle connection takes 4 KiB | | | Not built, for [the reason that we own no TLS](browser.md#the-verifier) |

Both were kept. Every connection at the peak would be 16 million, so some verifiers will have no room, and a page that is loaded again loses its connections anyway.

`go test ./internal/verifier -run - -bench 'Browsers/./rate=1000$' -benchtime 1x` offers a verifier on one core 1,000 exchanges a second. These are three runs in turn,
on an AMD EPYC of family 26 whose other cores were busy. They rank the three, but no figure for a saturated core was kept.

| Connection | The verifier's CPU for an exchange, µs |
|---|---|
| New | 650, 601, 617 |
| Resumed | 554, 466, 435 |
| Kept | 479, 431, 388 |

## Real browsers

`regionlab browser browsers --slow 10` with 20 bettors, on a busy machine. The counts are the verifiers' own, for each bettor's second check.

| | Full | Resumed | No handshake | Measuring at p50, ms |
|---|---|---|---|---|
| Chromium, first check | | | | 488 |
| Chromium, `+resumed` | 1 | 91 | 0 | 493 |
| Chromium, `+kept` | 1 | 0 | 91 | 265 |
| Firefox, first check, with TLS 1.2 | | | | 579 |
| Firefox, `+resumed` | 0 | 91 | 0 | 495 |
| Firefox, `+kept` | 0 | 0 | 91 | 265 |

We had guessed that every browser sends its request before a TLS 1.2 handshake has ended. Chromium does, and Firefox took a round trip longer: 623 ms against 557 with 0.3.0's
verifiers, side by side, where Chromium took 543 against 539. Resuming saves a bettor no time, so Firefox is left on TLS 1.3, and gains only by its kept connections. 080fb61
is the version that let it resume.

## What went wrong under overload

- **A full room that dropped its oldest would keep nobody** once it held less than the time between two checks. So a full room takes no more.
- **Closing a kept connection to shed it** brought a handshake next time. It is now told `busy`, and stays.
- **Reading every kept connection at once** made each probe wait as long as a hello, and on a starved core under 600 exchanges a second ended within a second.
  Kept connections now wait behind open exchanges, as new ones do.
- **A browser that called again after 50 ms of silence** would have sent handshakes to a verifier that was only behind. It waits 200 ms, by when a full verifier has refused.

## The lab

A run cannot hold millions of connections, so the lab works out who would have found room ([link.md](../docs/lab/link.md#browsers)). It needed a client for TLS 1.2, which now runs on the
delay line in place of goroutines that slept and passed descriptors. One run each of `browsers --scale 0.03 --slow 5`, on a busy machine:

| | The lab and its link, µs a check | Wait at p50 and p99, ms | Verifiers, µs a check |
|---|---|---|---|
| Handshakes in goroutines | 6,650 | 267, 382 | 5,008 |
| Handshakes on the line | 5,568 | 264, 375 | 5,156 |
| That, with four in five returning | 5,678 | 164, 308 | 4,043 |

Over UDP, half of a line's time is `sendto`, mostly in waking the verifier, and the lab's signatures already cost 3%. Two other things were cut. Calls to stations waited
for a timer, and an echo at 1,100 a second took 1.3 ms with it and 0.3 without, for no more CPU. Reading each node's usage took 28% of the lab's own CPU in a light run, through a glob.
