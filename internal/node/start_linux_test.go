package node_test

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/load"
)

// Every quota is full, beside 2 million former servers and 512 MB of shapes.
func BenchmarkFirstVerdictAfterStartWithAFullCatalog(b *testing.B) {
	const coordinator = "coordinator-1"
	lab := labtest.Start(b, sandbox.Config{})
	dir, _ := lab.CredentialsDir(coordinator)
	id, state, err := credentials.Load(dir)
	require.NoError(b, err)
	direct := ledger.NewClient(id, slices.Collect(maps.Values(state.Cluster.Replicas)))
	defer direct.Close()
	fill := func(kind string, count, tenants int, value func(name string) string) {
		var txn ledger.Txn
		for n, size := 0, 0; n < count; n++ {
			name := rand.Text()
			key := fmt.Sprintf("%s/t%d/%s", kind, n%tenants, name)
			if kind == "fleet" {
				key = fmt.Sprintf("fleet/t%d", n)
			}
			txn.Put = append(txn.Put, ledger.KV{Key: key, Value: []byte("\x01" + value(name))})
			if size += len(txn.Put[len(txn.Put)-1].Value); size > 1<<20 || n == count-1 {
				_, err := direct.Txn(b.Context(), txn)
				require.NoError(b, err)
				txn, size = ledger.Txn{}, 0
			}
		}
	}
	same := func(value string) func(string) string { return func(string) string { return value } }
	const created = `"created":"2027-01-01T00:00:00Z"`
	site := fmt.Sprintf(`"region":"US-CO","site":"%0128d","position":{"lat":39.7,"lon":-105},"interval_seconds":300`, 0)
	server := func(name string) string {
		return fmt.Sprintf(`{"name":"%063s",%s,"key":"ed25519:%043s","stamp":"%.16s","since_ms":1798761600000}`, name, site, name, name)
	}
	fill("formerserver", 2_000_000, 1, server)
	fill("shape", 100, 1, same(`{"encoded":"`+base64.StdEncoding.EncodeToString(make([]byte, 5<<20))+`"}`))
	fill("tenant", 10_000, 1, same(`{"fresh_seconds":300,"subject_rate":200,`+created+`}`))
	fill("apikey", 50_000, 1, same(fmt.Sprintf(`{"tenant":"t0","label":"%0200d","scopes":["check"],%s}`, 0, created)))
	fill("region", 20_000, 20, same(fmt.Sprintf(`{"versions":[{"hash":"%064d",%s}],"centre":{"lat":39,"lon":-105}}`, 0, created)))
	fill("fleettoken", 20_000, 20, same(`{"id":"0","placement":{`+site+`},"uses_left":1,"expires_at":"2030-01-01T00:00:00Z"}`))
	fill("server", 250_000, 10_000, server)
	fill("fleet", 10_000, 1, same(`{}`))

	for b.Loop() {
		require.NoError(b, lab.Restart(coordinator))
		for {
			result, err := lab.Provers.One(b.Context(), load.Prover{
				Tenant: sandbox.Tenant, Region: "US-CO", Subject: rand.Text(), Kind: history.Honest, Position: labtest.Denver, Hint: true,
			})
			if require.NoError(b, err); result.Verdict != nil {
				break
			}
			time.Sleep(tick)
		}
	}
	b.ReportMetric(float64(lab.Usage(coordinator).PeakMemory>>20), "MB-peak")
}
