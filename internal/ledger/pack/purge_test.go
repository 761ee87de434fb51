package pack

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/redaction"
)

func TestAPurgedPackKeepsItsNameAndCannotMisstateAnOutcome(t *testing.T) {
	t.Parallel()
	verdicts := recordsIn(t, 20, 0, 4)
	b, info := write(t, verdicts)
	r, err := open(b, info)
	require.NoError(t, err)
	tenant, erased := verdicts[1].Tenant, verdicts[1]
	due := []entry.Removal{{Tenant: tenant, Subject: entry.SubjectHash(tenant, erased.Subject), UpTo: 14, AtMs: 5, By: "key"}}
	var file bytes.Buffer
	require.NoError(t, Purge{Removals: NewRemovals(due), Due: due}.rewrite(t.Context(), r, &file))

	r, err = open(file.Bytes(), info)
	require.NoError(t, err)
	require.NoError(t, r.Check(t.Context()))
	read, err := r.Read(0)
	require.NoError(t, err)
	for i, v := range verdicts {
		if i == 1 || i == 8 { // The third is later than the erasure.
			rec, err := record.Decode(v.Body)
			require.NoError(t, err)
			left := redaction.Redaction{BodyHash: redaction.BodyHash(v.Body), Region: rec.Challenge.Region, Outcome: rec.Judgement.Outcome, AtMs: 5, By: "key"}
			v.Body, v.Subject = left.Encode(), ""
		}
		require.Equal(t, v, read[i])
	}

	forged, left := slices.Clone(read), redaction.Of(read[1].Body)
	left.Outcome = api.Rejected
	forged[1].Body = left.Encode()
	_, err = r.blocks[0].decode(encodeBlock(forged, false), false)
	require.ErrorIs(t, err, ErrAltered)
}

// replaced is an archive whose one object is replaced after so many reads.
type replaced struct {
	Archive
	before, after []byte
	reads         int
}

func (a *replaced) Open(context.Context, string) (io.ReaderAt, int64, error) {
	if a.reads < 0 {
		return bytes.NewReader(a.after), int64(len(a.after)), nil
	}
	return a, int64(len(a.before)), nil
}

func (a *replaced) ReadAt(b []byte, offset int64) (int, error) {
	if a.reads--; a.reads < 0 {
		return 0, ErrReplaced
	}
	return bytes.NewReader(a.before).ReadAt(b, offset)
}

func TestAPackThatAnotherReplicaPurgesMeanwhileIsLeftAlone(t *testing.T) {
	t.Parallel()
	verdicts := records(t, 3)
	b, info := write(t, verdicts)
	r, err := open(b, info)
	require.NoError(t, err)
	due := []entry.Removal{{Tenant: verdicts[1].Tenant, Subject: entry.SubjectHash(verdicts[1].Tenant, verdicts[1].Subject), UpTo: 3}}
	purge := Purge{Removals: NewRemovals(due), Due: due}
	var purged bytes.Buffer
	require.NoError(t, purge.rewrite(t.Context(), r, &purged))
	for reads := range 6 {
		folder := Folder{FS: vfs.NewMem(), Archive: &replaced{before: b, after: purged.Bytes(), reads: reads}}
		write, err := folder.Purged(t.Context(), info, purge)
		require.NoError(t, err)
		require.Nil(t, write, "after %d reads", reads)
	}
}
