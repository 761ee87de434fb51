// Package steady turns the ledger's dates into a time that never steps.
//
// # The problem
//
// A verdict's date follows the replicas' wall clocks. When those are set, the date leaps forward or back, and the
// difference between two dates is no longer a duration. Nobody can tell which of two settings was the wrong one.
//
// # The design
//
// Within an epoch the ledger's time already runs on the monotonic clock. It leaps only when an epoch starts. So the
// entry that starts one says what the old epoch's time had reached, and the ledger keeps that as a Step. Steady time
// is the date less all steps so far. It is in milliseconds on the Unix scale, and equals the date until the first step.
//
// If no replica was running before an epoch, nobody has measured the time since the last entry. Steady time then goes
// on by as much as the dates did, or not at all if they went back, and the Step says how much it took on trust.
//
// # Invariants
//
//   - Steady time never decreases from one entry of a log to the next. A restore takes it back with the log.
//   - Between two steps it runs with the date, and so follows adjustments of the clocks of up to MaxSlip.
//   - Steps are recorded from cluster version 2 on. Until then steady time is the date.
package steady

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/ledger/entry"
)

// MaxSlip is how far forward the date can move at once without that counting as a step.
const MaxSlip = 2 * time.Second

// Kind is the kind of catalog entry that holds a Step. Only the ledger writes it, and none is ever changed or deleted.
const Kind = "epoch"

// formatVersion is the first byte of the entry, as of any in the catalog. JSON follows it.
const formatVersion = 1

// A Step is what the date did at the start of an epoch. Mostly it did nothing, and BeforeMs equals AfterMs.
type Step struct {
	Epoch uint64 `json:"epoch,string"`
	// BeforeMs and AfterMs are the same instant, by the old epoch's dates and by the new one's.
	BeforeMs int64 `json:"before_ms"`
	AfterMs  int64 `json:"after_ms"`
	// UnmeasuredMs is how long the ledger was stopped before that instant, on the word of the wall clocks alone.
	UnmeasuredMs int64 `json:"unmeasured_ms,omitzero"`
	// RanThrough says that a replica ran in both epochs, and measured the step. It is recorded from cluster version 4 on.
	RanThrough bool `json:"ran_through,omitzero"`
	// Heads has the number of each tenant's last verdict before the step, if the date Leaps or a history Begins.
	Heads map[string]uint64 `json:"heads,omitempty"`
	// Begins is the history of a restore or a force, if this is its first epoch. Chains then has those of the Heads.
	Begins entry.History       `json:"begins,omitzero"`
	Chains map[string][32]byte `json:"chains,omitempty"`
}

// Between returns the step into an epoch that starts at a date. lastMs is what the old epoch's time had reached:
// exactly if measured is set, and otherwise at least.
func Between(epoch uint64, lastMs int64, measured bool, dateMs int64) Step {
	step := Step{Epoch: epoch, BeforeMs: lastMs, AfterMs: dateMs}
	switch ahead := dateMs - lastMs; {
	case ahead < 0:
	case !measured:
		step.BeforeMs = dateMs
		step.UnmeasuredMs = ahead
	case ahead <= MaxSlip.Milliseconds():
		step.BeforeMs = dateMs
	}
	return step
}

// Leaps reports whether the date moved.
func (s *Step) Leaps() bool { return s.AfterMs != s.BeforeMs }

// KV returns the entry of the catalog for the step that a revision records. Keys sort in the order of the steps.
func (s *Step) KV(rev uint64) (entry.KV, error) {
	encoded, err := json.Marshal(s, json.Deterministic(true))
	return entry.KV{Key: fmt.Sprintf("%s/%020d", Kind, rev), Value: append([]byte{formatVersion}, encoded...)}, err
}

// Decode reads the value of such an entry.
func Decode(value []byte) (step Step, err error) {
	if len(value) == 0 || value[0] != formatVersion {
		return step, errors.New("an epoch's entry needs a newer version of this program")
	}
	err = json.Unmarshal(value[1:], &step)
	return step, err
}

// A Timeline converts between dates and steady time. The zero value has no steps. It is never changed.
type Timeline struct {
	starts []Start
}

// A Start is a Step with its place in steady time.
type Start struct {
	*Step
	SteadyMs int64
}

// skewMs is how far the dates of the epoch are ahead of steady time.
func (s Start) skewMs() int64 { return s.AfterMs - s.SteadyMs }

// NewTimeline takes all of a ledger's steps, in order.
func NewTimeline(steps ...*Step) Timeline {
	var t Timeline
	for _, step := range steps {
		t.starts = append(t.starts, Start{step, t.Latest(step.BeforeMs)})
	}
	return t
}

// Starts lists the epochs in order. The caller must not change them.
func (t Timeline) Starts() []Start { return t.starts }

// LastEpoch is the latest that the timeline knows, or 0.
func (t Timeline) LastEpoch() uint64 {
	if len(t.starts) == 0 {
		return 0
	}
	return t.starts[len(t.starts)-1].Epoch
}

// skewAfter is that of the epoch that follows the first n steps.
func (t Timeline) skewAfter(n int) int64 {
	if n == 0 {
		return 0
	}
	return t.starts[n-1].skewMs()
}

// Latest returns the steady time of a date of the last epoch.
func (t Timeline) Latest(dateMs int64) int64 { return dateMs - t.skewAfter(len(t.starts)) }

// InEpoch returns the steady time of a date of an epoch. One that the timeline lacks is from before all steps.
func (t Timeline) InEpoch(epoch uint64, dateMs int64) int64 {
	return dateMs - t.skewAfter(1+slices.IndexFunc(t.starts, func(s Start) bool { return s.Epoch == epoch }))
}

// SteadyOf returns the steady time of a tenant's verdict. The timeline must have been read after the verdict was saved.
func (t Timeline) SteadyOf(tenant string, seq uint64, dateMs int64) int64 {
	for n, start := range slices.Backward(t.starts) {
		if start.Leaps() && seq > start.Heads[tenant] {
			return dateMs - t.skewAfter(n+1)
		}
	}
	return dateMs
}

// DateOf returns what the ledger's date was at a steady time, or what it will be if it steps no more.
func (t Timeline) DateOf(steadyMs int64) int64 {
	return steadyMs + t.skewAfter(sort.Search(len(t.starts), func(n int) bool { return t.starts[n].SteadyMs > steadyMs }))
}

// OlderThan returns a number up to which a tenant's verdicts are proven to have that age at a steady time, whatever
// their dates say. It counts only time that was measured, and looks only as far as the last leap.
func (t Timeline) OlderThan(tenant string, age time.Duration, steadyMs int64) uint64 {
	var unmeasuredMs int64
	for _, start := range slices.Backward(t.starts) {
		if start.Leaps() && steadyMs-start.SteadyMs-unmeasuredMs > age.Milliseconds() {
			return start.Heads[tenant]
		}
		unmeasuredMs += start.UnmeasuredMs
	}
	return 0
}

// DateAtAge returns a date, no later than that age before now, by which a verdict has that age in time that was measured.
// What the date gained in a leap or a stop is left out, since every clock may be ahead.
func (t Timeline) DateAtAge(age time.Duration, nowMs int64) int64 {
	byDates := nowMs - age.Milliseconds()
	dateMs := byDates
	for _, start := range slices.Backward(t.starts) {
		if dateMs >= start.AfterMs {
			break
		}
		dateMs -= start.AfterMs - start.BeforeMs + start.UnmeasuredMs
	}
	return min(dateMs, byDates)
}
