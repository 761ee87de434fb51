package catalog

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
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

func TestSharedZonesThatWouldStopATenantsChecksAreRefused(t *testing.T) {
	b := newBorders(t, version.Newest)
	b.putZones([]byte("own"))
	share := func(id string, count int) error {
		return b.Update(t.Context(), func(tx *Tx) error {
			_, _, err := PutZones(tx, id, []byte("shared"), count)
			return err
		})
	}
	require.ErrorContains(t, share("/r", api.MaxZones), "the tenant a has 1")
	require.NoError(t, share("/r", api.MaxZones-1))
	require.NoError(t, share("/other", api.MaxZones))
}
