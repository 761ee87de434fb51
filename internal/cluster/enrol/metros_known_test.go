//go:build known

package enrol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/version"
)

func TestKnownSuburbsCountAsMetros(t *testing.T) {
	listed := listedMetros(t, version.Newest, map[string]float64{"Denver": 0, "Aurora": 6, "Englewood": 12})
	knowntest.Fails(t, "one-metro-three-names", func(t require.TestingT) { require.Len(t, listed, 1) })
}
