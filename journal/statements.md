# A statement that reads no verdicts

A month of 9,000 servers is 86 million verdicts. The report reads them all, in about 8 minutes, and holds no states.

## Where the totals come from

| Option | A month's statement | Why not |
|---|---|---|
| Replay the log | Minutes on any design that decodes records, and the archive must be read | It cannot outlast retention either |
| Store every change of state | Any period, to the millisecond | A server that is confirmed now and then changes many times a day, so there is no bound |
| Sample the status every minute | Simple | It can overstate confirmed time, and miss a short incident |
| **Integrate each server's state, and store each day** | Thirty reads | Periods are whole days in UTC |

Only the last was built. Between two of a server's verdicts its state changes only when a confirmation lapses, silence begins, or an outage
begins or ends, so the integration steps over those. A test holds it to statuses taken every 10 s.

What servers show of one another cannot be integrated for one server. It was first taken in every minute, which was over half of the fold's
CPU time in a profile. It is now taken in once in the shortest interval, from 1 to 5 minutes.

A day is JSON under zstd, 442 kB for 9,000 servers. Most of that is stamps and the ids of cited verdicts, which do not compress.

## What is signed

Signing only the text would leave programs to parse it. Signing only the facts, and rendering them again to check the text, would freeze the
wording for ever. So the token has the facts and the text's hash.

## What can be checked offline

Proving the totals would take every verdict of the tenant, other customers' included: about 50 GB for a month, even packed. So a statement cites up to
1,000, and says that the totals are the service's word. It is tied to a checkpoint, so an auditor with the whole export can show it to be
false.

## Erasure

Days hold stamps and no names, so nothing in them has to be rewritten. Leaving an erased server out would have let a tenant drop an
incident by removing the server and erasing it, so its row stays without a name.

That first held only for verdicts that every coordinator had counted and stored. Reading the code showed that a server removed and erased at once lost its
last minutes, since the erasure redacted verdicts that were still to be read. Refusing the erasure until the day is stored would have made it wait
up to a day. So the erasure stores the settled progress in the same change, and every coordinator resumes from that. It costs one more read of the catalog
each time that verdicts are followed.

## A past that cannot be rewritten

Release 0.2.0 replayed the day since its last stored progress with today's enrolment. So a longer interval turned silence into confirmed
time, and taking a label off and restarting took an incident away. Reading the fold showed more that a replay could change: an outage is
known only 20 s after it begins, the oldest outages are dropped, verdicts are redacted, and a wrong clock can date an edit in the past.

| Option | Why, or why not |
|---|---|
| Store the progress with every edit, so that a replay never crosses one | It has every server, so a script that edits 9,000 one by one would write it 9,000 times |
| Versions of enrolments alone, and a fold that is a pure function | Outages, redaction and retention would each need a rule of their own, and the next change to the rules would rewrite today again |
| Store before signing, alone | An edit would still rewrite the time that nobody had yet asked about |
| **Both versions and storing before signing** | Each covers what the other leaves |

Only the last was built. An edit is placed by the number of the last verdict, and its date never goes back. Every stored progress must continue the one
before, so coordinators cannot fork it. That replaced the special case for erasures. A statement that ends now is therefore a write, and is rationed.

One test compares statements through random edits, restarts and wrong clocks. Another holds a coordinator that looks only at the end to one that looked
before every edit. With periods that start on any day, the first failed for 7 seeds of 400: after clocks were ahead, a version was counted in a day
after its dated end, was not looked for there, and read as erased.

A label used to cover the whole day on which a server had it, so adding one at noon changed what was said of the morning. It now covers its own time,
and the rest is a named gap.

## Edits that cleared evidence

A server's memory was kept by enrolment, and a new position, key, region or kind of proof began a new one. With an edit each minute, 48 slots of 48
were slow and the statement had no incident. Reading the fold showed more of the kind: a new interval dropped the missed slots, a shorter one made
proofs lapse sooner, a position a metre away left the site's neighbours, and each edit restarted the wait for silence.

| Option | Why, or why not |
|---|---|
| Keep the enrolment when the position moves under 25 km | It stops one edit of seven |
| Refuse to edit a flagged server | The evidence is lost before the flag is raised, and a wrong position could not be corrected |
| Keep the whole memory | A server that moved to France would be signed as proven outside France |
| **Keep the evidence by name, drop the confirmations, and rename a flag whose subject was replaced** | Every line stays true |

Only the last was built. A table test crosses nine faults with seven edits. A removed server's memory is kept for a day, without its address or place. A new
name is still a new server, and the statement then shows a gap for both. Corrected positions cost something: a server that cannot be confirmed keeps
`flagged_before_edit` for ten intervals.

An edit moves a server's slots, so a host could look at a challenge and edit to get another. The slot that an edit cuts short therefore counts as missed. An honest agent
may sleep through the next slots, so those can add points but neither be missed nor take any off. That ends with its first verdict from 30 s after the edit. Otherwise a host
could set an interval of a day and undo it at once, and then submit only its lucky slots for up to 12 hours.

## Where the count begins

Gaps were counted from the tenant's first enrolment, so a new customer's only server had a gap of 89% because of another customer. Counting from the period's start is
consistent, but gives every new customer that gap. Counting from the statement's own first server lets a host drop the start of a period by taking off every label, so
the heading names the time left out. The gap's total is now the sum of those listed. Checking that in the random test found rows of no length that were sorted wrongly and doubled a gap.

## Verifiers that nobody can reach

A coordinator that reaches no verifier blames none, since the fault may be its own, and so it recorded no outage. It now records one if two of the verifiers that it
would pick fail its tests on some transport. A coordinator whose own network is at fault therefore records outages that agents do not have. That delays flags, and is listed in
the statement. The other choice signs an incident against an honest server.

## Labels with spaces

Release 0.3.0 split a sheet's labels at spaces. Reading `acme zenith` as one label now would silently take a server off two statements, so such a cell is refused.

## Times

`go test ./internal/worker/watch -run '^$' -bench Month -timeout 1h` printed these for release 0.2.0, on three cores of a busy AMD EPYC. It makes up the verdicts as they are
read, and leaves out fetching the cited ones.

| 9,000 servers on the default interval | After 3 days | After 30 days |
|---|---|---|
| A statement of all, with 1,895 incidents (three runs) | 0.24 to 0.30 s | 0.98 to 1.17 s |
| A new coordinator's first status, at worst 45,000 verdicts behind | 0.73 s | 0.58 s |
| What that coordinator then holds | 20 MB | 18 MB |
