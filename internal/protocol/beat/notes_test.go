package beat

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/codec"
)

func TestOnlyMarksOutlastARestart(t *testing.T) {
	var before, after Notes
	before.keep("c1", [Topics][]byte{[]byte("mark"), []byte("findings")})
	r := codec.NewReader(before.AppendMarks(nil))
	after.ReadMarks(&r)
	require.NoError(t, r.Close())
	require.Equal(t, []Message{Relay{[]byte("mark")}}, after.relays())
}

func TestAMarkIsPassedOnOnceItStandsStill(t *testing.T) {
	notes, passed := new(Notes), passing{}
	notes.keep("c2", [Topics][]byte{{9}})
	for mark := range byte(3) {
		notes.keep("c1", [Topics][]byte{{mark}})
		require.Empty(t, notes.stalled("c2", passed))
	}
	require.Equal(t, []Message{Relay{[]byte{2}}}, notes.stalled("c2", passed))
	require.Empty(t, notes.stalled("c2", passed))
}

func TestMarksThatStandStillPushNoNewerOneOffTheDisk(t *testing.T) {
	var before, after Notes
	othersCall := func(note []byte) {
		for i := range storedCoordinators {
			before.keep(fmt.Sprint("cut-off-", i), [Topics][]byte{note})
		}
	}
	othersCall([]byte("old"))
	before.keep("c1", [Topics][]byte{[]byte("new")})
	othersCall(nil)
	othersCall([]byte("old")) // as on a new stream
	r := codec.NewReader(before.AppendMarks(nil))
	after.ReadMarks(&r)
	require.Contains(t, after.relays(), Relay{[]byte("new")})
}
