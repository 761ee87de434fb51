#!/usr/bin/env bash
# docs/customers.md: a label's export has each earlier REJECTED that its statement counts.
# A server is REJECTED. Its host has another machine confirmed by a plain check, under the server's name and with its stamp as the context.
# The server then gets a label and a new position. With CONTROL=1 that check has another context. It needs the folder of the testers' scripts as RIGS.
. "${RIGS:-$(dirname "$0")/..}/customers/enter.inc"
