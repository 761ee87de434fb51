package pack

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/geo"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/chain"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

// records returns judged records with six signed reports, or five.
func records(tb testing.TB, count int) []Verdict {
	tb.Helper()
	return recordsIn(tb, count, 0)
}

// recordsIn takes turns at the formats, of which 0 is the current one.
func recordsIn(tb testing.TB, count int, formats ...byte) (verdicts []Verdict) {
	tb.Helper()
	colorado := recordtest.NewColorado(tb)
	for n := range count {
		colorado.Format = formats[n%len(formats)]
		at := geo.Point{Lat: 39 + float64(n%97)/30, Lon: -105 + float64(n%89)/100}
		c := colorado.Check(at, func(terms *challenge.Terms) {
			terms.Subject, terms.Hint = fmt.Sprint("subject ", n%7), new(api.Point(at))
			if n%2 == 1 {
				terms.Data = &dataproof.Commitment{Root: dataproof.Hash{byte(n % 7)}, Blocks: 1 << 30}
			}
		})
		if n%3 == 0 {
			c.Record.Measurements[n%6].Report = nil
		}
		record.Decide(c)
		terms := &c.Record.Challenge
		verdicts = append(verdicts, Verdict{Saved: entry.Saved{ID: terms.ID, Tenant: terms.Tenant, TimeMs: terms.IssuedMs, Body: c.Record.Encode()}, Subject: terms.Subject})
	}
	return verdicts
}

// write numbers and chains the verdicts, and packs them.
func write(tb testing.TB, verdicts []Verdict) ([]byte, *Info) {
	tb.Helper()
	return writeWith(tb, verdicts, false)
}

func writeWith(tb testing.TB, verdicts []Verdict, commitments bool) ([]byte, *Info) {
	tb.Helper()
	var b bytes.Buffer
	var before [32]byte
	w := NewWriter(WithEffort(tb.Context(), func() float64 { return 3 }), &b)
	w.CommitToSubjects = commitments
	for i := range verdicts {
		v := &verdicts[i]
		v.Seq = uint64(i + 1)
		v.Chain = chain.Next(before, v.Seq, v.TimeMs, sha256.Sum256(v.Body))
		require.NoError(tb, w.Add(*v, before))
		before = v.Chain
	}
	info, err := w.Close()
	require.NoError(tb, err)
	return b.Bytes(), &info
}

func open(b []byte, info *Info) (*Reader, error) {
	return Open(bytes.NewReader(b), int64(len(b)), info)
}

func TestRecordsComeBackTheSameFromUnder600Bytes(t *testing.T) {
	t.Parallel()
	for _, formats := range [][]byte{{0}, {3}, {4}, {0, 2, 3}, {0, 4}} {
		requireTheSameBack(t, recordsIn(t, blockVerdicts+100, formats...))
	}
}

func requireTheSameBack(t *testing.T, verdicts []Verdict) {
	t.Helper()
	b, info := write(t, verdicts)
	require.Less(t, len(b)/len(verdicts), 600)
	r, err := open(b, info)
	require.NoError(t, err)
	require.NoError(t, r.Check(t.Context()))
	var read []Verdict
	for block := range r.Blocks() {
		some, err := r.Read(block)
		require.NoError(t, err)
		read = append(read, some...)
	}
	require.Equal(t, verdicts, read)
	for _, v := range []Verdict{verdicts[0], verdicts[len(verdicts)-1]} {
		require.True(t, info.MayHold(v.ID))
		found, err := r.Find(v.ID)
		require.NoError(t, err)
		require.Equal(t, &v, found)
	}
	found, err := r.Find(wire.ChallengeID{1})
	require.NoError(t, err)
	require.Nil(t, found)
}

func TestAnyChangeToAPackIsFound(t *testing.T) {
	t.Parallel()
	b, info := write(t, records(t, 2))
	for i := range b {
		flipped := slices.Clone(b)
		flipped[i] ^= 1 << (i % 8)
		for _, changed := range [][]byte{flipped, b[:i]} {
			r, err := open(changed, info)
			if err == nil {
				err = r.Check(t.Context())
			}
			require.ErrorIs(t, err, ErrAltered, "byte %d", i)
		}
	}
}

// Whoever can write to the archive can also set checksums.
func TestAForgedPackIsFound(t *testing.T) {
	t.Parallel()
	verdicts := records(t, 3)
	b, info := write(t, verdicts)
	honest, err := open(b, info)
	require.NoError(t, err)
	forged := slices.Clone(verdicts)
	forged[1].Body = slices.Clone(forged[1].Body)
	forged[1].Body[len(forged[1].Body)-1]++ // a figure of the judgement
	other, _ := write(t, slices.Clone(forged))
	_, err = open(other, info)
	require.ErrorIs(t, err, ErrAltered, "another pack under its name")

	for part, content := range [][]byte{encodeBlock(forged, false), nil} {
		r, err := open(withPart(t, b, honest, part, content), info)
		require.NoError(t, err)
		_, err = r.Find(verdicts[1].ID)
		require.ErrorIs(t, err, ErrAltered, "part %d", part)
	}
}

// withPart returns a pack's file with one part replaced, and checksums to match.
func withPart(t *testing.T, b []byte, honest *Reader, part int, content []byte) []byte {
	t.Helper()
	var file bytes.Buffer
	w := NewWriter(t.Context(), &file)
	for i, p := range honest.parts {
		if i == part {
			w.writePart(content)
		} else {
			w.writePart(b[p.offset : p.offset+p.size])
		}
	}
	w.dir.blocks, w.dir.idPages = honest.blocks, honest.idPages
	_, err := w.end()
	require.NoError(t, err)
	return file.Bytes()
}

func FuzzAnyBodyComesBackTheSame(f *testing.F) {
	good := records(f, 2)
	for _, v := range slices.Concat(good, recordsIn(f, 2, 3)) {
		f.Add(v.Body)
		f.Add(v.Body[:len(v.Body)/2])
		f.Add(bytes.Replace(v.Body, []byte("slc-1"), []byte("slc-2"), 1))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		odd := good[1]
		odd.Body, odd.ID = append([]byte{}, body...), idOf(body)
		if o := new(outline); o.read(body) {
			odd.ID = o.id()
		}
		verdicts := []Verdict{good[0], odd, good[1]}
		r, err := open(write(t, verdicts))
		require.NoError(t, err)
		read, err := r.Read(0)
		require.NoError(t, err)
		require.Equal(t, verdicts, read)
	})
}

func FuzzNoColumnsAreTakenForABlock(f *testing.F) {
	f.Add([]byte{kindSplit, 0xff, 0xff, 0x7f})
	f.Add([]byte{kindPieces, 6, 3, 3, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, column []byte) {
		var encoded []byte
		for range columns {
			encoded = codec.AppendBytes(encoded, compressor().EncodeAll(column, nil))
		}
		_, err := (&Block{count: 3}).decode(encoded, false)
		require.ErrorIs(t, err, ErrAltered)
	})
}
