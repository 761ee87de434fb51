package parallel_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/parallel"
)

func TestEachItemIsDoneOnceWithSoManyAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, items := time.Now(), make([]int, 7)
		parallel.AtMost(3, items, func(i int, item *int) {
			time.Sleep(time.Second)
			*item += i + 1
		})
		require.Equal(t, []int{1, 2, 3, 4, 5, 6, 7}, items)
		require.Equal(t, 3*time.Second, time.Since(began))
	})
}

func TestAStepsPanicIsItsCallers(t *testing.T) {
	items := make([]int, 5)
	defer func() {
		require.Contains(t, recover(), "a bug")
		require.Equal(t, []int{1, 1, 0, 0, 0}, items)
	}()
	parallel.AtMost(1, items, func(i int, item *int) {
		if *item = 1; i == 1 {
			panic("a bug")
		}
	})
}
