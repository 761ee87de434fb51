package evidence

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestAStatementMustAgreeWithItsEvidence(t *testing.T) {
	colorado, verdicts := recordtest.NewColorado(t), map[string]*entry{}
	var data *dataproof.Commitment
	save := func(at geo.Point, waive ...api.Waiver) string {
		c := colorado.Check(at, func(terms *challenge.Terms) {
			terms.Context, terms.Policy.Waive, terms.Data = api.ServerContext+"E1", waive, data
		})
		record.Decide(c)
		e, _, err := entryOf(api.Record{SavedMs: 1500, Body: c.Record.Encode()})
		require.NoError(t, err)
		verdicts[e.Challenge] = e
		return e.Challenge
	}
	confirmed, rejected, waived := save(recordtest.Denver), save(recordtest.Casper), save(recordtest.Denver, api.WaiveAnchor)
	own, border := dataproof.Commitment{Blocks: 1}, colorado.Region.Hash()
	data = &own
	ofData := save(recordtest.Denver)
	withData := func(listed dataproof.Commitment) api.ServerStatement {
		return api.ServerStatement{
			Name: "alice", Region: "US-CO", Enrolment: "E1", Proof: api.ProofData, Challenge: ofData, Commitments: []api.CommitmentUse{{Data: listed.String()}},
		}
	}
	text := []byte("the text")
	hash := sha256.Sum256(text)
	for _, c := range []struct {
		want string
		edit func(*api.Statement)
	}{
		{"", func(*api.Statement) {}},
		{"", func(s *api.Statement) { s.Version = 1 }},
		{"is unknown to this program", func(s *api.Statement) { s.Version++ }},
		{"its text", func(s *api.Statement) { s.TextHash = "" }},
		{"another checkpoint", func(s *api.Statement) { s.Checkpoint.Root[0]++ }},
		{"another checkpoint", func(s *api.Statement) { s.Tenant = "other" }},
		{"from a lab", func(s *api.Statement) { s.Speed = 100 }},
		{"not in the file", func(s *api.Statement) { s.Servers[0].Challenge = "00" }},
		{"another server", func(s *api.Statement) { s.Servers[0].Name = "bob" }},
		{"another server", func(s *api.Statement) { s.Servers[0].Region = "DE" }},
		{"another server", func(s *api.Statement) { s.Servers[0].Enrolment, s.Incidents = "E2", nil }},
		{"not CONFIRMED", func(s *api.Statement) { s.Servers[0].Challenge = rejected }},
		{"not REJECTED", func(s *api.Statement) { s.Incidents[0].Challenge = confirmed }},
		{"proof of data", func(s *api.Statement) { s.Servers[0].Proof = api.ProofData }},
		{"default rule", func(s *api.Statement) { s.Servers[0].Challenge = waived }},
		{"border that is not listed", func(s *api.Statement) { s.Borders[0].Hash = "00" }},
		{"", func(s *api.Statement) { s.Servers[0] = withData(own) }},
		{"another commitment", func(s *api.Statement) { s.Servers[0] = withData(dataproof.Commitment{Blocks: 2}) }},
		{"does not cite", func(s *api.Statement) { s.Servers[0].Challenge, s.Incidents = "", nil }},
		{"does not cite", func(s *api.Statement) { s.Incidents = nil }},
		{"the period", func(s *api.Statement) { s.From = time.UnixMilli(1600) }},
		{"", func(s *api.Statement) { s.From, s.Servers[0].Challenge = time.UnixMilli(1600), "" }},
		{"the period", func(s *api.Statement) {
			s.From, s.Servers[0].Challenge, s.CitesOnlyPeriod = time.UnixMilli(1600), "", true
		}},
	} {
		s := &api.Statement{
			Version: api.StatementVersion, Tenant: "cobalt", From: time.UnixMilli(1000), To: time.UnixMilli(2000), Speed: api.LeastSpeed,
			Servers:   []api.ServerStatement{{Name: "alice", Region: "US-CO", Enrolment: "E1", Proof: api.ProofKey, Challenge: confirmed}},
			Incidents: []api.Incident{{Enrolment: "E1", State: api.StateOutside, Challenge: rejected}}, TextHash: hex.EncodeToString(hash[:]),
			Borders: []api.BorderUse{{Region: "US-CO", Hash: hex.EncodeToString(border[:])}},
		}
		extract := &Summary{Span: Span{Tenant: "cobalt"}, Root: s.Checkpoint.Root.String()}
		c.edit(s)
		inFile := map[string]*entry{rejected: verdicts[rejected]}
		for _, each := range citationsOf(s) {
			inFile[each.challenge] = verdicts[each.challenge]
		}
		if err := checkStatement(s, text, extract, inFile, false); c.want == "" {
			assert.NoError(t, err)
		} else {
			assert.ErrorContains(t, err, c.want)
		}
	}
}

func FuzzVerifyStatement(f *testing.F) {
	key := recordtest.NewSigner(f).Public().String()
	f.Add([]byte(api.StatementTitle + "\n" + statementRule + "e30.e30.\n" + `{"export":{"version":2}}`))
	f.Fuzz(func(t *testing.T, file []byte) {
		_, err := VerifyStatement(t.Context(), file, VerifyOptions{AuditKey: key})
		require.ErrorAs(t, err, new(*FlawError))
	})
}
