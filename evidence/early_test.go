package evidence_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
