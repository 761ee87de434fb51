package replica

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAReadDoesNotWaitForAPageForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pages := make(chan struct{}, 1)
		first, second := call{pages: pages}, call{pages: pages}
		require.NoError(t, first.holdPage())
		require.ErrorIs(t, second.holdPage(), errNoPage)
		second.dropPage()
		require.Len(t, pages, 1)
	})
}
