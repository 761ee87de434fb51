package node

import (
	"context"
	"fmt"
	"time"

	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
)

// A datedLedger keeps a coordinator from using or storing a date from the future.
type datedLedger struct {
	*ledger.Client
	// noLater is roster.Roster.NoLater.
	noLater func(dateMs int64) (int64, error)
}

// NowMs returns the ledger's time, or the verifiers' if that is well before it.
func (d datedLedger) NowMs() int64 {
	nowMs, _ := d.noLater(d.Client.NowMs())
	return nowMs
}

// Head refuses a head that must not be signed.
func (d datedLedger) Head(ctx context.Context, tenant string) (ledger.Head, error) {
	head, err := d.Client.Head(ctx, tenant)
	if _, ahead := d.noLater(head.TimeMs); ahead != nil {
		return ledger.Head{}, web.Unavailable(ahead.Error())
	}
	return head, err
}

// Txn refuses to change the catalog while this machine's clock is far from the ledger's. The coordinator would issue
// certificates that have expired, or that nobody accepts yet.
func (d datedLedger) Txn(ctx context.Context, txn ledger.Txn) (uint64, error) {
	if off := time.Since(time.UnixMilli(d.NowMs())).Abs(); off > identity.Backdate {
		return 0, web.Unavailable(fmt.Sprintf("this coordinator's clock is %v from the ledger's or the verifiers': set it", off.Round(time.Hour)))
	}
	return d.Client.Txn(ctx, txn)
}
