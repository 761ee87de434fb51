package beat

import (
	"context"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/identity"
)

func TestAVerifierTellsOfATimeInWhichItReachedNoCoordinatorsMachine(t *testing.T) {
	const outage = 5 * time.Second
	for name, c := range map[string]struct {
		refuses string
		cut     bool
	}{
		"both are silent":  {"", true},
		"one is only down": {"b", false},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, listeners := time.Now(), map[string]*listener{"a": {}, "b": {}}
			cfg := Config{
				Identity: new(identity.Identity), Coordinators: []string{"a", "b"}, Log: slog.New(slog.DiscardHandler),
				Status: func() Status { return Status{Run: 1, Clock: time.Since(began)} },
			}
			cfg.Identity.Version.Hear(version.Floor)
			go send(t.Context(), cfg, func(ctx context.Context, addr string) (net.Conn, error) {
				switch {
				case time.Since(began) > outage:
					return listeners[addr].dial(ctx)
				case addr == c.refuses:
					return nil, syscall.ECONNREFUSED
				}
				<-ctx.Done()
				return nil, ctx.Err()
			})
			beats := listeners["a"].heard(2 * outage)
			require.NotEmpty(t, beats, name)
			for _, b := range beats {
				if !c.cut {
					require.Zero(t, b.CutUntil, name)
					continue
				}
				require.Greater(t, b.CutUntil, outage-dialEvery, name)
				require.Less(t, b.CutUntil, beats[0].Clock, "later passes count")
			}
		})
	}
}
