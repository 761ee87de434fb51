package evidence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

func TestCarriedAnswersAreCheckedOffline(t *testing.T) {
	s := newService(t)
	holder, blank := recordtest.NewHolder(t, true), func(r *wire.Report) { clear(r.Carried.Answers[1].Signature[:]) }
	honest, relay := s.Carried(recordtest.Denver, holder, nil, nil, nil), s.Carried(recordtest.Denver, holder, nil, nil, blank)
	record.Decide(honest, relay)
	require.Equal(t, []api.Outcome{api.Confirmed, api.Inconclusive}, []api.Outcome{s.save(honest.Record).Outcome, s.save(relay.Record).Outcome})
	_, err := s.verify(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{})
	require.NoError(t, err)

	// A coordinator takes the relay's answers on trust.
	trusted := s.Carried(recordtest.Denver, holder, nil, nil, nil)
	record.Decide(trusted)
	w := &trusted.Record.Measurements[2]
	report, _ := w.ValidReport()
	blank(&report)
	w.Report = s.Sign(2, &trusted.Record.Challenge, report)
	s.save(trusted.Record)
	s.requireFlaw(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{}, "does not show what the verdict says")
}
