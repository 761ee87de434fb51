package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/lab/check/history"
	"regioncheck/lab/run/scenario"
)

func TestTheWaitAfterAFaultLeavesOutTheNextFault(t *testing.T) {
	record := new(history.Record)
	faults := []history.Fault{{FromMs: 1000, ToMs: 2000, Do: "slow_disk"}, {FromMs: 15_000, ToMs: 16_000, Do: "cut"}}
	for due, waited := range map[float64]float64{13_000: 50, 15_100: 400} {
		answers := []history.Answer{{Outcome: history.Confirmed, GotMs: due + waited}}
		record.Checks = append(record.Checks, history.Check{Kind: history.Honest, StartMs: due, Answers: answers})
	}
	tally := NewTally(Setting{Scenario: &scenario.Scenario{Seconds: 20}}, faults, nil)
	tally.Add(record)
	r := tally.Finish(new(Readings))
	require.EqualValues(t, 50, r.Faults[0].After.Max)
}

func TestOnlyALostMajorityExcusesAMiss(t *testing.T) {
	record := steady(100)
	record.Replicas = []string{"a", "b", "c"}
	record.Faults = []history.Fault{
		{FromMs: 1000, ToMs: 9000, Do: "cut", Node: "a"},
		{FromMs: 1500, ToMs: 2500, Do: "slow_disk", Node: "b"},
		{FromMs: 1800, ToMs: 2200, Do: "kill", Node: "a"},
		{FromMs: 1900, ToMs: 2100, Do: "pause", Node: "coordinator"},
		{FromMs: 5000, ToMs: 5200, Do: "kill", Node: "b"},
	}
	for _, tenths := range []int{20, 47, 48, 71, 72} {
		record.Checks[tenths].Answers = nil
	}
	r := build(record, Usage{})
	require.Equal(t, Share{3, 76}, r.MissedWithMajority)
	require.Equal(t, Share{2, 24}, r.Faults[4].Missed)
	require.Equal(t, Share{9, 10}, r.Faults[1].OfProvable)
}

func TestTheSecondConfirmedShareLeavesOutWhatNeedsAFaultyVerifier(t *testing.T) {
	record := steady(100)
	for i := range 25 {
		record.Checks[i].Answers = nil
		record.Checks[i].NeedsFaulty = i < 20
	}
	r := build(record, Usage{})
	require.Equal(t, Share{75, 100}, r.Honest.OfProvable)
	require.Equal(t, Share{75, 80}, r.Honest.OfWorking)
}

func TestMeasuringIsSplitThreeWays(t *testing.T) {
	record := steady(100)
	for i := range record.Checks {
		record.Checks[i].VerifierMs, record.Checks[i].ProverMs = 0.5, 0.125
	}
	waits := build(record, Usage{}).Waits
	require.Equal(t, []Ms{0.375, 0.5, 0.125}, []Ms{waits.InLab.P50, waits.InVerifier.P50, waits.InProver.P50})
}
