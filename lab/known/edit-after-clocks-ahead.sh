#!/bin/bash
# A tenant makes an edit while all clocks are ahead. Once they are right, another edit should forgive no missed slots.
. "$(dirname "$0")/lib/cluster.sh"
. "$lib/simulated.sh"
PACKAGE=internal/worker/watch expect_failure TestAnEditAfterOneWithAWrongDateForgivesNoSlot "an edit forgave 20 missed slots"
