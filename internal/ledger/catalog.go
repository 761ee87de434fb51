package ledger

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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
			if !more {
				return all, nil
			}
			if all.Put, err = c.scanAll(ctx, skip); err != nil {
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

// scansAtOnce is how many reads a copy of the whole catalog may have under way.
const scansAtOnce = 8

// scanAll reads every key. It cannot know how they are spread, so after each page it guesses: the keys that begin as all of
// that page's did are some pages more, and another reader, if one is free, takes those after them.
func (c *Client) scanAll(ctx context.Context, skip []string) ([]Entry, error) {
	var mu sync.Mutex
	pages := map[string][]Entry{} // by where each begins
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(scansAtOnce)
	var read func(r Range) error
	read = func(r Range) error {
		for {
			page, err := c.Scan(ctx, r)
			mu.Lock()
			pages[r.From] = page.Entries
			mu.Unlock()
			if err != nil || page.Next == "" {
				return err
			}
			rest := Range{From: sharedStart(r.From, page.Next) + LastKey, To: r.To, Skip: skip}
			if page.Next < rest.From && rest.From < rest.To && readers.TryGo(func() error { return read(rest) }) {
				r.To = rest.From
			}
			r.From = page.Next
		}
	}
	readers.Go(func() error { return read(Range{To: LastKey, Skip: skip}) })
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	var inOrder [][]Entry
	for _, from := range slices.Sorted(maps.Keys(pages)) {
		inOrder = append(inOrder, pages[from])
	}
	return slices.Concat(inOrder...), nil
}

func sharedStart(a, b string) string {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:n]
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
