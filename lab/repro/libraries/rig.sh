# shellcheck shell=bash
# The cases of this folder source this. It is the testers' connectors/rig.sh, and `ours` is this folder. RIGS is the folder of the testers' scripts.
ours=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
. "${RIGS:-$ours/..}/connectors/rig.sh"
