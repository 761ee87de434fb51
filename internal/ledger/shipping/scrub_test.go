package shipping

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/pack/packtest"
)

func TestTheNextScrubReadsAnOverwrittenObjectHoweverLargeTheBackupIs(t *testing.T) {
	archive := new(packtest.Archive)
	var listed objects
	for index := range uint64(10 * scrubObjects) {
		o := object{kind: kindPiece, after: index, last: index + 1}
		listed = append(listed, o)
		archive.Objects.Store(o.name(), []byte("sound"))
	}
	s := scrubbing{due: time.Now(), turns: map[object]time.Time{}, sound: map[object]bool{}}
	next := func() objects {
		due, err := s.choose(t.Context(), archive, listed)
		require.NoError(t, err)
		return due
	}
	overwritten := listed[0]
	require.NotContains(t, next(), overwritten)
	archive.Objects.Store(overwritten.name(), []byte("a slip"))
	require.Equal(t, overwritten, next()[0])
}
