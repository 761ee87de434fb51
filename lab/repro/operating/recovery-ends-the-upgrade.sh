#!/bin/bash
# docs/operations-backup.md, "Other recoveries": "During an upgrade | None: the upgrade goes on afterwards."
# Replicas and coordinators run this release, and verifiers still 0.8.0. The cluster is recovered under a new authority, as after a theft.
# CONTROL=1 adds --keep-authority. It needs dist/releases/0.8.0.
. "$(dirname "$0")/enter"
