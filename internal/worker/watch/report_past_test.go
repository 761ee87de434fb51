package watch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
)

func TestAReportOfAPastDayReadsNoEditsOfLaterServers(t *testing.T) {
	const others, edits = 50, 10
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.skip(25 * time.Hour)
	require.NoError(t, r.followAll(t.Context()))
	for edit := range edits {
		_, err := r.tenant.Enrol(t.Context(), listOf(others, float64(edit)/100))
		require.NoError(t, err)
	}
	s, counter := r.coordinator(), &rowCounter{Store: r.store}
	s.Catalog = catalog.New(counter)
	report, err := s.report(t.Context(), cobalt, fromMs, fromMs+interval.Milliseconds())
	require.NoError(t, err)
	require.Len(t, report.Servers, 1)
	require.Less(t, counter.rows.Load(), int64(others))
}

func TestAReportHasTheSameFiguresOnceItsDaysAreStored(t *testing.T) {
	for seed := range uint64(4) {
		r, rng := newRig(t), rand.New(rand.NewPCG(seed, 10))
		timesMs := []int64{r.NowMs()}
		for i := range 150 {
			if r.stir(rng); i%10 == 0 {
				r.serve(5 * time.Second)
				timesMs = append(timesMs, r.NowMs())
			}
		}
		r.skip(24 * time.Hour)
		figures := func() (rows []string) {
			for i, toMs := range timesMs[2:] {
				report, err := r.report(t.Context(), cobalt, timesMs[i], toMs)
				require.NoError(t, err)
				for _, s := range report.Servers {
					rows = append(rows, fmt.Sprint(i, s.Name, s.Enrolment, s.From, s.To, s.Checks, s.Confirmed, s.Rejected, s.LongestGapMs))
				}
			}
			return rows
		}
		before := figures()
		require.NoError(t, r.storeNow(t.Context(), cobalt))
		require.Equal(t, before, figures(), seed)
	}
}
