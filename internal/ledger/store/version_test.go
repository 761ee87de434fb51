package store

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

// The last version of the state file that 0.5.1 opens.
const stateVersionOf051 = 3

func (f *fixture) stateVersion() byte {
	state, err := disklog.ReadFile(f.fs, "/"+stateFile)
	require.NoError(f.t, err)
	return state[0]
}

func TestTheEarlierReleaseIsKeptOutOfAFolderBeforeItHoldsARaise(t *testing.T) {
	f := newFixture(t)
	f.put("key")
	f.reopen()
	require.Equal(t, version.V1, f.Applied().Version)
	require.EqualValues(t, stateVersionOf051, f.stateVersion())
	require.EqualValues(t, appliedWithEpoch, f.Applied().encode()[0])

	f.write(1, 2, 1, entry.Raise{To: version.V2}.Command(0))
	require.Greater(t, f.stateVersion(), byte(stateVersionOf051))
	f.reopen()
	require.Equal(t, version.V1, f.Applied().Version, "it is not committed")
	require.Greater(t, f.stateVersion(), byte(stateVersionOf051))
}

func TestTheVersionIsRaisedOnceAndNeverFalls(t *testing.T) {
	f := newFixture(t)
	for _, to := range []version.Cluster{version.V2, version.V2, version.V1} {
		f.commit(entry.Raise{To: to}.Command(0))
		f.reopen()
		require.Equal(t, version.V2, f.Applied().Version)
		rows, err := f.Scan(entry.Range{To: entry.LastKey})
		require.NoError(t, err)
		require.Equal(t, []entry.Entry{{Key: entry.VersionKey, Value: []byte("\x012"), Rev: 1}}, rows.Entries)
	}
}

func TestARecoveryKeepsAnUnconfirmedRaiseAndWhatCountsOnIt(t *testing.T) {
	f := newFixture(t)
	rev := f.put("key")
	raise, err := entry.DecodeCommand(entry.Unconfirmed(entry.Raise{To: version.V2}.Command(0).Append(nil)))
	require.NoError(t, err)
	f.commitRecovered(raise)
	require.Equal(t, version.V2, f.Applied().Version)
	after := entry.Txn{If: []entry.Cond{{Key: entry.VersionKey, Rev: rev + 1}}, Put: []entry.KV{{Key: "key"}}}
	require.NoError(t, f.commitRecovered(entry.Command{Kind: entry.KindUnconfirmedTxn, Payload: after.Append(nil, entry.TxnID{9})}).Err)
}

func TestNothingOfALaterVersionIsAppliedOrOpened(t *testing.T) {
	f := newFixture(t)
	tooOld := version.TooOldError{Active: version.Newest + 1}
	_, err := f.Apply(f.write(1, 1, 1, entry.Raise{To: tooOld.Active}.Command(0)))
	require.ErrorIs(t, err, tooOld)
	_, err = Open(Options{FS: f.fs, Dir: "/", Log: slog.New(slog.DiscardHandler)})
	require.ErrorIs(t, err, tooOld)
	require.NotErrorIs(t, err, ErrBeyondRepair)

	require.NoError(t, (&Snapshot{Applied: Applied{Version: tooOld.Active}}).Write(f.fs, "/"))
	_, err = ReadSnapshot(f.fs, "/")
	require.ErrorIs(t, err, tooOld)
}
