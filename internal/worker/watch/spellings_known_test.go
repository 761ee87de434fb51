//go:build known

package watch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

// Allocations stand for the time, which would depend on the machine.
func TestKnownANewLabelCostsAsMuchAsAllOfTheTenantsLabels(t *testing.T) {
	allocations := func(racks int, label func(server int) string) float64 {
		r, enrolled := newRig(t), 0
		enrol := func(count int, labels func() []string) {
			list := make([]api.Server, count)
			for i := range list {
				enrolled++
				list[i] = api.Server{Name: fmt.Sprint("server", enrolled), Placement: denver}
				list[i].Key, list[i].Labels = r.key(list[i].Name).Public().String(), labels()
			}
			_, err := r.tenant.Enrol(t.Context(), list)
			require.NoError(t, err)
		}
		enrol(500, func() (labels []string) {
			for i := range 16 {
				labels = append(labels, fmt.Sprintf("rack-%d-%d", enrolled%racks, i))
			}
			return labels
		})
		return testing.AllocsPerRun(3, func() { enrol(1, func() []string { return []string{label(enrolled)} }) })
	}
	fresh, used := func(server int) string { return fmt.Sprint("new-", server) }, func(int) string { return "rack-0-0" }
	amongFew, usedAmongMany, amongMany := allocations(1, fresh), allocations(500, used), allocations(500, fresh)
	t.Logf("a new label takes %.0f allocations among 16, and %.0f among 8,000, where a used one takes %.0f", amongFew, amongMany, usedAmongMany)
	require.Less(t, usedAmongMany, 3*amongFew)
	knowntest.Fails(t, "new-label-sorts-all-labels", func(t require.TestingT) { require.Less(t, amongMany, 3*amongFew) })
}
