package beat

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/base/sleep"
)

type slowToShake struct{ net.Conn }

func (slowToShake) HandshakeContext(ctx context.Context) error { return sleep.For(ctx, 8*time.Second) }

func TestABusyCoordinatorIsGivenOneHandshakeAndTimeToFinishIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		a := &listener{}
		cfg := Config{Coordinators: []string{"a"}, Log: slog.New(slog.DiscardHandler), Status: func() Status { return Status{Run: 1} }}
		go send(t.Context(), cfg, func(ctx context.Context, _ string) (net.Conn, error) {
			dials.Add(1)
			conn, err := a.dial(ctx)
			return slowToShake{conn}, err
		})
		assert.NotEmpty(t, a.heard(9*time.Second))
		assert.EqualValues(t, 1, dials.Load())
	})
}

func TestACoordinatorThatIsSlowToCallKeepsItsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		cfg := Config{Coordinators: []string{"a"}, Log: slog.New(slog.DiscardHandler), Status: func() Status { return Status{Run: 1} }}
		go send(t.Context(), cfg, func(context.Context, string) (net.Conn, error) {
			dials.Add(1)
			ours, theirs := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, ours) }()
			go func() {
				for sleep.For(t.Context(), 4*time.Second) == nil {
					_ = Write(ours, Call{})
				}
			}()
			return theirs, nil
		})
		time.Sleep(time.Minute)
		assert.EqualValues(t, 3, dials.Load())
	})
}

func TestCutsInARowDoNotKeepAVerifierAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &listener{}
		start(t, nil, map[string]*listener{"a": a})
		for cut := range 5 {
			a.with(func() { a.cut = true })
			time.Sleep(7 * time.Second)
			a.with(func() { a.cut = false })
			assert.NotEmpty(t, a.heard(2*time.Second), cut)
		}
	})
}
