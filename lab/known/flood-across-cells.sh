#!/bin/bash
# One cell's provers send a shared verifier fifteen times the hellos that it can serve. A cell that uses a fifth of it should lose no check.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/simulated.sh"
PACKAGE=internal/verifier expect_failure TestAFloodOfHellosFarOverCapacityCostsOtherCellsNothing "one cell's flood costs another its checks"
