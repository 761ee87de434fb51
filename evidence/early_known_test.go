//go:build known

package evidence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/evidence"
	"regioncheck/internal/base/knowntest"
)

func TestKnownAnExtractThatWasMadeBeforeItWasAskedForPasses(t *testing.T) {
	s := newService(t)
	s.bet("alice")
	prepared := s.extract(ofAlice)
	s.bet("alice") // The auditor asks only now.
	_, err := s.verify(prepared, evidence.VerifyOptions{})
	knowntest.Fails(t, "extract-lacks-verdicts", func(t require.TestingT) { require.Error(t, err) })
}
