package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/lab/check/history"
	"regioncheck/lab/run/scenario"
)

func TestTheWaitAfterAFaultLeavesOutTheNextFault(t *testing.T) {
	record := &history.Record{Faults: []history.Fault{{FromMs: 1000, ToMs: 2000, Do: "slow_disk"}, {FromMs: 15_000, ToMs: 16_000, Do: "cut"}}}
	for due, waited := range map[float64]float64{13_000: 50, 15_100: 400} {
		answers := []history.Answer{{Outcome: history.Confirmed, GotMs: due + waited}}
		record.Checks = append(record.Checks, history.Check{Kind: history.Honest, StartMs: due, Answers: answers})
	}
	r := new(Report)
	r.Scenario = &scenario.Scenario{Seconds: 20}
	r.measureOutages(record)
	require.EqualValues(t, 50, r.Faults[0].After.Max)
}
