package witness

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
	"regioncheck/internal/protocol/beat"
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

func (f *movingFleet) AskForReceipts(names []string, serial uint64) {
	silent := f.Silent(context.Background(), f.Census().Expected)
	for _, name := range names {
		if !slices.Contains(silent, name) {
			f.book.HearReceipt(name, serial)
		}
	}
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

// vouches reports whether the book's answer to another coordinator would make it that one's witness.
func vouches(book *Book) bool {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		book.Answer(far, func() (*beat.Hearing, bool) {
			book.Write(time.Now(), []byte("findings"))
			return nil, true
		})
	}()
	var last beat.Relay
	for msg, err := beat.Read(near); err == nil; msg, err = beat.Read(near) {
		last, _ = msg.(beat.Relay)
	}
	return len(last.Note) > 0
}

func TestACoordinatorVouchesForNoOtherUntilTheVerifiersHaveItsMark(t *testing.T) {
	for _, active := range []version.Cluster{version.V4, version.V5} {
		simtest.Run(t, fmt.Sprint(active), func(t *testing.T) {
			fleet := &movingFleet{backAt: time.Now().Add(time.Minute)}
			authority := identitytest.New(t)
			authority.Version = active
			id := authority.Issue(identity.Coordinator, "c1")
			book := New(Config{Identity: id, Marks: oneMark("the first mark"), Log: slog.New(slog.DiscardHandler)}, fleet)
			fleet.book = book
			book.RequireWitness()
			book.HeardNotes()
			require.True(t, book.Await(t.Context(), nil))
			require.False(t, vouches(book))

			go book.TellAtStart(t.Context(), nil)
			time.Sleep(30 * time.Second)
			require.False(t, vouches(book))
			time.Sleep(time.Minute)
			require.True(t, vouches(book))
		})
	}
}
