package ledgerbench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/archive"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/ledger/shipping"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// backupSecret stands for a keyring's, since the benchmark's catalog has none.
var backupSecret = make([]byte, 32)

// shipBackups has a replica keep a backup in its archive, and say whenever that is older than it has been.
func shipBackups(ctx context.Context, cfg *replica.Config) {
	metrics := prometheus.NewRegistry()
	cfg.Metrics = metrics
	cfg.BackupKey = func(replica.Scan) ([]byte, error) { return keyring.ReaderKey(backupSecret) }
	go func() {
		for oldest := 0.0; sleep.For(ctx, time.Second/4) == nil; {
			families, _ := metrics.Gather() // It gives what it can.
			for _, family := range families {
				if age := family.GetMetric()[0].GetGauge().GetValue(); family.GetName() == "regioncheck_ledger_backup_age_seconds" && age > oldest {
					oldest = age
					fmt.Fprintf(os.Stderr, "  the backup has been up to %.0f s behind\n", age)
				}
			}
		}
	}()
}

// recover kills the replicas, and times the making of a new one from the archive.
func (b *bench) recover(ctx context.Context) error {
	b.stop()
	bucket, err := archive.New(os.Getenv("TEST_ARCHIVE"))
	if err != nil {
		return err
	} else if bucket == nil {
		return shipping.ErrNone
	}
	id, err := identity.Load(filepath.Join(b.dir, names[0]+".credentials"))
	if err != nil {
		return err
	}
	folder, quietly, began := filepath.Join(b.dir, "fetched"), func(_, _ uint64) {}, time.Now()
	if _, err := backup.Fetch(ctx, bucket, shipping.Trust{Secrets: [][]byte{backupSecret}, Signers: id.Signers()}, vfs.Default, folder, quietly); err != nil {
		return err
	}
	fetching := time.Since(began)
	to := backup.Target{FS: vfs.Default, Dir: filepath.Join(b.dir, "restored"), Replica: entry.Replica{Name: id.Name, Addr: b.addrs[0]}, Archive: bucket}
	restored, err := backup.Restore(ctx, vfs.Default, folder, to, quietly)
	if err == nil {
		fmt.Printf("  fetched in %.1f s, and restored %d of %d verdicts in %.1f s\n", fetching.Seconds(), restored.Verdicts, b.saved.Load(), (time.Since(began) - fetching).Seconds())
	}
	return err
}
