package node_test

import (
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/alerttest"
	"regioncheck/internal/node"
)

func TestEveryAlertFiresOnARealScrape(t *testing.T) {
	t.Parallel()
	alerttest.Skip(t)
	c, ops := start(t, 1, 1, 4), map[string]string{}
	for _, name := range []string{"l1", "c1", "v1"} {
		c.stop(name)
		ops[name] = c.host() + ":19400"
		pair := filepath.Join(c.Credentials(name), "node.pem")
		c.runWith(name, node.Config{Credentials: c.Credentials(name), Data: c.data(name), ListenOps: ops[name], TLSCert: pair, TLSKey: pair})
	}
	c.awaitHealth()
	c.confirm()
	scraped, prober := alerttest.Scrape{}, c.startProber()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		text := scrapeProber(t, prober)
		require.Contains(t, text, "regioncheck_probe_verdicts_total")
		scraped.Add("regioncheck", "prober", text)
	}, patience, tick)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for name, address := range ops {
			response, err := http.Get("http://" + address + "/metrics")
			require.NoError(t, err)
			text, err := io.ReadAll(response.Body)
			require.NoError(t, response.Body.Close())
			require.NoError(t, err)
			require.Contains(t, string(text), "regioncheck_node_ready 1")
			scraped.Add("regioncheck", name, string(text))
		}
	}, patience, tick)
	// promtool's time begins at 0, and what this machine is short of is not under test.
	healthy := scraped.With(t, "regioncheck_node_(time|check_in_timestamp)_seconds", "0+60x1500").
		With(t, "regioncheck_ledger_disk_(free|size)_bytes", "1e9x1500").
		With(t, `regioncheck_verifiers{.*state="in_service"`, "100x1500").
		With(t, "regioncheck_region_(surrounded|anchored)", "1x1500")
	maps.DeleteFunc(healthy, func(series, _ string) bool { return strings.HasPrefix(series, "regioncheck_verifier_route_failing") })

	with := func(pattern, values string, minutes int) alerttest.Case {
		return alerttest.Case{Scrape: healthy.With(t, pattern, values), After: time.Duration(minutes) * time.Minute}
	}
	// Some series appear only with their fault. Each is made from a real one of its metric, where there is one.
	another := func(of, old, replacement, values string, minutes int) alerttest.Case {
		next := alerttest.Case{Scrape: maps.Clone(healthy), After: time.Duration(minutes) * time.Minute}
		for series := range healthy {
			if strings.HasPrefix(series, of) && strings.Contains(series, old) {
				next.Scrape[strings.Replace(series, old, replacement, 1)] = values
			}
		}
		return next
	}
	appears := func(series, values string, minutes int) alerttest.Case {
		next := alerttest.Case{Scrape: maps.Clone(healthy), After: time.Duration(minutes) * time.Minute}
		next.Scrape[series] = values
		return next
	}
	// The backup catches up between its stalls, so only one scrape in three sees it late.
	lateAtTimes := with("regioncheck_ledger_backup_age_seconds", strings.TrimSpace(strings.Repeat("20 0 0 ", 10)), 4)
	lateAtTimes.Every = 15 * time.Second
	const route = `regioncheck_verifier_route_failing{instance="c1",route="udp/ipv4",verifier="v1",cause=`
	const rising, ending = "0+600x1500", "1x5 0x20"
	alerttest.Check(t, "../../docs/operations-alerts.yml", healthy, map[string]alerttest.Case{
		"RegioncheckNoLeader":                  with("regioncheck_ledger_leader", "0x10", 1),
		"RegioncheckNoCoordinator":             with(`regioncheck_node_ready{.*"c1"`, "0x10", 1),
		"RegioncheckBudgetBurningFast":         with("regioncheck_(missed|asks)_total", rising, 3),
		"RegioncheckBudgetBurning":             {Scrape: healthy.With(t, "regioncheck_(submission_seconds_count|asks_total)", rising), After: 3 * time.Minute},
		"RegioncheckProbesMissedFast":          with(`regioncheck_probe_checks_total{.*"failed"`, "0+60x10", 3),
		"RegioncheckProbesMissed":              with(`regioncheck_probe_checks_total{.*"unmeasured"`, "0+1x20", 10),
		"RegioncheckNoReplicaToSpare":          with("regioncheck_ledger_(ready|quorum)", "2x20", 10),
		"RegioncheckNodeDown":                  with("regioncheck_node_ready", "0x10", 2),
		"RegioncheckWorkerFailing":             with("regioncheck_worker_failures_total", rising, 10),
		"RegioncheckNodeNotCheckingIn":         with("regioncheck_node_check_in_timestamp_seconds", "0x20", 10),
		"RegioncheckCertificateNotRenewed":     with("regioncheck_node_certificate_expiry_timestamp_seconds", "86400x10", 1),
		"RegioncheckPublicCertificateExpiring": with("regioncheck_node_public_certificate_expiry_timestamp_seconds", "86400x10", 1),
		"RegioncheckRefusingChecks":            another("regioncheck_asks_total", `result="ok"`, `result="overloaded"`, rising, 10),
		"RegioncheckRegionUncovered":           another("regioncheck_verdicts_total", `reason=""`, `reason="verifiers_down"`, rising, 10),
		"RegioncheckSlowVerdicts":              with(`regioncheck_submission_seconds_bucket{.*le="\+Inf"`, rising, 10),
		"RegioncheckDiskFailing":               with("regioncheck_ledger_disk_failures_total", rising, 5),
		"RegioncheckPackLost":                  with("regioncheck_ledger_lost_packs", "1x10", 5),
		"RegioncheckArchiveFailing":            with("regioncheck_ledger_archive_failing", "1x10", 5),
		"RegioncheckArchiveLate":               with("regioncheck_ledger_archive_wait_seconds", "2000x10", 1),
		"RegioncheckBackupLate":                lateAtTimes,
		"RegioncheckPurgeLate":                 with("regioncheck_ledger_pending_removals", "1x1500", 24*60),
		"RegioncheckStorageFailing":            appears(`regioncheck_ledger_storage_failures_total{instance="l1",work="pack"}`, rising, 35),
		"RegioncheckVerifierStalling":          with("regioncheck_verifier_stalls_total", rising, 5),
		"RegioncheckVerifierUnreachable":       appears(route+`"no_reply"}`, "1x10", 1),
		"RegioncheckRouteUntested":             appears(route+`"untested"}`, "1x70", 60),
		"RegioncheckFewVerifiers":              another("regioncheck_verifiers", `state="in_service"`, `state="down"`, "20x10", 2),
		"RegioncheckRegionNotSurrounded":       with("regioncheck_region_surrounded", ending, 10),
		"RegioncheckRegionHasNoVerifierInside": with("regioncheck_region_anchored", ending, 10),
		"RegioncheckFewerConfirmed":            another("regioncheck_verdicts_total", `outcome="CONFIRMED"`, `outcome="INCONCLUSIVE"`, rising, 10),
		"RegioncheckDiskFilling":               with("regioncheck_ledger_disk_free_bytes", "1x20", 10),
		"RegioncheckClockOffset":               with("regioncheck_node_time_seconds", "5+60x20", 5),
	})
}
