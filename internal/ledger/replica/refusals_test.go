package replica

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
)

func TestAClaimEndsEarlierRefusalsAndNoOtherFailure(t *testing.T) {
	e := &engine{Replica: &Replica{cfg: Config{Archive: new(packtest.Archive)}}}
	e.packing.failures.Store(purgeChore, "cannot purge: "+store.TakeOver)
	e.packing.failures.Store(indexChore, "cannot index: 503")
	e.forgetRefusals()
	assert.Equal(t, "cannot index: 503", e.archiveProblem())
}
