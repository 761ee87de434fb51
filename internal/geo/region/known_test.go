//go:build known

package region

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownAnOpenRingInANotationOfItsOwnIsDropped(t *testing.T) {
	_, err := Parse([]byte(`{"metadata":{"cut":"M4 4L6 4L6 6"},`+polygonOf(square)[1:]), Options{})
	knowntest.Fails(t, "hole-dropped", func(t require.TestingT) { require.Error(t, err) })
}

func TestKnownAPageThatSaysSoOnlyInWordsIsTakenForWhole(t *testing.T) {
	_, err := Parse([]byte(`{"description":"resultado parcial",`+collectionOf(featureOf(`{}`, polygonOf(square)))[1:]), Options{})
	knowntest.Fails(t, "hole-dropped", func(t require.TestingT) { require.Error(t, err) })
}

func TestKnownTownshipsAmongThePropertiesAreTakenForARing(t *testing.T) {
	_, err := Parse([]byte(featureOf(`{"townships":"1N 68W, 2N 68W, 2N 69W"}`, polygonOf(square))), Options{})
	knowntest.Fails(t, "hole-dropped", func(t require.TestingT) { require.NoError(t, err) })
}

// parseWith reads a collection of one feature that has these members too.
func parseWith(members string) error {
	_, err := Parse([]byte(`{`+members+`,`+collectionOf(featureOf(`{}`, polygonOf(square)))[1:]), Options{})
	return err
}

func TestKnownAPageWhoseOnlySignIsItsOwnURLIsTakenForWhole(t *testing.T) {
	const link = `"links":[{"rel":%q,"href":"https://example.org/items?limit=1&offset=1"}]`
	require.ErrorContains(t, parseWith(fmt.Sprintf(link, "prev")), "only part of a download")
	err := parseWith(fmt.Sprintf(link, "self"))
	knowntest.Fails(t, "page-taken-for-whole", func(t require.TestingT) { require.Error(t, err) })
}

func TestKnownACountOfPagesIsTakenForACountOfFeatures(t *testing.T) {
	parse := func(pages int) error {
		features := featureOf(`{}`, polygonOf(square))
		_, err := Parse(fmt.Appendf(nil, `{"metadata":{"pages":{"total":%d}},%s`, pages, collectionOf(features + "," + features)[1:]), Options{})
		return err
	}
	require.ErrorContains(t, parse(3), "only part of a download")
	err := parse(2)
	knowntest.Fails(t, "page-taken-for-whole", func(t require.TestingT) { require.Error(t, err) })
}

func TestKnownAWholeAnswerOfAGeocoderIsRefusedForItsLimit(t *testing.T) {
	require.NoError(t, parseWith(`"query":"Denver"`))
	err := parseWith(`"query":"Denver","limit":5`)
	knowntest.Fails(t, "page-taken-for-whole", func(t require.TestingT) { require.NoError(t, err) })
}
