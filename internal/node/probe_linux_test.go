package node_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cli"
	"regioncheck/internal/cli/probe"
)

// startProber returns the address of its metrics.
func (c *cluster) startProber() (address string) {
	address = c.host() + ":19404"
	args := []string{"probe", "watch", "wide", "--rate", "5", "--listen-ops", address,
		"--url", strings.Join(c.URLs, ","), "--ca", c.CAFile, "--api-key", c.must("probe", "setup")}
	ctx, stop := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { assert.Zero(c.t, cli.Run(ctx, args, nil, io.Discard, io.Discard)) })
	c.t.Cleanup(running.Wait)
	c.t.Cleanup(stop)
	return address
}

func scrapeProber(t require.TestingT, address string) string {
	response, err := http.Get("http://" + address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(text)
}

func TestALoadTestSavesItsChecksUnderItsOwnTenantAlone(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		c.confirm()
		key := c.must("probe", "setup")
		report := decoded[probe.Report](c, "probe", "load", "wide", "--api-key", key, "--rate", "10", "--max-rate", "12", "--step", "1s")
		require.InDelta(t, 12, report.Held, 0)
		require.Len(t, report.Steps, 2)
		require.Equal(t, 12, report.Steps[1].Confirmed)

		c.refused(1, "tenant", "probe", "load", "wide", "--api-key", c.tenantKey)
		c.refused(1, "nowhere", "probe", "load", "nowhere", "--api-key", key)
		c.refused(2, "--growth", "probe", "load", "wide", "--api-key", key, "--growth", "NaN")
		head, err := c.client(c.tenantKey).Head(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, head.Seq)

		retention := func() uint32 { return *decoded[[]api.Tenant](c, "tenants", "list")[1].RetentionDays }
		require.EqualValues(t, 1, retention())
		c.must("tenants", "set", probe.Tenant, "--retention-days", "30")
		c.must("probe", "setup")
		require.EqualValues(t, 30, retention(), "a second set-up deletes nothing")
	})
}
