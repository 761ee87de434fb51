package ledger_test

import (
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack/packtest"
)

func TestAFetchedBackupIsOfTheClustersVersion(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := shipper{ledgertest.NewAt(t, 1, version.Floor), t, new(packtest.Archive)}.start()
		fetchedVersion := func() version.Cluster {
			time.Sleep(mostLost)
			tape, _ := s.fetch()
			content, err := disklog.ReadFile(tape, "/backup/backup.json")
			require.NoError(t, err)
			var manifest struct {
				Version version.Cluster `json:"version"`
			}
			require.NoError(t, json.Unmarshal(content, &manifest))
			return manifest.Version - 4
		}
		require.Equal(t, version.Floor, fetchedVersion())
		s.Finish()
		require.Equal(t, version.Newest, fetchedVersion(), "the log has the raise")
		remove(t, s.Client(), "nobody")
		awaitPurge(t, s.Cluster)
		require.Equal(t, version.Newest, fetchedVersion(), "the snapshot has it")
	})
}
