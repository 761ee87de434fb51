#!/bin/bash
# A tenant that asks for far less than its share of a full verifier should get whole batches.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/simulated.sh"
expect_failure TestASmallTenantsBatchFitsOnAFullVerifier "part of each batch is refused"
