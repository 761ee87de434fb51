package catalog

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/geo/region"
)

func (b borders) putZones(encoded []byte) {
	require.NoError(b.t, b.Update(b.t.Context(), func(tx *Tx) error {
		_, _, err := PutZones(tx, "a/r", encoded, 1)
		return err
	}))
}

func TestARecoveryNeverPutsEarlierZonesBackInUse(t *testing.T) {
	b := newBorders(t, version.Newest)
	b.putZones([]byte("first"))
	for _, latest := range [][]byte{[]byte("small"), bytes.Repeat([]byte("large"), listedShapeBytes)} {
		b.store.Lose(t, func() { b.putZones(latest) })()
		b.current()
		layer, _ := ZonesFor(b.Snapshot(), "a", "r")
		if len(latest) > listedShapeBytes {
			_, err := b.EncodedShape(t.Context(), layer.Hash)
			require.Error(t, err)
			b.putZones(latest)
		}
		stored, err := b.VisibleShape(t.Context(), "a", layer.Hash)
		require.NoError(t, err)
		assert.Equal(t, latest, stored)
		_, err = b.VisibleShape(t.Context(), "another", layer.Hash)
		require.Error(t, err)
	}
}

func TestAReaderOfWhatIsWrittenMissesNothingAcrossARecovery(t *testing.T) {
	b := newBorders(t, version.Newest)
	var rev uint64
	read := func(most int) int {
		var values []*api.RegionVersion
		var err error
		values, rev, err = zoneVersions.WrittenSince(t.Context(), b.Catalog, "a", rev, most)
		require.NoError(t, err)
		return len(values)
	}
	for _, text := range []string{"a", "b", "c"} {
		b.putZones([]byte(text))
	}
	assert.Equal(t, []int{2, 1, 0}, []int{read(2), read(2), read(2)})
	deliver := b.store.Lose(t, func() { b.putZones([]byte("d")) })
	b.store.Recover()
	assert.Zero(t, read(2))
	deliver()
	assert.Equal(t, []int{1, 0}, []int{read(2), read(2)}, "its list came late")
}

// fullFileOfZones returns the stored form of as many zones as one file may have.
func fullFileOfZones(t *testing.T, prefix string) []byte {
	t.Helper()
	features := make([]string, api.MaxZones)
	for i := range features {
		features[i] = fmt.Sprintf(`{"type":"Feature","properties":{"name":"%s%d"},"geometry":{"type":"Polygon",`+
			`"coordinates":[[[%[3]d,%[4]d],[%[3]d.01,%[4]d],[%[3]d,%[4]d.01],[%[3]d,%[4]d]]]}}`, prefix, i, i%50, i/50)
	}
	zones, err := region.ParseZones([]byte(`{"type":"FeatureCollection","features":[`+strings.Join(features, ",")+`]}`), region.Options{NameBy: "name"})
	require.NoError(t, err)
	return zones.Encode()
}

func TestATenantAndTheOperatorMayEachHaveAFullFileOfZones(t *testing.T) {
	for _, order := range [][]string{{"a/r", "/r"}, {"/r", "a/r"}} {
		b := newBorders(t, version.Newest)
		for _, id := range order {
			encoded := fullFileOfZones(t, id)
			require.NoError(t, b.Update(t.Context(), func(tx *Tx) error {
				_, _, err := PutZones(tx, id, encoded, api.MaxZones)
				return err
			}))
		}
		require.NoError(t, b.JoinZones(t.Context()))
		hash, err := ZonesHash(b.Snapshot(), "a", "r")
		require.NoError(t, err)
		stored, err := b.VisibleShape(t.Context(), "a", hash)
		require.NoError(t, err)
		joined, err := region.DecodeZones(stored)
		require.NoError(t, err)
		assert.Equal(t, 2*api.MaxZones, joined.Len())
	}
}
