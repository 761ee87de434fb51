//go:build known

package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/cluster/catalog"
)

func TestKnownAReportReadsEveryLaterVersion(t *testing.T) {
	const others, edits = 50, 10
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.fail(time.Hour)
	for edit := range edits {
		_, err := r.tenant.Enrol(t.Context(), listOf(others, float64(edit)/100))
		require.NoError(t, err)
	}
	s, counter := r.coordinator(), &rowCounter{Store: r.store}
	s.Catalog = catalog.New(counter)
	_, err := s.report(t.Context(), cobalt, fromMs, fromMs+interval.Milliseconds())
	require.NoError(t, err)
	knowntest.Fails(t, "report-reads-later-edits", func(t require.TestingT) { require.Less(t, counter.rows.Load(), int64(others)) })
}
