package evidence_test

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/signed"
)

func (s *service) routeExtracts(route func(string, func(*http.Request) (any, error))) {
	var selection *http.Request
	route("/v1/audit/extract", func(r *http.Request) (any, error) {
		if s.released {
			return nil, api.Refuse(api.CodeNotFound, "no such route")
		}
		selection = r
		m := api.ManifestClaims{Tenant: "northline", Subject: r.FormValue("subject"), Region: r.FormValue("region"), Context: r.FormValue("context")}
		m.From, _ = time.Parse(time.RFC3339, r.FormValue("from"))
		m.To, _ = time.Parse(time.RFC3339, r.FormValue("to"))
		m.After, _ = strconv.ParseUint(r.FormValue("after"), 10, 64)
		m.UpTo, _ = strconv.ParseUint(r.FormValue("up_to"), 10, 64)
		end, err := s.prover().FrontierAt(m.UpTo)
		assert.NoError(s.t, err)
		m.Next, m.Size, m.Root = m.After, end.Size, end.Head().Root.String()
		if s.leapMs != 0 {
			s.nowMs += s.leapMs
			s.leapMs = 0
		}
		m.BegunMs = s.nowMs
		return verdict.ExtractPage(m, nil, s.ring)
	})
	route("/v1/audit/extract/next", func(r *http.Request) (any, error) {
		m, _, err := signed.Peek[api.ManifestClaims](r.FormValue("manifest"))
		assert.NoError(s.t, err)
		limit, _ := strconv.Atoi(r.FormValue("limit"))
		if s.onRead != nil {
			s.onRead(limit)
		}
		var found []ledger.Saved
		for _, v := range s.log[s.expired:] {
			if v.Seq <= m.Next || len(found) == limit {
				continue
			}
			m.Next = v.Seq
			if s.selects(selection, v) {
				found = append(found, v)
			}
		}
		m.Complete = len(found) < limit
		return verdict.ExtractPage(*m, found, s.ring)
	})
}

var (
	manifestMember = regexp.MustCompile(`"manifest":"[^"]*",`)
	headMember     = regexp.MustCompile(`"head":"[^"]*",`)
)

func TestAnExtractThatLacksAVerdictFails(t *testing.T) {
	s := newService(t)
	s.bet("alice", "bob", "alice", "alice")
	extract := s.extract(ofAlice)
	summary, err := s.verify(extract, evidence.VerifyOptions{})
	require.NoError(t, err)
	assert.EqualValues(t, 4, summary.Complete.UpTo)
	lines := slices.Collect(bytes.Lines(extract))
	for at := len(lines) - 4; at < len(lines)-1; at++ {
		s.requireFlaw(bytes.Join(slices.Delete(slices.Clone(lines), at, at+1), nil), evidence.VerifyOptions{}, "signed that 3 match")
	}
}

func TestNoOtherManifestCoversForAMissingVerdict(t *testing.T) {
	s := newService(t)
	s.bet("alice", "bob")
	earlier := s.extract(ofAlice)
	s.bet("alice")
	lines := slices.Collect(bytes.Lines(s.extract(ofAlice)))
	cut := bytes.Join(slices.Delete(lines, len(lines)-2, len(lines)-1), nil)

	service := s.client()
	page, err := service.BeginExtract(t.Context(), api.AuditQuery{Subject: "alice"}, 3)
	require.NoError(t, err)
	page, err = service.ContinueExtract(t.Context(), page.Manifest, 1)
	require.NoError(t, err)
	for words, manifest := range map[string][]byte{
		"another checkpoint":   manifestMember.Find(earlier),
		"another selection":    manifestMember.Find(s.extract(evidence.Selection{Subject: "bob"})),
		"stopped at verdict 1": []byte(`"manifest":"` + page.Manifest + `",`),
		"the manifest: ":       nil,
	} {
		s.requireFlaw(manifestMember.ReplaceAllLiteral(cut, manifest), evidence.VerifyOptions{}, words)
	}
	s.requireFlaw(headMember.ReplaceAllLiteral(earlier, headMember.Find(cut)), evidence.VerifyOptions{}, "does not end at the signed head")
	narrow := s.extract(evidence.Selection{Subject: "alice", After: 1})
	s.requireFlaw(bytes.Replace(narrow, []byte(`,"after":1`), nil, 1), evidence.VerifyOptions{}, "another selection")
}

func TestAnExtractWithoutAManifestIsNotTakenAsComplete(t *testing.T) {
	s := newService(t)
	s.released = true
	s.bet("alice", "bob")
	extract := s.extract(ofAlice)
	summary, err := s.verify(extract, evidence.VerifyOptions{AllowIncomplete: true})
	require.NoError(t, err)
	assert.Nil(t, summary.Complete)
	s.requireFlaw(extract, evidence.VerifyOptions{}, "nothing in it shows that it is complete")
	s.requireFlaw(extract, evidence.VerifyOptions{Complete: true, AllowIncomplete: true}, "nothing in it shows that it is complete")
}

func TestAnExtractCannotBePassedOffAsAnEarlierReleases(t *testing.T) {
	s := newService(t)
	s.bet("alice", "alice")
	lines := slices.Collect(bytes.Lines(s.extract(ofAlice)))
	cut := bytes.Join(slices.Delete(lines, len(lines)-2, len(lines)-1), nil)
	cut = headMember.ReplaceAll(manifestMember.ReplaceAll(cut, nil), nil)
	cut = bytes.Replace(cut, []byte(`"version":4`), []byte(`"version":3`), 1)
	_, err := s.verify(cut, evidence.VerifyOptions{})
	require.ErrorIs(t, err, evidence.ErrIncomplete)
}

func TestAnExtractIsNotCompleteIfItsCheckpointIsFromBeforeItsPeriodEnds(t *testing.T) {
	s := newService(t)
	s.bet("alice")
	read, complete := time.UnixMilli(s.head().TimeMs), evidence.VerifyOptions{}
	_, err := s.verify(s.extract(evidence.Selection{Subject: "alice", To: read}), complete)
	require.NoError(t, err)

	var file bytes.Buffer
	unended := evidence.ExtractOptions{Selection: evidence.Selection{Subject: "alice", To: read.Add(time.Second)}, Checkpoint: s.checkpoint()}
	_, err = evidence.Extract(t.Context(), s.client(), &file, unended)
	require.NoError(t, err)
	s.requireFlaw(file.Bytes(), complete, "before its period ends")
	_, err = s.verify(file.Bytes(), evidence.VerifyOptions{AllowIncomplete: true})
	require.NoError(t, err)
}

func TestAnExtractOfAPeriodThatHasNotEndedEndsNow(t *testing.T) {
	s := newService(t)
	s.bet("alice", "bob", "alice")
	now := time.UnixMilli(s.head().TimeMs).UTC()
	var file bytes.Buffer
	unended := evidence.Selection{Subject: "alice", To: now.Add(time.Second)}
	done, err := evidence.Extract(t.Context(), s.client(), &file, evidence.ExtractOptions{Selection: unended})
	require.NoError(t, err)
	require.Equal(t, 2, done.Verdicts)
	require.Equal(t, now, done.EndedEarly)

	summary, err := s.verify(file.Bytes(), evidence.VerifyOptions{})
	require.NoError(t, err)
	require.Zero(t, summary.Extract.To, "it claims no time that is still to come")
	require.Equal(t, now, summary.Complete.At)
	s.requireFlaw(file.Bytes(), evidence.VerifyOptions{Until: unended.To}, "complete only until")
}
