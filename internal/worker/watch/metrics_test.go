package watch

import (
	"fmt"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/alerttest"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/wire"
)

func TestEveryAlertFiresOnARealScrape(t *testing.T) {
	alerttest.Skip(t)
	r := newRig(t)
	scrape := func() alerttest.Scrape {
		var metrics []byte
		require.NoError(t, r.tenant.Do(t.Context(), http.MethodGet, "/v1/fleet/metrics", nil, &metrics))
		return alerttest.Scrape{}.Add("regioncheck-fleet", "c1", string(metrics))
	}
	r.enrol("stopped")
	r.check("stopped", honest)
	healthy := scrape()
	r.serve(3 * interval)
	for i := range 25 {
		r.enrol(fmt.Sprint("s", i))
		r.check(fmt.Sprint("s", i), honest)
	}
	pueblo := geo.Point{Lat: 38.25, Lon: -104.61}
	r.enrol("abroad", "away", "copied", "shared", "slow")
	r.change("shared", api.ServerChange{Position: (*api.Point)(&pueblo)})
	r.check("shared", attempt{at: &pueblo, access: 3 * time.Millisecond})
	r.check("abroad", casper)
	r.check("away", cheyenne)
	r.check("copied", casper)
	r.check("copied", honest)
	r.check("slow", attempt{access: 3 * time.Millisecond, lie: func(_ int, report *wire.Report) { report.Addr = netip.MustParseAddr("192.0.2.9") }})
	troubled := scrape()
	r.fail(interval)

	alerttest.Check(t, "../../../docs/cobalt-alerts.yml", healthy, map[string]alerttest.Case{
		"ServerOutsideItsCountry":          {Scrape: troubled},
		"ServerNotAtItsSite":               {Scrape: troubled},
		"KeyInTwoPlaces":                   {Scrape: troubled},
		"SitesShareAnAddress":              {Scrape: troubled},
		"ServersUnconfirmed":               {Scrape: troubled, After: 15 * time.Minute},
		"ServersSilent":                    {Scrape: troubled, After: 5 * time.Minute},
		"ServersUnprovableAtAProvableSite": {Scrape: troubled, After: 6 * time.Hour},
		"RegioncheckOutage":                {Scrape: scrape(), After: 10 * time.Minute},
	})
}

func TestAMistypedLabelDoesNotScrapeAllServers(t *testing.T) {
	r := newRig(t)
	r.enrol("theirs")
	var metrics []byte
	require.NoError(t, r.tenant.Do(t.Context(), http.MethodGet, "/v1/fleet/metrics?label=acme", nil, &metrics))
	require.NotContains(t, string(metrics), denver.Site)
	refusedWith(t, api.CodeBadRequest, r.tenant.Do(t.Context(), http.MethodGet, "/v1/fleet/metrics?labels=acme", nil, &metrics))
}
