package catalog

import (
	"context"
	"fmt"
	"strings"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/wire"
)

// setAside is written and erased by the ledger itself.
var setAside = NewBulk[entry.SetAside](entry.SetAsideKind).Unlisted()

// SetAside returns a page of a tenant's verdicts that a recovery has set aside, and the next cursor if there are more.
func (c *Catalog) SetAside(ctx context.Context, tenant, cursor string) (found []entry.SetAside, next string, err error) {
	prefix := setAside.key(tenant + "/")
	page, err := c.store.Scan(ctx, ledger.Range{From: prefix + cursor, To: prefix + ledger.LastKey})
	if err != nil {
		return nil, "", fmt.Errorf("read the catalog: %w", err)
	}
	found = make([]entry.SetAside, len(page.Entries))
	for i, e := range page.Entries {
		if found[i], err = entry.DecodeSetAside(e.Value); err != nil {
			return nil, "", err
		}
	}
	return found, strings.TrimPrefix(page.Next, prefix), nil
}

// IsSetAside reports whether a recovery has set aside a verdict of the challenge.
func (c *Catalog) IsSetAside(ctx context.Context, tenant, subject string, id wire.ChallengeID) (bool, error) {
	_, found, err := setAside.Get(ctx, c, entry.SetAsideName(tenant, subject, id))
	return found, err
}
