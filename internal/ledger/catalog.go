package ledger

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// Txn changes the catalog, all or nothing, and returns the new revision.
func (c *Client) Txn(ctx context.Context, txn Txn) (uint64, error) {
	var id entry.TxnID
	rand.Read(id[:])
	request := txn.Append(nil, id)
	if _, _, err := entry.DecodeTxn(request); err != nil {
		return 0, err
	}
	reply, err := c.call(ctx, rpc.KindTxn, request)
	if err != nil {
		return 0, err
	}
	return rpc.DecodeNumber(reply)
}

// Scan returns the first page of a range of the catalog. It may be empty and still have a Next.
func (c *Client) Scan(ctx context.Context, r Range) (Rows, error) {
	reply, err := c.call(ctx, rpc.KindScan, rpc.EncodeRange(r))
	if err != nil {
		return Rows{}, err
	}
	return rpc.DecodeRows(reply)
}

// Changes returns what the catalog gained and lost after a revision, apart from keys with a
// prefix in skip. If the revision is the latest, it waits for another for as long as given.
func (c *Client) Changes(ctx context.Context, afterRev uint64, wait time.Duration, skip ...string) (Changes, error) {
	var all Changes
	for request := (rpc.ChangesRequest{After: afterRev, Wait: wait, Skip: skip}); ; {
		reply, err := c.call(ctx, rpc.KindChanges, request.Encode())
		if err != nil {
			return Changes{}, err
		}
		page, more, err := rpc.DecodeChanges(reply)
		if err != nil {
			return Changes{}, err
		}
		if page.Full {
			// The pages of a scan are of different moments. The changes since it began make them one.
			all, more = page, page.Rev != 0
			if all.Put, err = c.scanAll(ctx, skip, more); err != nil {
				return Changes{}, err
			}
		} else {
			all = merge(all, page)
		}
		if !more {
			return all, nil
		}
		request = rpc.ChangesRequest{After: page.Rev, Skip: skip}
	}
}

func (c *Client) scanAll(ctx context.Context, skip []string, more bool) (all []Entry, err error) {
	for r := (Range{To: LastKey, Skip: skip}); more; more = r.From != "" {
		page, err := c.Scan(ctx, r)
		if err != nil {
			return nil, err
		}
		all, r.From = append(all, page.Entries...), page.Next
	}
	return all, nil
}

// merge lays a page over those before. A key that changed between them is in both.
func merge(all, page Changes) Changes {
	newer := map[string]bool{}
	for _, e := range page.Put {
		newer[e.Key] = true
	}
	for _, key := range page.Deleted {
		newer[key] = true
	}
	all.Rev = page.Rev
	all.Put = append(slices.DeleteFunc(all.Put, func(e Entry) bool { return newer[e.Key] }), page.Put...)
	if !all.Full {
		all.Deleted = append(slices.DeleteFunc(all.Deleted, func(key string) bool { return newer[key] }), page.Deleted...)
	}
	return all
}
