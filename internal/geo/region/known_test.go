//go:build known

package region

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownAnOpenRingInANotationOfItsOwnIsDropped(t *testing.T) {
	_, err := Parse([]byte(featureOf(`{"cut":"M4 4L6 4L6 6"}`, polygonOf(square))), Options{})
	knowntest.Fails(t, "hole-dropped", func(t require.TestingT) { require.Error(t, err) })
}

func TestKnownAPageThatSaysSoOnlyInWordsIsTakenForWhole(t *testing.T) {
	_, err := Parse([]byte(`{"description":"resultado parcial",`+collectionOf(featureOf(`{}`, polygonOf(square)))[1:]), Options{})
	knowntest.Fails(t, "hole-dropped", func(t require.TestingT) { require.Error(t, err) })
}
