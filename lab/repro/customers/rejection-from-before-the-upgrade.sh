#!/usr/bin/env bash
# docs/statements.md: a REJECTED "counts for two of the intervals that the server had then".
# Under 0.7.0 a server with an interval of 5 s is REJECTED and stopped, and its interval is made 24 h. The cluster is stopped and upgraded, and the next day
# begins, which is not marked `counted_earlier`. No time of that day may be signed as outside. With CONTROL=1 the interval changes after the upgrade.
# It needs release 0.7.0 as OLD, and the folder of the testers' scripts as RIGS.
export OLD=${OLD:-$PWD/dist/releases/0.7.0}
. "${RIGS:-$(dirname "$0")/..}/customers/enter.inc"
