package witness

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

type oneMark string

func (m oneMark) Mark() []byte { return []byte(m) }
func (oneMark) Require([]byte) {}

// movingFleet has five verifiers, of which two are away until some time.
type movingFleet struct {
	Fleet
	book    *Book
	backAt  time.Time
	carried []byte
}

func (*movingFleet) Census() Census {
	return Census{Expected: []string{"v1", "v2", "v3", "v4", "v5"}, Heard: 5}
}

func (f *movingFleet) Silent(_ context.Context, names []string) []string {
	notes, _ := f.book.Unsent(Versions{})
	f.carried = notes[topicMark]
	if time.Now().Before(f.backAt) {
		return names[:2]
	}
	return nil
}

func TestAStartWaitsUntilAQuorumOfTheVerifiersHaveItsMark(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		fleet := &movingFleet{backAt: time.Now().Add(time.Minute)}
		id := identitytest.New(t).Issue(identity.Coordinator, "c1")
		book := New(Config{Identity: id, Marks: oneMark("the first mark"), Log: slog.New(slog.DiscardHandler)}, fleet)
		fleet.book = book
		book.RequireWitness()
		book.HeardNotes()
		require.True(t, book.Await(t.Context(), nil))

		book.TellAtStart(t.Context(), nil)
		require.False(t, time.Now().Before(fleet.backAt))
		require.Contains(t, string(fleet.carried), "the first mark")
	})
}

func TestAnyTwoQuorumsShareAVerifierBesideALiar(t *testing.T) {
	for all := 2; all < 200; all++ {
		require.GreaterOrEqual(t, 2*quorum(all)-all, 2, all)
		require.Less(t, 2*(quorum(all)-1)-all, 2, "a smaller quorum would do for %d", all)
	}
	require.Equal(t, []int{0, 1}, []int{quorum(0), quorum(1)})
}

func TestANewHistoryWaitsUntilAQuorumOfTheVerifiersHaveItsMark(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		fleet := &movingFleet{backAt: time.Now().Add(time.Minute)}
		id := identitytest.New(t).Issue(identity.Coordinator, "c1")
		fleet.book = New(Config{Identity: id, Marks: oneMark("the restored ledger's"), Log: slog.New(slog.DiscardHandler)}, fleet)
		fleet.book.vouchings.Add(1) // at its start

		fleet.book.TellNewHistory(t.Context(), nil)
		require.False(t, time.Now().Before(fleet.backAt))
		require.Contains(t, string(fleet.carried), "the restored ledger's")
	})
}
