package evidence_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

func (s *service) export(options evidence.ExportOptions) []byte {
	return s.exportTo(filepath.Join(s.t.TempDir(), "export.jsonl"), options)
}

func (s *service) exportTo(path string, options evidence.ExportOptions) []byte {
	_, err := evidence.Export(s.t.Context(), s.client(), path, options)
	require.NoError(s.t, err)
	content, err := os.ReadFile(path)
	require.NoError(s.t, err)
	return content
}

func (s *service) verify(export []byte, options evidence.VerifyOptions) (*evidence.Summary, error) {
	options.AuditKey = s.ring.JWKS().AuditKey
	return evidence.Verify(s.t.Context(), bytes.NewReader(export), options)
}

func (s *service) requireFlaw(export []byte, options evidence.VerifyOptions, words string) {
	s.t.Helper()
	_, err := s.verify(export, options)
	_, flawed := errors.AsType[*evidence.FlawError](err)
	require.True(s.t, flawed, "got %v, want a flaw with %q", err, words)
	require.ErrorContains(s.t, err, words)
}

func TestAnExportVerifies(t *testing.T) {
	s := newService(t)
	summary, err := s.verify(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{})
	require.NoError(t, err)
	assert.Zero(t, summary.Last)

	kept := s.grow(2100)
	export := s.export(evidence.ExportOptions{})
	for _, saved := range [][]byte{export, append([]byte("\uFEFF"), bytes.ReplaceAll(export, []byte("\n"), []byte("\r\n"))...)} {
		summary, err = s.verify(saved, evidence.VerifyOptions{Kept: []string{kept.Token}})
		require.NoError(t, err)
		assert.Equal(t, evidence.Span{Tenant: "northline", Last: 2100}, summary.Span)
		assert.Equal(t, map[api.Outcome]uint64{api.Confirmed: 700, api.Inconclusive: 700, api.Rejected: 700}, summary.Outcomes)
	}
	newService(t).requireFlaw(export, evidence.VerifyOptions{}, "does not vouch")
}

func TestAPartOfTheLogVerifiesOnlyAsAPart(t *testing.T) {
	s := newService(t)
	fifth := s.grow(5)
	s.grow(4)
	part := s.export(evidence.ExportOptions{After: 3})
	s.requireFlaw(part, evidence.VerifyOptions{}, "lacks verdicts 1 to 3")
	summary, err := s.verify(part, evidence.VerifyOptions{After: 3})
	require.NoError(t, err)
	assert.Equal(t, evidence.Span{Tenant: "northline", After: 3, Last: 9}, summary.Span)

	summary, err = s.verify(s.export(evidence.ExportOptions{Challenge: fifth.Challenge}), evidence.VerifyOptions{})
	require.NoError(t, err)
	assert.Equal(t, evidence.Span{Tenant: "northline", After: 4, Last: 5}, summary.Span)
	assert.Zero(t, summary.CompleteAt)
}

func TestARestoreIsShownAndAnyOtherGapIsAFlaw(t *testing.T) {
	s := newService(t)
	s.grow(3)
	s.leastSeq = 1_800_000_000_000_000
	first := s.grow(1)
	last := s.grow(2)
	summary, err := s.verify(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{Kept: []string{first.Token}})
	require.NoError(t, err)
	assert.Equal(t, []uint64{3}, summary.RestoredAfter)
	assert.Equal(t, last.Seq, summary.Last)
	_, err = s.verify(s.export(evidence.ExportOptions{Challenge: first.Challenge}), evidence.VerifyOptions{})
	require.NoError(t, err)

	s.log, s.leastSeq = s.log[:3], 5
	s.grow(1)
	s.requireFlaw(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{}, "verdict 5 comes where 4 should")
}

func TestVerifyFindsARemovedOrMovedLine(t *testing.T) {
	s := newService(t)
	s.grow(4)
	lines := slices.Collect(bytes.Lines(s.export(evidence.ExportOptions{})))
	for i := range lines {
		s.requireFlaw(bytes.Join(slices.Delete(slices.Clone(lines), i, i+1), nil), evidence.VerifyOptions{}, "")
	}
	last := len(lines) - 2
	s.requireFlaw(bytes.Join(slices.Insert(slices.Clone(lines), last, lines[last]), nil), evidence.VerifyOptions{}, "verdict 4 comes where 5 should")
	lines[last], lines[last-1] = lines[last-1], lines[last]
	s.requireFlaw(bytes.Join(lines, nil), evidence.VerifyOptions{}, "verdict 4 comes where 3 should")
}

func TestVerifyFindsEveryAlteredByte(t *testing.T) {
	s := newService(t)
	only := s.grow(1)
	s.alterEveryByte(s.export(evidence.ExportOptions{}))
	s.alterEveryByte(s.export(evidence.ExportOptions{Challenge: only.Challenge}))
}

func (s *service) alterEveryByte(export []byte) {
	t := s.t
	want, err := s.verify(export, evidence.VerifyOptions{})
	require.NoError(t, err)
	// These matter to nobody: the spare bits of padded base64, and a key's labels.
	harmless := func(i int) bool {
		before := string(export[max(i-12, 0):i])
		return export[i+1] == '=' || strings.Contains(before, `"alg":"`) || strings.Contains(before, `"use":"`)
	}
	for i := range len(export) - 1 {
		export[i] ^= 1
		if got, err := s.verify(export, evidence.VerifyOptions{}); err == nil {
			require.True(t, harmless(i), "byte %d, after %q", i, export[max(i-30, 0):i])
			require.Equal(t, want, got)
		}
		export[i] ^= 1
	}
}

func TestVerifyFindsWhatTheServiceItselfSignedFalsely(t *testing.T) {
	for words, falsify := range map[string]func(*record.Record){
		"its evidence gives INCONCLUSIVE": func(r *record.Record) { r.Judgement.Outcome, r.Judgement.Reason = api.Confirmed, "" },
		"does not give the area":          func(r *record.Record) { r.Judgement.MaxKmOutside /= 2 },
		"the report of slc-1":             func(r *record.Record) { r.Measurements[1].Report[13]-- },
		"the report of den-1":             func(r *record.Record) { r.Measurements[0].Health = api.DiscardPaused },
	} {
		s := newService(t)
		rec := s.decided(recordtest.Cheyenne)
		falsify(rec)
		s.save(rec)
		s.requireFlaw(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{}, words)
	}
}

func TestASlowedMapNeedsTheLabOption(t *testing.T) {
	s := newService(t)
	s.save(s.decided(recordtest.Denver, func(c *challenge.Terms) { c.Speed = 204 }))
	export := s.export(evidence.ExportOptions{})
	s.requireFlaw(export, evidence.VerifyOptions{}, "comes from a lab")
	_, err := s.verify(export, evidence.VerifyOptions{Lab: true})
	require.NoError(t, err)
}

func TestAKeptVerdictShowsACutOrRewrittenTail(t *testing.T) {
	s := newService(t)
	options := evidence.VerifyOptions{Kept: []string{s.grow(6).Token}}
	s.log = s.log[:4]
	s.requireFlaw(s.export(evidence.ExportOptions{}), options, "tail is cut")
	s.grow(4)
	s.requireFlaw(s.export(evidence.ExportOptions{}), options, "not the one that the kept verdict was signed for")
}

func TestAKeptHeadLinksOneExportToTheNext(t *testing.T) {
	s := newService(t)
	s.grow(4)
	var last struct{ End struct{ Head string } }
	lines := slices.Collect(bytes.Lines(s.export(evidence.ExportOptions{})))
	require.NoError(t, json.Unmarshal(lines[len(lines)-1], &last))
	s.grow(3)
	for _, after := range []uint64{0, 4} {
		_, err := s.verify(s.export(evidence.ExportOptions{After: after}), evidence.VerifyOptions{After: after, Kept: []string{last.End.Head}})
		require.NoError(t, err)
	}
	s.log = s.log[:3]
	s.grow(4)
	for _, after := range []uint64{0, 4} {
		s.requireFlaw(s.export(evidence.ExportOptions{After: after}), evidence.VerifyOptions{After: after, Kept: []string{last.End.Head}}, "not the one that")
	}
}

func TestAnExportResumesFromAnyPoint(t *testing.T) {
	s := newService(t)
	s.grow(5)
	path := filepath.Join(t.TempDir(), "export.jsonl")
	whole := s.exportTo(path, evidence.ExportOptions{})
	s.grow(2)
	size := 0
	for text := range bytes.Lines(whole) {
		size += len(text)
		for _, cut := range []int{size, min(size+40, len(whole)), max(size-1, bytes.IndexByte(whole, '\n')+1)} {
			require.NoError(t, os.WriteFile(path, whole[:cut], 0o600))
			summary, err := s.verify(s.exportTo(path, evidence.ExportOptions{}), evidence.VerifyOptions{})
			require.NoError(t, err, "cut at %d", cut)
			require.EqualValues(t, 7, summary.Last)
		}
	}
}

func TestAnExportOnASlowLinkAsksForSmallPages(t *testing.T) {
	t.Parallel()
	s := newService(t)
	s.grow(220)
	var reads atomic.Int64
	s.onRead = func(limit int) {
		assert.LessOrEqual(t, limit, 32)
		if reads.Add(1) <= 6 { // The last page is planned once the first is written.
			time.Sleep(4 * time.Second)
		}
	}
	summary, err := s.verify(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{})
	require.NoError(t, err)
	assert.EqualValues(t, 220, summary.Last)
}

func TestAnExtractOnASlowLinkAsksForSmallPages(t *testing.T) {
	t.Parallel()
	s := newService(t)
	s.grow(40)
	var reads atomic.Int64
	s.onRead = func(limit int) {
		assert.LessOrEqual(t, limit, 32)
		if reads.Add(1) == 1 {
			time.Sleep(4 * time.Second)
		}
	}
	summary, err := s.verify(s.extract(evidence.Selection{After: 1}), evidence.VerifyOptions{})
	require.NoError(t, err)
	assert.EqualValues(t, 40, summary.Last)
}

func TestAnExportHarmsNoOtherFile(t *testing.T) {
	s, other := newService(t), newService(t)
	s.grow(3)
	other.grow(5)
	for name, content := range map[string][]byte{
		"a document":    []byte("notes\n"),
		"other options": s.export(evidence.ExportOptions{After: 1}),
		"a longer log":  other.export(evidence.ExportOptions{}),
		"another log":   func() []byte { other.log = other.log[:2]; return other.export(evidence.ExportOptions{}) }(),
	} {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		_, err := evidence.Export(t.Context(), s.client(), path, evidence.ExportOptions{})
		require.Error(t, err, name)
		after, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.Equal(t, string(content), string(after), name)
	}
}

func FuzzVerify(f *testing.F) {
	s := newService(f)
	s.grow(2)
	f.Add(s.export(evidence.ExportOptions{}))
	f.Add(s.extract(evidence.Selection{Region: "US-CO"}))
	f.Fuzz(func(t *testing.T, export []byte) {
		summary, err := evidence.Verify(t.Context(), bytes.NewReader(export), evidence.VerifyOptions{AuditKey: s.ring.JWKS().AuditKey})
		if err == nil && summary.Extract == nil { // An extract may leave verdicts out.
			require.EqualValues(t, 2, summary.Last)
		}
	})
}
