package evidence_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
)

func TestAnExtractThatItsMakerEndedEarlyFails(t *testing.T) {
	s := newService(t)
	s.nowMs = time.Now().UnixMilli()
	s.bet("alice")
	honest := s.extract(ofAlice)
	early, err := s.client().Checkpoint(t.Context())
	require.NoError(t, err)
	s.bet("alice")
	s.nowMs += time.Hour.Milliseconds()
	var file bytes.Buffer
	_, err = evidence.Extract(t.Context(), s.client(), &file, evidence.ExtractOptions{Selection: ofAlice, Checkpoint: early})
	require.NoError(t, err)
	_, err = s.verify(file.Bytes(), evidence.VerifyOptions{})
	require.ErrorIs(t, err, evidence.ErrIncomplete)

	// One that was really made then is refused only by the auditor's own date.
	asked := time.UnixMilli(s.nowMs)
	_, err = s.verify(honest, evidence.VerifyOptions{Until: asked.Add(-time.Hour)})
	require.NoError(t, err)
	s.requireFlaw(honest, evidence.VerifyOptions{Until: asked}, "and not until")
}

func TestAnExtractVerifiesThoughTheLedgersClockLeaptAsItBegan(t *testing.T) {
	s := newService(t)
	s.nowMs, s.leapMs = time.Now().UnixMilli(), 24*time.Hour.Milliseconds()
	s.bet("alice")
	_, err := s.verify(s.extract(ofAlice), evidence.VerifyOptions{})
	require.NoError(t, err)
}

func TestAStatementMustReachUntilTheTimeAskedFor(t *testing.T) {
	s := newService(t)
	s.nowMs = time.Now().UnixMilli()
	s.bet("a")
	end, textHash := time.Date(2001, 2, 1, 0, 0, 0, 0, time.UTC), sha256.Sum256([]byte(api.StatementTitle))
	s.statement = func() *api.Statement {
		return &api.Statement{
			Version: api.StatementVersion, Tenant: "northline", To: end, Speed: api.LeastSpeed,
			Checkpoint: *s.checkpoint(), TextHash: hex.EncodeToString(textHash[:]),
		}
	}
	file := bytes.NewBufferString(api.StatementTitle)
	_, err := evidence.WriteStatement(t.Context(), s.client(), file, api.StatementQuery{})
	require.NoError(t, err)
	verify := func(until time.Time) error {
		_, err := evidence.VerifyStatement(t.Context(), file.Bytes(), evidence.VerifyOptions{AuditKey: s.ring.JWKS().AuditKey, Until: until})
		return err
	}
	require.NoError(t, verify(end))
	require.ErrorContains(t, verify(end.AddDate(0, 1, 0)), "its period ends at 2001-02-01")
}
