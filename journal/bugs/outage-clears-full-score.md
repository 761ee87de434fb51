# Lucky slots in outages cleared a flag that other slots had earned

**Found by** a second reader (a model) of [the scoring of slots in outages](overload-excuses-slots.md). No release had it.

**How it showed.** On a cluster, a server with a slow disk was flagged during outages, and then had 19 slow slots with no outage. Clean slots in outages took off most of its score.
It was `confirmed` again after 12 clean slots outside them, where 54 are due.

**Cause.** A slow slot adds nothing to a full score. So all of that score still counted as the outages' part, which their clean slots may take off.

**Fix.** The part that is from other slots is added up by itself, to the same limit. In the same run the server was still flagged after 25 such slots.

**Cost.** None.

**Test.** `TestLuckySlotsInAnOutageClearNothingThatOtherSlotsAddedToAFullScore`.
