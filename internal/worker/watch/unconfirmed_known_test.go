//go:build known

package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

func TestKnownMovedDataRaisesNoAlertWhereNoVerifierIsAnAnchor(t *testing.T) {
	require.Equal(t, api.CauseSlowAnswers, causeAfter(t, submittingThree, answering(4, time.Millisecond)))
	cause := causeAfter(t, submittingThree, answering(4, 100*time.Microsecond))
	knowntest.Fails(t, "moved-data-never-scored", func(t require.TestingT) { require.Equal(t, api.CauseSlowAnswers, cause) })
}
