//go:build known

package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/version"
)

func TestKnownABorderFromBeforeTheUpgradeOutlastsARestore(t *testing.T) {
	b := newBorders(t, version.V1)
	b.upload(circle(t, 4, 1, 0))
	var corrected string
	deliver := b.store.Lose(t, func() {
		b.upload(circle(t, 4, 1, 1))
		b.store.Finish()
		b.current()
		corrected = b.upload(circle(t, 4, 1, 1))
	})
	b.store.Finish()
	deliver()
	b.redo()
	safe := b.current() == corrected || b.refused()
	knowntest.Fails(t, "border-from-before-finish-reverts", func(t require.TestingT) { require.True(t, safe) })
}
