package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/meter"
)

// A rushed controller has a ledger that saves 2,000 checks a second, each 100 ms after its ask at the soonest.
type rushed struct {
	*Controller
	at     time.Duration
	ledger meter.Meter
}

// afterARush returns a controller whose ledger has just served the last of a rush, and still has a budget.
func afterARush(t *testing.T) *rushed {
	t.Helper()
	r := new(rushed)
	r.Controller = New(Config{
		Now:    func() time.Duration { return r.at },
		Cores:  func() meter.Reading { return meter.Reading{} },
		Ledger: func() meter.Reading { return r.ledger.Read(instant(r.at)) },
	})
	r.play(10*time.Second, true)
	r.at += 100 * ms
	require.Positive(t, r.Load(LedgerBusy).Budget)
	return r
}

// play asks 10,000 times a second, and waits for the checks that are submitted.
func (r *rushed) play(span time.Duration, submit bool) (admitted int) {
	var due []time.Duration
	entered := 0
	for end := r.at + span; r.at < end || len(due) > 0; r.at += ms / 10 {
		if r.at < end && !r.take(r.at, "tenant", r.own, false).Refused() {
			if admitted++; submit {
				due = append(due, r.at+100*ms)
			}
		}
		for ; entered < len(due) && due[entered] <= r.at; entered++ {
			r.ledger.Enter(instant(r.at), 1)
		}
		if r.at%(ms/2) == 0 && entered > 0 {
			entered--
			r.ledger.Leave(instant(r.at), 1, r.at-due[0])
			due = due[1:]
		}
	}
	return admitted
}

func TestABudgetIsLiftedFromAnIdleResource(t *testing.T) {
	r := afterARush(t)
	r.at += 2 * time.Minute
	require.Zero(t, r.Load(LedgerBusy).Budget)
}

// Without readings a budget is not steered, so the next reading finds that it has been rising for minutes.
func TestChecksAreServedAfterMinutesOfAsksThatWereNeverSubmitted(t *testing.T) {
	r := afterARush(t)
	r.play(2*time.Minute, false)
	require.Greater(t, r.play(10*time.Second, true), 15000)
}
