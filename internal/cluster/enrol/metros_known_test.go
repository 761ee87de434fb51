//go:build known

package enrol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

func TestKnownWideMetrosThatMeetInOneTownCountApart(t *testing.T) {
	book := metroBook{joined: map[string]string{}}
	book.joinNearby([]api.NodeSpec{
		{Metro: "North"}, {Metro: "North", Position: api.Point{Lat: 0.5}}, {Metro: "South"}, {Metro: "South", Position: api.Point{Lat: -0.5}},
	})
	knowntest.Fails(t, "one-metro-three-names", func(t require.TestingT) { require.Equal(t, book.Of("North"), book.Of("South")) })
}
