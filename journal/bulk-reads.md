# Reading a day quickly

## The problem

`audit compare` needed 18 minutes for a day of 35 million verdicts. The mark is one minute on 8 cores: 583,000 a second, and 14 µs of CPU for each in all four processes. One reader of the feed must take 18,000 a second.

## What was changed

| Change | By itself |
|---|---|
| Six pages of a period at once, and binary pages | On 3 cores, 20,000 a second became 26,000 to 28,000. The command's CPU fell from 27 to 21 µs |
| Buffers of the answer's length, and a ballast on the heap | 21 µs became 11.5, and the rate did not move |
| A paced reply counts its own 1 ms of polling as round trip | On 6 cores, 43,000 to 51,000 became 25,000, 91,000 and 75,000, the first while a drill started |
| Blocks of a large pack are fetched ahead | One store and one reader, with 40 ms for each object: 8,000 a second became 492,000 and 565,000 |
| The feed's pages are decoded and encoded on several cores | Nothing on 3 cores, where the worker has one. Not timed apart on more |

I spent two steps on CPU before I asked why the rate stood still. The ledger paces a reply to 32 KiB plus twice the rate times the round trip, but looked only each millisecond. On a short route that was a ceiling of about 35 MB a second.

## Measured

`go test ./evidence -run - -bench Compare -benchtime 1x -verdicts N` runs the real commands against one replica and one coordinator. The verdicts are all still in the log, so the archive is not in these figures.
The host was shared and mostly busy, and the worker has a low priority. Old and new took turns only twice. In verdicts a second:

| | 200,000 verdicts | 2,000,000 |
|---|---|---|
| Compare before, 6 shared cores | 23,500, 8,600 | Not run |
| Compare, 6 shared cores | 25,000, 91,000, 75,000 | 28,000, 126,000, 206,000 |
| Compare, 32 cores of which about 8 were idle | 84,000, 106,000, 104,000 | 157,000, 184,000, 243,000 |
| Feed, 6 shared cores | 9,000, 16,700, 15,600 | 6,800 |
| Feed, 32 cores of which about 8 were idle | 23,700, 25,200, 26,200 | 31,700 |

The feed's figures count the log's verdicts, of which its key could read nine in ten. It keeps up only where its worker gets idle cores.

**The minute is missed:** a day extrapolates to 2.4 to 3.7 minutes. The command alone spends 9 µs on each verdict, most of it on rebuilding reports that a comparison never uses.
The next step is a decoder that skips them, and then a page without signatures, which are four fifths of the bytes.

## A part of an export

`--up-to` needs a signed head in the middle of the log. One with the present time would let a tenant pass off a cut log as whole, so it has the time of its last verdict.
