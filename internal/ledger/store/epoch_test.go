package store

import (
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/steady"
)

const yearMs = 365 * 24 * 3600 * 1000

func epochAt(timeMs int64, epoch entry.Epoch) entry.Command {
	return entry.Command{Kind: entry.KindEpoch, TimeMs: timeMs, Payload: epoch.Append(nil, entry.KindEpoch)}
}

// commitUnconfirmed applies what a force makes of a command.
func (f *fixture) commitUnconfirmed(c entry.Command) Outcome {
	kept, err := entry.DecodeCommand(entry.Unconfirmed(c.Append(nil)))
	require.NoError(f.t, err)
	return f.commitRecovered(kept)
}

func (f *fixture) timeline() steady.Timeline {
	rows, err := f.Scan(entry.Range{From: steady.Kind + "/", To: steady.Kind + "/" + entry.LastKey})
	require.NoError(f.t, err)
	steps := make([]*steady.Step, len(rows.Entries))
	for i, row := range rows.Entries {
		require.NoError(f.t, json.Unmarshal(row.Value[1:], &steps[i]))
	}
	return steady.NewTimeline(steps...)
}

func TestARecoveryKeepsTheChangesThatFollowAnUnconfirmedEpoch(t *testing.T) {
	f := newFixture(t)
	f.commit(epochAt(1000, entry.Epoch{ID: 1}))
	rev := f.put("key")
	f.commitUnconfirmed(epochAt(2000, entry.Epoch{ID: 3}))
	require.Zero(t, f.Applied().Epoch, "the new history must start its own")
	for i, needs := range []uint64{rev, rev + 2} {
		txn := entry.Txn{If: []entry.Cond{{Key: "key", Rev: needs}}, Put: []entry.KV{{Key: "key"}}}
		require.NoError(t, f.commitUnconfirmed(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, entry.TxnID{9, byte(i)})}).Err)
	}
}

func TestALeapThatARecoveryFindsUnconfirmedIsNoTimeThatPassed(t *testing.T) {
	const startMs = 2 * yearMs
	for _, leapMs := range []int64{yearMs, -yearMs} {
		f := newFixture(t)
		f.commit(epochAt(startMs, entry.Epoch{ID: 1}))
		dateMs := startMs + leapMs
		f.commitUnconfirmed(epochAt(dateMs, entry.Epoch{ID: 3, LastMs: startMs, Measured: true}))
		f.commitUnconfirmed(saves(dateMs, proposal(dateMs, 1, "ann")))
		aside, err := f.Scan(entry.Range{From: entry.SetAsidePrefix("north"), To: entry.SetAsidePrefix("north") + entry.LastKey})
		require.NoError(t, err)
		require.Len(t, aside.Entries, 1, "its verdict may have been returned")

		// The leader's clock keeps the latest date that it has seen, since the log is in no epoch.
		f.commitRecovered(epochAt(dateMs+500, entry.Epoch{ID: 5, LastMs: max(startMs, dateMs)}))
		require.EqualValues(t, startMs+500, f.timeline().Latest(f.Applied().TimeMs))
	}
}
