package pack

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

// purged returns the verdicts of a pack with commitments, as removals leave them.
func purged(t *testing.T, verdicts []Verdict, due ...entry.Removal) (*Block, []Verdict) {
	t.Helper()
	b, info := writeWith(t, verdicts, true)
	for _, removal := range due {
		r, err := open(b, info)
		require.NoError(t, err)
		one := []entry.Removal{removal}
		var file bytes.Buffer
		require.NoError(t, Purge{Removals: NewRemovals(one), Due: one}.rewrite(t.Context(), r, &file))
		b = file.Bytes()
	}
	r, err := open(b, info)
	require.NoError(t, err)
	require.NoError(t, r.Check(t.Context()))
	read, err := r.Read(0)
	require.NoError(t, err)
	return &r.blocks[0], read
}

func erasureOf(v Verdict, upTo uint64, atMs int64) entry.Removal {
	return entry.Removal{Tenant: v.Tenant, Subject: v.SubjectHash(), UpTo: upTo, AtMs: atMs}
}

func TestOnlyItsOwnRemovalExplainsARedaction(t *testing.T) {
	t.Parallel()
	verdicts := recordsIn(t, 10, 0, 3, 4)
	expiry, erasure := entry.Removal{Tenant: verdicts[0].Tenant, UpTo: 1}, erasureOf(verdicts[1], 10, 5)
	_, read := purged(t, verdicts, expiry, erasure)
	require.Zero(t, read[0].owner.salt, "an expired verdict's subject could be guessed")
	for name, c := range map[string]struct {
		known []entry.Removal
		want  error
	}{
		"both":                            {[]entry.Removal{expiry, erasure}, nil},
		"a later erasure of the subject":  {[]entry.Removal{expiry, erasureOf(verdicts[1], 10, 6)}, nil},
		"a later expiry":                  {[]entry.Removal{{Tenant: expiry.Tenant, UpTo: 9}}, nil},
		"no expiry":                       {[]entry.Removal{erasure}, ErrUnexplained},
		"another subject's, of that time": {[]entry.Removal{expiry, erasureOf(verdicts[2], 10, 5)}, ErrUnexplained},
		"one of its earlier verdicts":     {[]entry.Removal{expiry, erasureOf(verdicts[1], 8, 5)}, ErrUnexplained},
	} {
		require.ErrorIs(t, NewRemovals(c.known).Explain(read), c.want, name)
	}
}

func TestARedactionCannotShedOrSwapItsCommitment(t *testing.T) {
	t.Parallel()
	verdicts := records(t, 3)
	block, read := purged(t, verdicts, erasureOf(verdicts[0], 3, 5), erasureOf(verdicts[1], 3, 5))
	for name, other := range map[string]*owner{"as in an earlier release": nil, "that of one which is erased": read[0].owner} {
		forged := slices.Clone(read)
		forged[1].owner = other
		_, err := block.decode(encodeBlock(forged, false), false)
		require.ErrorIs(t, err, ErrAltered, name)
	}
}
