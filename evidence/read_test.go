package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/chain"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestAPeriodIsReadWholeAndInOrderAcrossARestore(t *testing.T) {
	s := newService(t)
	s.save(s.decided(recordtest.Denver))
	const count, restoredAt = 3500, 2200
	saved, seqs := s.log[0], make([]uint64, count)
	s.log = nil
	for i := range count {
		if saved.Seq, saved.TimeMs = uint64(i+1), int64(1000+i); i >= restoredAt {
			saved.Seq += chain.FirstRestoredSeq
		}
		s.log, seqs[i] = append(s.log, saved), saved.Seq
	}
	for _, period := range [][2]int{{0, count}, {1, count - 1}, {700, 701}, {5, restoredAt}, {restoredAt, count}, {count, count}} {
		read := []uint64{}
		_, err := evidence.ReadPeriod(t.Context(), s.client(), time.UnixMilli(int64(1000+period[0])), time.UnixMilli(int64(1000+period[1])),
			func(records []api.Record) ([]api.Record, error) { return records, nil },
			func(records []api.Record) error {
				for _, r := range records {
					read = append(read, r.Seq)
				}
				return nil
			})
		require.NoError(t, err)
		assert.Equal(t, seqs[period[0]:period[1]], read, period)
	}
}

func TestAPeriodIsReadWholeThoughTimeWentBack(t *testing.T) {
	s := newService(t)
	s.grow(5)
	for i, timeMs := range []int64{500, 1100, 9000, 1200, 700} {
		s.log[i].TimeMs = timeMs
	}
	var read []uint64
	_, err := evidence.ReadPeriod(t.Context(), s.client(), time.UnixMilli(1000), time.UnixMilli(2000),
		func(records []api.Record) ([]api.Record, error) { return records, nil },
		func(records []api.Record) error {
			for _, r := range records {
				read = append(read, r.Seq)
			}
			return nil
		})
	require.NoError(t, err)
	assert.Equal(t, []uint64{2, 4}, read)
}
