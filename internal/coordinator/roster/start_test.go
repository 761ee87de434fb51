package roster

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/coordinator/witness"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
	"regioncheck/internal/protocol/beat"
)

// silentPeer takes connections and never answers. It tells when each came.
func silentPeer(t *testing.T) (addr string, asked chan time.Time) {
	t.Helper()
	l, err := sockets.Default.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	asked = make(chan time.Time, 100)
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			asked <- time.Now()
			context.AfterFunc(t.Context(), func() { _ = conn.Close() })
		}
	}()
	return l.Addr().String(), asked
}

// startBesideASilentPeer has five verifiers, of which the last two are silent.
func startBesideASilentPeer(t *testing.T) (_ *rig, asked chan time.Time) {
	t.Helper()
	peer, asked := silentPeer(t)
	r := coldRig(t, 5)
	r.become(identitytest.New(t).Issue(identity.Coordinator, "c1"), &marks{})
	r.SetCoordinators([]string{peer})
	born := time.Now().Add(-r.clock)
	r.now = func() time.Duration { return time.Since(born) } // Questions read it in goroutines of their own.
	r.fleet[3].silent, r.fleet[4].silent = true, true
	return r, asked
}

// step lets a tick pass for the questions too.
func (r *rig) step() {
	time.Sleep(tick)
	r.run(tick)
}

func (r *rig) comeAfter(f *fake, late time.Duration) {
	for range late / tick {
		r.step()
	}
	f.silent = false
	for !f.view.Load().present {
		r.step()
	}
}

func TestAStartWaitsForASilentCoordinatorAndASilentVerifierAtOnce(t *testing.T) {
	for name, late := range map[string]time.Duration{"the rest come together": 0, "one comes late": 700 * time.Millisecond} {
		simtest.Run(t, name, func(t *testing.T) {
			r, asked := startBesideASilentPeer(t)
			r.comeAfter(r.fleet[3], late)
			lastCame := time.Now()
			for !r.Ready() {
				r.step()
			}
			require.Less(t, time.Since(lastCame), gracePeriodQuiet+2*beat.Interval)

			var lastAsked time.Time
			for len(asked) > 0 {
				lastAsked = <-asked
			}
			require.False(t, lastAsked.Before(lastCame), "the question covers every verifier that came")
			require.GreaterOrEqual(t, time.Since(lastAsked), witness.AskLimit-time.Millisecond, "the peer has its whole time, less the network's")
		})
	}
}

// A peer may come into reach with the last verifier, and be the only one to know that it was cut off.
func TestAnEarlyQuestionThatTimesOutCostsThePeerNoneOfItsTime(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		r, _ := startBesideASilentPeer(t)
		r.comeAfter(r.fleet[3], 700*time.Millisecond)
		r.comeAfter(r.fleet[4], 700*time.Millisecond)
		lastCame := time.Now()
		for !r.Ready() {
			r.step()
		}
		require.GreaterOrEqual(t, time.Since(lastCame), witness.AskLimit-2*tick)
	})
}
