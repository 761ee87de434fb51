package install

import (
	"context"
	"log/slog"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/worker/watch"
)

// CountWatched is a restore's BeforeRemovals. It counts watched servers' verdicts, so that statements stay as they were once those
// are erased or have expired. What it cannot count is stated as unrecorded, which is no reason to stop a restore.
func CountWatched(ctx context.Context, content *backup.Content) {
	err := watch.StoreProgress(ctx, watch.Config{Ledger: storedLedger{content: content}, Catalog: catalog.New(content), Log: slog.Default()})
	if err != nil {
		slog.Warn("cannot count watched servers' verdicts before some are removed, so statements may list that time as unrecorded: "+
			"if there is an archive, restore again with --archive", "error", err)
	}
}

// storedLedger is as much of a ledger as counting needs.
type storedLedger struct {
	watch.Ledger
	content *backup.Content
}

func (s storedLedger) Head(_ context.Context, tenant string) (ledger.Head, error) {
	return s.content.Head(tenant)
}

func (s storedLedger) Read(_ context.Context, query ledger.Query) (ledger.Page, error) {
	return s.content.Read(query)
}

func (s storedLedger) NowMs() int64 { return s.content.NowMs() }

func (s storedLedger) Now() ledger.Instant { return ledger.Instant{Ms: s.NowMs()} }
