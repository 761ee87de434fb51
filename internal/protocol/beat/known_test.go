//go:build known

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

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/identity"
)

func TestKnownACutByAFirewallThatSendsResetsIsNotTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 5 * time.Second
		began, coordinator := time.Now(), new(listener)
		cfg := Config{
			Identity: new(identity.Identity), Coordinators: []string{"a"}, Log: slog.New(slog.DiscardHandler),
			Status: func() Status { return Status{Run: 1, Clock: time.Since(began)} },
		}
		cfg.Identity.Version.Hear(version.V3)
		go send(t.Context(), cfg, func(ctx context.Context, _ string) (net.Conn, error) {
			if time.Since(began) > outage {
				return coordinator.dial(ctx)
			}
			return nil, syscall.ECONNREFUSED
		})
		beats := coordinator.heard(2 * outage)
		require.NotEmpty(t, beats)
		knowntest.Fails(t, "cut-that-nobody-saw", func(t require.TestingT) { require.NotZero(t, beats[0].CutUntil) })
	})
}
