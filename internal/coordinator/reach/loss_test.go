package reach

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestALossOfUDPIsDatedFromTheLastGoodTestOfTheSecondVerifier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, all := New(Config{}), []string{"a", "b", "c"}
		lose := func(name string, answeredAgo time.Duration) {
			m.Verifier(name).answered = time.Now().Add(-answeredAgo)
			m.publish(t.Context(), map[string]*finding{name: {noUDP: true}})
		}
		lose("a", time.Hour)
		assert.Zero(t, m.LostUDP(all, time.Second), "one alone")

		m.NoteSight("peer", Sight{OverUDP: []string{"c"}}, Sight{}, time.Now())
		lose("c", time.Hour)
		assert.Zero(t, m.LostUDP(all, time.Second), "it answers another coordinator")

		lose("b", 7*time.Second)
		assert.Equal(t, 7*time.Second, m.LostUDP(all, time.Second))
		assert.Zero(t, m.LostUDP([]string{"a", "c"}, time.Second))

		m.publish(t.Context(), map[string]*finding{"a": {}, "b": {}})
		time.Sleep(4 * time.Second)
		assert.Equal(t, 11*time.Second, m.LostUDP(all, 5*time.Second), "it is over")
		assert.Equal(t, map[string]time.Duration{"a": noticeLimit + 4*time.Second, "b": 11 * time.Second}, m.WithoutUDP(5*time.Second))
		assert.Zero(t, m.LostUDP(all, time.Second))
		assert.Empty(t, m.WithoutUDP(time.Second))

		lose("c", time.Hour)
		time.Sleep(time.Minute)
		lose("a", time.Hour)
		assert.Zero(t, m.LostUDP([]string{"a", "c"}, time.Hour), "not together")
		lose("c", time.Hour)
		assert.Equal(t, noticeLimit, m.LostUDP([]string{"a", "c"}, time.Hour))
	})
}
