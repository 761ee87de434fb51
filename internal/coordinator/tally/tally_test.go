package tally

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTenThousandTenantsHaveFewLabelsAndAllAreCounted(t *testing.T) {
	counts, labels := New(), map[[2]string]bool{}
	count := func(name string, checks int) string {
		counts.Add(Key{Tenant: name, Region: name}, checks)
		tenant, region := counts.Labels(name, name)
		labels[[2]string{tenant, region}] = true
		return tenant
	}
	for i := range 10_000 {
		count(strconv.Itoa(i), 1)
	}
	assert.Len(t, labels, firstNamed+mostRegions+1)
	assert.Len(t, counts.Take(), 10_000)
	assert.Empty(t, counts.Take())

	assert.Equal(t, Others, count("late", busy-1))
	assert.Equal(t, "late", count("late", 1))
	for i := range 10_000 {
		count(strconv.Itoa(i), busy)
	}
	assert.Len(t, labels, mostNamed+mostRegions+1)
}
