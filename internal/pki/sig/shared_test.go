package sig

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Every key is paired with every message and every signature, again and again, within batches and across them.
func TestASharedSignatureHoldsOnlyForItsOwnKeyAndMessage(t *testing.T) {
	messages := [][]byte{{}, {1}, {2}}
	var checkers []*Checker
	var signatures [][Size]byte
	for i := range 2 {
		key, checker := newKey(t, i)
		checkers = append(checkers, checker)
		for _, message := range messages {
			good := NewSigner(key).Sign(message)
			bad := good
			bad[40] ^= 1
			signatures = append(signatures, good, bad)
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	var batch Batch
	for round := range 60 {
		if round%3 == 0 {
			for i, c := range checkers {
				checkers[i], _ = NewChecker(c.Key())
			}
		}
		batch.Reset()
		want := []bool{}
		for range 1 + random.IntN(40) {
			c, message, signature := checkers[random.IntN(2)], messages[random.IntN(3)], signatures[random.IntN(len(signatures))]
			require.Equal(t, len(want), batch.AddShared(c, message, signature))
			want = append(want, c.Check(message, signature))
		}
		require.Equal(t, want, batch.Check())
	}
}

func TestASharedSignatureIsCheckedOnce(t *testing.T) {
	key, checker := newKey(t, 0)
	message := []byte("root")
	signature := NewSigner(key).Sign(message)
	var batch Batch
	for _, wantTerms := range []int{1, 0} {
		batch.Reset()
		for range 3 {
			batch.AddShared(checker, message, signature)
		}
		assert.Len(t, batch.terms, wantTerms)
		assert.Equal(t, []bool{true, true, true}, batch.Check())
	}
}
