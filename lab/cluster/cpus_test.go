package cluster

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestVerifiersAreSetApart(t *testing.T) {
	cpus := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	for name, want := range map[string]struct {
		cpus      []int
		verifiers [][]int
		rest      []int
	}{
		"none":            {cpus, nil, cpus},
		"one":             {cpus, [][]int{{0, 1, 2, 3}}, cpus[4:]},
		"a few":           {cpus, [][]int{{0, 1}, {2, 3}, {4, 5}}, cpus[6:]},
		"many":            {cpus, [][]int{cpus[:6], cpus[:6], cpus[:6], cpus[:6]}, cpus[5:]},
		"a small machine": {cpus[:3], [][]int{nil, nil}, cpus[:3]},
	} {
		var verifiers []*member
		for range want.verifiers {
			verifiers = append(verifiers, new(member))
		}
		assert.Equal(t, want.rest, setApart(want.cpus, verifiers), name)
		for i, m := range verifiers {
			assert.Equal(t, want.verifiers[i], m.cpus, name)
		}
	}
}

func TestAGuestGetsOnlyCoresThatVerifiersShare(t *testing.T) {
	cpus := []int{0, 1, 2, 3}
	crowd := []*member{{cpus: cpus}, {cpus: cpus}}
	assert.Equal(t, cpus[:1], takeQuarter(crowd))
	assert.Equal(t, cpus[1:], crowd[1].cpus)
	assert.Empty(t, takeQuarter([]*member{{cpus: cpus}, {cpus: []int{4, 5, 6, 7}}}))
	assert.Empty(t, takeQuarter([]*member{{}, {}}))
}

func TestVerifiersThatShareCoresAreToldOfFewer(t *testing.T) {
	crowd := []*member{{}, {Node: Node{Cores: 2}}, {Node: Node{Cores: 9}}}
	sizeVerifiers(crowd, 4)
	for i, want := range []string{"GOMAXPROCS=1", "GOMAXPROCS=2", "GOMAXPROCS=4"} {
		assert.Equal(t, []string{want}, crowd[i].env)
	}
	apart := []*member{{cpus: []int{0, 1}}, {cpus: []int{2, 3}}}
	sizeVerifiers(apart, 4)
	assert.Empty(t, apart[0].env)
}
