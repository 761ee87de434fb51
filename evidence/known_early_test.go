//go:build known

package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/evidence"
	"regioncheck/internal/base/knowntest"
)

func TestKnownAnExtractThatWasMadeEarlierPassesWithoutUntil(t *testing.T) {
	s := newService(t)
	s.nowMs = time.Now().Add(-time.Hour).UnixMilli()
	s.bet("alice")
	stale := s.extract(ofAlice)
	s.bet("alice")
	s.nowMs += time.Hour.Milliseconds()
	_, err := s.verify(stale, evidence.VerifyOptions{})
	knowntest.Fails(t, "extract-lacks-verdicts", func(t require.TestingT) { require.Error(t, err) })
}
