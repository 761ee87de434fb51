package catalog_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

// oneWay can be written, and never read.
type oneWay struct{}

func (*oneWay) UnmarshalJSON([]byte) error { return errors.New("out of range") }

var oneWays = catalog.NewKind[oneWay]("one-way").Unlisted()

func TestAnEntryThatCouldNotBeReadBackIsNotWritten(t *testing.T) {
	store := catalogtest.New()
	err := catalog.New(store).Update(t.Context(), func(tx *catalog.Tx) error {
		oneWays.Put(tx, "a", oneWay{})
		return nil
	})
	require.Error(t, err)
	_, err = catalog.New(store).Sync(t.Context())
	require.NoError(t, err)
}
