package store

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func TestAListThatArrivesLateEndsWithTheLatestChange(t *testing.T) {
	change := func(id string, after uint64, value string) entry.Lasting {
		return entry.Lasting{ID: id, After: after, Writes: []entry.Write{{Key: "key", Value: []byte(value)}}}
	}
	afterRecovery := entry.History(recoveredMs).Floor() + 1
	created, revoked := change("1", 10, "created"), change("2", 20, "revoked")
	for name, test := range map[string]struct {
		lists [][]entry.Lasting
		want  []string
	}{
		"a longer list revokes what a shorter one created": {[][]entry.Lasting{{created}, {created, revoked}}, []string{"revoked"}},
		"a longer list deletes what a shorter one created": {[][]entry.Lasting{{created}, {created, change("2", 20, "")}}, nil},
		"a shorter list undoes nothing":                    {[][]entry.Lasting{{created, revoked}, {created}}, []string{"revoked"}},
		"what was deleted since stays deleted":             {[][]entry.Lasting{{change("3", afterRecovery, "")}, {created}}, nil},
		"what was changed since stays changed":             {[][]entry.Lasting{{change("3", afterRecovery, "created")}, {created, revoked}}, []string{"created"}},
	} {
		t.Run(name, func(t *testing.T) {
			f, id := newFixture(t), entry.TxnID{}
			f.commit(saves(1, proposal(1, 1, "ann")))
			for _, list := range test.lists {
				missing, err := f.Missing(&Note{Founding: 1, List: entry.List{Lasting: list}})
				require.NoError(t, err)
				require.NoError(t, f.Reapply(missing, func(txn entry.Txn) error {
					id[0]++
					return f.commitRecovered(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, id)}).Err
				}))
			}
			rows, err := f.Scan(entry.Range{From: "key", To: "key\x00"})
			require.NoError(t, err)
			var values []string
			for _, e := range rows.Entries {
				values = append(values, string(e.Value))
			}
			require.Equal(t, test.want, values)
		})
	}
}

func TestAListedChangeThatComesTooLateIsReported(t *testing.T) {
	f := newFixture(t)
	var log strings.Builder
	f.opts.Log = slog.New(slog.NewTextHandler(&log, nil))
	f.commit(saves(1, proposal(1, 1, "ann")))
	var id entry.TxnID
	commit := func(txn entry.Txn) error {
		id[0]++
		return f.commitRecovered(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, id)}).Err
	}
	require.NoError(t, commit(entry.Txn{Put: []entry.KV{{Key: "keyring", Value: []byte("rotated")}}}))
	require.NoError(t, f.Reapply(entry.List{Lasting: []entry.Lasting{
		{ID: "1", What: "revoked a shared key", After: 10, Writes: []entry.Write{{Key: "keyring", Value: []byte("secret")}}},
		{ID: "2", What: "changed the shared keys", After: 20, Writes: []entry.Write{{Key: "keyring", Value: []byte("secret too")}}},
		{ID: "3", What: "added a hold", After: 30, Writes: []entry.Write{{Key: "hold", Value: []byte("held")}}},
	}}, commit))
	require.Contains(t, log.String(), "revoked a shared key", "the later change that carried it was skipped")
	require.Contains(t, log.String(), "changed the shared keys")
	require.NotContains(t, log.String(), "added a hold")
	require.NotContains(t, log.String(), "secret")
}
