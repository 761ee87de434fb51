package memo

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func keptOf(c *Cache[int, string]) (keys []int) {
	for key := range 10 {
		if _, found := c.Get(key); found {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestAFullCacheDropsTheOldest(t *testing.T) {
	c := New[int, string](3*(1000+entryBytes), time.Hour)
	for _, key := range []int{0, 1, 2, 0, 3} {
		c.Put(key, "small", 1000)
	}
	assert.Equal(t, []int{0, 2, 3}, keptOf(c))
	c.Put(4, "twice the size", 2000)
	assert.Equal(t, []int{3, 4}, keptOf(c))
	c.Put(3, "too large", 4000)
	assert.Equal(t, []int{4}, keptOf(c))

	value, _ := c.Take(4)
	assert.Equal(t, "twice the size", value)
	assert.Empty(t, keptOf(c))
	assert.Zero(t, c.bytes)
}

func TestAnIdleCacheEmpties(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New[int, string](1<<20, time.Minute)
		for range 2 {
			c.Put(1, "", 0)
			time.Sleep(40 * time.Second)
			c.Put(2, "", 0)
			time.Sleep(40 * time.Second)
			assert.Equal(t, []int{2}, keptOf(c))
			time.Sleep(40 * time.Second)
			assert.Empty(t, keptOf(c))
		}
	})
}
