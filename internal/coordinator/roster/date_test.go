package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoDateIsEarlierThanMostVerifiersClocks(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		verifiers   [5]time.Duration // their clocks' errors
		stopped     int              // of the first verifiers
		own, ledger time.Duration
		refused     bool
	}{
		"the ledger is a little behind":         {ledger: 2*time.Second - earlySlack},
		"the ledger is behind":                  {ledger: -2*time.Second - earlySlack, refused: true},
		"two liars allow no date":               {verifiers: [5]time.Duration{-day, -day}, ledger: -day, refused: true},
		"nor does this clock":                   {own: -day, ledger: -day, refused: true},
		"two that are ahead stop nothing":       {verifiers: [5]time.Duration{3: day, 4: day}, own: day},
		"nor do they once they are half":        {verifiers: [5]time.Duration{3: day, 4: day}, stopped: 1},
		"nor once they are most of those up":    {verifiers: [5]time.Duration{3: day, 4: day}, stopped: 2},
		"those that stop supply no date":        {verifiers: [5]time.Duration{-day, -day}, stopped: 2, ledger: -day, refused: true},
		"most are ahead":                        {verifiers: [5]time.Duration{day, day, day}, refused: true},
		"too few are up":                        {verifiers: [5]time.Duration{3: day, 4: day}, stopped: 3},
		"too few are up, and the ledger behind": {stopped: 3, ledger: -day, refused: true},
	} {
		r := newRig(t, 5)
		r.wall = func() time.Time { return time.Unix(0, int64(today+r.clock+c.own)) }
		for i, f := range r.fleet {
			f.wrong = c.verifiers[i]
		}
		r.run(time.Second)
		for _, f := range r.fleet[:c.stopped] {
			f.silent = true
		}
		r.run(5 * time.Second)
		err := r.NoEarlier((today + r.clock + c.ledger).Milliseconds())
		require.Equal(t, c.refused, err != nil, "%s: %v", name, err)
	}
}
