//go:build known

package evidence_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/evidence"
	"regioncheck/internal/base/knowntest"
)

func TestKnownAnExtractThatItsMakerEndedEarlyPasses(t *testing.T) {
	s := newService(t)
	s.bet("alice")
	early, err := s.client().Checkpoint(t.Context())
	require.NoError(t, err)
	s.bet("alice")
	var file bytes.Buffer
	_, err = evidence.Extract(t.Context(), s.client(), &file, evidence.ExtractOptions{Selection: ofAlice, Checkpoint: early})
	require.NoError(t, err)
	_, err = s.verify(file.Bytes(), evidence.VerifyOptions{})
	knowntest.Fails(t, "extract-lacks-verdicts", func(t require.TestingT) { require.Error(t, err) })
}
