package prover

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACheckIsAloneUnlessOthersHaveLatelyOverlapped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c crowd
		c.enter()()
		first := c.enter()
		require.True(t, c.alone(), "one after another")
		second := c.enter()
		require.False(t, c.alone())
		first()
		second()
		defer c.enter()()
		require.False(t, c.alone(), "the next is likely to overlap too")
		time.Sleep(crowdLasts)
		require.True(t, c.alone())
	})
}
