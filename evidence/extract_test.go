package evidence_test

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
)

var ofAlice = evidence.Selection{Subject: "alice"}

// bet saves a verdict for each subject, and returns them.
func (s *service) bet(subjects ...string) (verdicts []*api.Verdict) {
	for _, subject := range subjects {
		verdicts = append(verdicts, s.save(s.decided(recordtest.Denver, func(c *challenge.Terms) { c.Subject, c.Context = subject, subject })))
	}
	return verdicts
}

func (s *service) extract(selected evidence.Selection) []byte {
	var file bytes.Buffer
	_, err := evidence.Extract(s.t.Context(), s.client(), &file, evidence.ExtractOptions{Selection: selected})
	require.NoError(s.t, err)
	return file.Bytes()
}

func TestAnExtractVerifiesAloneAndShowsNobodyElse(t *testing.T) {
	s := newService(t)
	s.bet(slices.Repeat([]string{"bob", "alice", "bob"}, 250)...)
	s.leastSeq = 1_800_000_000_000_000
	last := s.bet("alice", "bob")
	extract := s.extract(ofAlice)
	summary, err := s.verify(extract, evidence.VerifyOptions{Kept: []string{last[0].Token, s.checkpoint().Note}})
	require.NoError(t, err)
	assert.Equal(t, &ofAlice, summary.Extract)
	assert.Equal(t, map[api.Outcome]uint64{api.Confirmed: 251}, summary.Outcomes)
	assert.Zero(t, summary.CompleteAt)
	assert.NotContains(t, string(extract), `"bob"`)
	s.requireFlaw(extract, evidence.VerifyOptions{Kept: []string{last[1].Token}}, "the extract lacks the kept verdict")
	newService(t).requireFlaw(extract, evidence.VerifyOptions{}, "does not vouch")

	for want, selected := range []evidence.Selection{
		{Subject: "nobody"}, {Subject: "alice", After: 750}, {Challenges: []string{last[1].Challenge, last[0].Challenge, last[1].Challenge}},
	} {
		summary, err = s.verify(s.extract(selected), evidence.VerifyOptions{AllowIncomplete: selected.Challenges != nil})
		require.NoError(t, err)
		assert.EqualValues(t, want, summary.Outcomes[api.Confirmed])
	}
}

func TestAnExtractHoldsOnlyWhatItSaysItSelects(t *testing.T) {
	s := newService(t)
	saved := s.bet("alice", "bob")[0].SavedAt
	s.careless, s.nowMs = true, saved.UnixMilli()
	for _, selected := range []evidence.Selection{ofAlice, {Region: "US-UT"}, {Context: "alice"}, {From: saved.Add(time.Hour)}, {To: saved}} {
		s.requireFlaw(s.extract(selected), evidence.VerifyOptions{}, "not among those that the extract says it selects")
	}
}

func TestAnExtractHoldsOnlyWhatIsInTheLog(t *testing.T) {
	s := newService(t)
	s.bet("alice", "bob", "alice")
	lines := slices.Collect(bytes.Lines(s.extract(ofAlice)))
	last := len(lines) - 2
	with := func(text []byte) []byte {
		return bytes.Join(slices.Replace(slices.Clone(lines), last, last+1, text), nil)
	}
	s.requireFlaw(with(lines[last-1]), evidence.VerifyOptions{}, "repeated or out of order")
	withoutProof, _, _ := bytes.Cut(lines[last], []byte(`,"proof"`))
	s.requireFlaw(with(slices.Concat(withoutProof, []byte("}}\n"))), evidence.VerifyOptions{}, "has a proof")

	// The same keys sign a fork, whose verdict is sound and has a true proof in that.
	s.log = s.log[:2]
	s.bet("alice")
	forked := slices.Collect(bytes.Lines(s.extract(ofAlice)))[last]
	s.requireFlaw(with(forked), evidence.VerifyOptions{}, "its proof does not put it in the log")
	// The fork's record, under the true verdict's chain and proof.
	before, _, _ := bytes.Cut(forked, []byte(`"chain"`))
	_, chain, _ := bytes.Cut(lines[last], []byte(`"chain"`))
	chain, _, _ = bytes.Cut(chain, []byte(`"record"`))
	_, record, _ := bytes.Cut(forked, []byte(`"record"`))
	s.requireFlaw(with(slices.Concat(before, []byte(`"chain"`), chain, []byte(`"record"`), record)),
		evidence.VerifyOptions{}, "breaks the hash chain")
}

func TestVerifyFindsEveryAlteredByteOfAnExtract(t *testing.T) {
	s := newService(t)
	s.bet("bob", "alice")
	s.alterEveryByte(s.extract(ofAlice))
}

func TestATableListsAChallengeOnceThoughItIsNamedTwice(t *testing.T) {
	s := newService(t)
	both := s.bet("alice", "bob")
	var file strings.Builder
	named := evidence.Selection{Challenges: []string{both[1].Challenge, both[0].Challenge, strings.ToUpper(both[1].Challenge), both[1].Challenge}}
	done, err := evidence.WriteCSV(t.Context(), s.client(), &file, evidence.ExtractOptions{Selection: named})
	require.NoError(t, err)
	assert.Equal(t, 2, done.Verdicts)
	assert.Equal(t, 1, strings.Count(file.String(), both[1].Challenge))
}

func TestATableKeepsTextAsText(t *testing.T) {
	s := newService(t)
	first := s.bet("zoë, \"z\"", "=1+1", "a;@b")[0]
	var file strings.Builder
	done, err := evidence.WriteCSV(t.Context(), s.client(), &file, evidence.ExtractOptions{})
	require.NoError(t, err)
	assert.Equal(t, evidence.Extracted{Tenant: "northline", Verdicts: 3}, done)
	rows, err := csv.NewReader(strings.NewReader(file.String())).ReadAll()
	require.NoError(t, err)
	assert.Equal(t, []string{"\uFEFFseq", "saved_at", "challenge", "subject", "region", "outcome", "reason", "context", "erased_at", "erased_by"}, rows[0][:10])
	saved := first.SavedAt.Format("2006-01-02T15:04:05.000Z")
	assert.Equal(t, []string{"1", saved, first.Challenge, first.Subject, "US-CO", "CONFIRMED", "", first.Subject, "", ""}, rows[1][:10])
	assert.Equal(t, []string{"'=1+1", "'=1+1", "a;'@b"}, []string{rows[2][3], rows[2][7], rows[3][3]})
}
