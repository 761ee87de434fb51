//go:build known

package metro

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/geo"
)

func TestKnownWideMetrosThatMeetInOneTownCountApart(t *testing.T) {
	book := Joined([]Site{
		{Metro: "North"}, {Metro: "North", Position: geo.Point{Lat: 0.5}}, {Metro: "South"}, {Metro: "South", Position: geo.Point{Lat: -0.5}},
	})
	knowntest.Fails(t, "one-metro-three-names", func(t require.TestingT) { require.Equal(t, book.Of("North"), book.Of("South")) })
}
