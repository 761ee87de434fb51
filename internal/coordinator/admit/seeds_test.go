package admit

import "testing"

// Each of these seeds shows a flaw that the usual one misses. This test sets the flag, so it must not be parallel.
func TestSeedsThatShowedFlaws(t *testing.T) {
	defer func(was uint64) { *otherSeed = was }(*otherSeed)
	for _, c := range []struct {
		flaw string
		seed uint64
		test func(*testing.T)
	}{
		{"repeats open a window in a leap", 16, TestARushCostsOnlyRefusals},
		{"a probe of a far ledger ends late", 44, TestARushCostsOnlyRefusals},
		{"a full verifier gets another burst", 24, TestTooManyServersToServeAtOnceAreSpreadOut},
		{"a verifier is held at its brink", 3, TestAFloodFromIdleIsHeldWithinASecond},
		{"a modest tenant keeps a queue standing", 91, TestTwoFloodsShareAlike},
		{"a later rehearsal begins with a burst", 3, TestARushOfSlowProversIsHeldToWhatCanBeServed},
	} {
		*otherSeed = c.seed
		t.Run(c.flaw, c.test)
	}
}
