#!/usr/bin/env bash
# docs/statements.md: a REJECTED "counts for two of the intervals that the server had then, whenever its border is in force".
# A server with an interval of 10 minutes is REJECTED. Its host has it rejected under five other borders, and puts the first back.
# The next 10 s must be signed as outside. With CONTROL=1 there are only four other borders. It needs the folder of the testers' scripts as RIGS.
. "${RIGS:-$(dirname "$0")/..}/customers/enter.inc"
