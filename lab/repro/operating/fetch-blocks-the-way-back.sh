#!/bin/bash
# docs/operations-upgrade.md: until `upgrade finish` only what 0.8.0 reads is written, and "going back loses nothing".
# The cluster is at version 4. Its off-site copy is fetched with this release, and 0.8.0 then checks it.
# CONTROL=1 takes the copy with this release's `backup` in place of `backup fetch`. It needs dist/releases/0.8.0.
. "$(dirname "$0")/enter"
