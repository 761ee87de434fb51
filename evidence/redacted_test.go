package evidence_test

import (
	"bytes"
	"crypto/ed25519"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/redaction"
)

func (s *service) redact(i int) {
	left := redaction.Of(s.log[i].Body)
	left.AtMs, left.By = 1_800_000_000_000, "0123456789ab"
	s.log[i].Body = left.Encode()
}

func TestARedactedVerdictKeepsItsPlaceInExportsAndExtracts(t *testing.T) {
	s := newService(t)
	saved := s.bet("bob", "alice", "bob")
	before := s.keptOf(s.export(evidence.ExportOptions{}))
	s.redact(1)
	for _, file := range [][]byte{
		s.export(evidence.ExportOptions{}), s.export(evidence.ExportOptions{Challenge: saved[1].Challenge}),
		s.extract(evidence.Selection{Region: "US-CO"}), s.extract(evidence.Selection{Challenges: []string{saved[1].Challenge}}),
	} {
		summary, err := s.verify(file, evidence.VerifyOptions{Kept: []string{saved[1].Token}, AllowIncomplete: true})
		require.NoError(t, err)
		assert.EqualValues(t, 1, summary.Redacted)
		assert.NotContains(t, string(file), "alice")
		assert.Contains(t, string(file), saved[1].Challenge)
	}
	_, err := s.verify(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{Kept: []string{before}})
	require.NoError(t, err)

	var table strings.Builder
	_, err = evidence.WriteCSV(t.Context(), s.client(), &table, evidence.ExtractOptions{})
	require.NoError(t, err)
	assert.Contains(t, table.String(), saved[1].Challenge+",,US-CO,CONFIRMED,,,2027-01-15T08:00:00.000Z,key 0123456789ab,,,,,,,,,,,,,,,,,,,,,,,,,,,\n")

	left, err := verdict.Of(s.log[1], nil, s.ring, false)
	require.NoError(t, err)
	for _, token := range []string{left.Token, left.Redacted.Token} {
		_, err = (&evidence.Gate{Keys: s.keys}).Pass(t.Context(), token, evidence.Want{Tenant: "northline", Region: "US-CO", AnySubjectKey: true})
		require.ErrorIs(t, err, evidence.ErrForged)
	}
}

func TestOnlyTheServiceCanRedactAVerdict(t *testing.T) {
	s, forger := newService(t), newService(t)
	s.bet("alice")
	whole := slices.Collect(bytes.Lines(s.export(evidence.ExportOptions{})))
	forger.log = slices.Clone(s.log)
	forger.redact(0)
	forged := slices.Collect(bytes.Lines(forger.export(evidence.ExportOptions{})))
	require.Len(t, forged, 4)
	s.requireFlaw(slices.Concat(whole[0], forged[1], forged[2], whole[len(whole)-1]), evidence.VerifyOptions{}, "does not vouch")
	s.requireFlaw(slices.Concat(whole[0], forged[2], whole[len(whole)-1]), evidence.VerifyOptions{}, "did not sign its redaction")

	s.redact(0)
	export := s.export(evidence.ExportOptions{})
	s.requireFlaw(bytes.Replace(export, []byte(api.Confirmed), []byte(api.Rejected), 1), evidence.VerifyOptions{}, "not what its redaction was signed for")
	s.requireFlaw(bytes.Replace(export, []byte(`"0123456789ab"`), []byte(`"1123456789ab"`), 1), evidence.VerifyOptions{}, "not what its redaction was signed for")
}

// redactAs redacts a verdict, and changes what is left of it.
func (s *service) redactAs(i int, edit func(*redaction.Redaction)) {
	s.redact(i)
	left := redaction.Of(s.log[i].Body)
	edit(&left)
	s.log[i].Body = left.Encode()
}

func TestARedactionMustAgreeWithTheKeptVerdict(t *testing.T) {
	for _, edit := range []func(*redaction.Redaction){
		func(r *redaction.Redaction) { r.Outcome = api.Rejected },
		func(r *redaction.Redaction) { r.Region = "US-WY" },
	} {
		s := newService(t)
		alice, head := s.bet("alice")[0], s.keptOf(s.export(evidence.ExportOptions{}))
		s.redactAs(0, edit)
		for _, file := range [][]byte{s.export(evidence.ExportOptions{}), s.extract(evidence.Selection{})} {
			s.requireFlaw(file, evidence.VerifyOptions{Kept: []string{head, alice.Token}}, "the kept one says CONFIRMED in US-CO")
		}
	}
}

func TestARedactionsKeyMustBeAmongThoseOfTheLastLine(t *testing.T) {
	s, thief := newService(t), newService(t)
	_, auditKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	for _, each := range []*service{s, thief} { // One audit key has endorsed the keys of both.
		keys, err := keyring.NewKeys(auditKey)
		require.NoError(t, err)
		require.NoError(t, each.ring.Set(keys))
	}
	s.bet("alice")
	whole := slices.Collect(bytes.Lines(s.export(evidence.ExportOptions{})))
	thief.log = slices.Clone(s.log)
	thief.redactAs(0, func(r *redaction.Redaction) { r.Outcome = api.Rejected })
	forged := slices.Collect(bytes.Lines(thief.export(evidence.ExportOptions{})))
	s.requireFlaw(slices.Concat(whole[0], forged[1], forged[2], whole[len(whole)-1]), evidence.VerifyOptions{}, "revoked")
}

func TestAKeyLineThatHoldsNoKeyIsAFlaw(t *testing.T) {
	s := newService(t)
	s.bet("alice")
	first, rest, _ := bytes.Cut(s.export(evidence.ExportOptions{}), []byte("\n"))
	key := []byte("\n" + `{"key":{"kty":"OKP","crv":"Ed25519","kid":"short","x":"AA"}}` + "\n")
	s.requireFlaw(slices.Concat(first, key, rest), evidence.VerifyOptions{}, "no Ed25519 key")
}

func TestAnExportWithARedactionGoesOnUnderANewAuditKey(t *testing.T) {
	s, path := newService(t), filepath.Join(t.TempDir(), "history")
	_, first, _ := ed25519.GenerateKey(nil)
	keys, err := keyring.NewKeys(first)
	require.NoError(t, err)
	require.NoError(t, s.ring.Set(keys))
	s.bet("alice")
	s.redact(0)
	s.exportTo(path, evidence.ExportOptions{})

	_, second, _ := ed25519.GenerateKey(nil)
	signing := keys.Active(api.KeySigning)
	require.NoError(t, keys.Endorse(sig.NewSigner(second).Public(), map[string][]byte{signing.ID: ed25519.Sign(second, api.EndorsedMessage(signing.Public))}))
	require.NoError(t, s.ring.Set(keys))
	s.bet("bob")
	summary, err := s.verify(s.exportTo(path, evidence.ExportOptions{}), evidence.VerifyOptions{})
	require.NoError(t, err)
	assert.EqualValues(t, 1, summary.Redacted)
}

func TestAnExportStartsWhereRetentionDoes(t *testing.T) {
	s, daily, stale := newService(t), filepath.Join(t.TempDir(), "daily"), filepath.Join(t.TempDir(), "stale")
	s.grow(2)
	s.exportTo(stale, evidence.ExportOptions{})
	s.grow(2)
	monday := s.keptOf(s.exportTo(daily, evidence.ExportOptions{}))
	s.grow(2)
	lacking := s.export(evidence.ExportOptions{After: 4})
	s.requireFlaw(bytes.Replace(lacking, []byte(`"after":4`), []byte(`"after":4,"expired":true`), 1), evidence.VerifyOptions{}, "has not signed that they expired")

	rolling := filepath.Join(t.TempDir(), "rolling")
	for _, s.expired = range []int{3, 4, 6} {
		summary, err := s.verify(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{Kept: []string{s.checkpoint().Note}})
		require.NoError(t, err)
		assert.Equal(t, []any{true, evidence.Span{Tenant: "northline", After: uint64(s.expired), Last: 6}}, []any{summary.Expired, summary.Span})
		for path, after := range map[string]uint64{daily: 0, rolling: 3} {
			summary, err = s.verify(s.exportTo(path, evidence.ExportOptions{}), evidence.VerifyOptions{Kept: []string{monday}})
			require.NoError(t, err)
			assert.Equal(t, evidence.Span{Tenant: "northline", After: after, Last: 6}, summary.Span, "a file that is kept up goes on")
		}
	}
	_, err := evidence.Export(t.Context(), s.client(), stale, evidence.ExportOptions{})
	require.ErrorContains(t, err, "retention period")
}

func TestAStatementIsMadeAgainIfAVerdictThatItCitesGoesMeanwhile(t *testing.T) {
	for name, lose := range map[string]func(*service){
		"erased":  func(s *service) { s.redact(0) },
		"expired": func(s *service) { s.expired = 1 },
	} {
		s := newService(t)
		saved, made := s.bet("a", "b"), 0
		s.statement = func() *api.Statement {
			statement := &api.Statement{Checkpoint: *s.checkpoint(), Servers: []api.ServerStatement{{Challenge: saved[made].Challenge}}}
			if made++; made == 1 {
				lose(s)
			}
			return statement
		}
		var file strings.Builder
		statement, err := evidence.WriteStatement(t.Context(), s.client(), &file, api.StatementQuery{})
		require.NoError(t, err, name)
		assert.Equal(t, saved[1].Challenge, statement.Servers[0].Challenge, name)
		assert.NotContains(t, file.String(), saved[0].Challenge, name)
	}
}
