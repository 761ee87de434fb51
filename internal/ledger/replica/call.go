package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

const (
	// maxPages bounds the large replies that one connection's readers of a lane take at once.
	maxPages = 4
	// maxLookups is the same for look-ups in packs, which mostly wait for the archive. While they do, extraLookups more may begin.
	maxLookups, extraLookups = 16, 48
	// maxFound is the same for look-ups that wait only for the link. A caller who leaves while its reply is paced wastes that share.
	maxFound = 2
	// pageWait keeps reads from piling up to maxRequests behind a few that wait for the archive.
	pageWait = 9 * time.Second
	// A lane is served in order while its waits are under these. A page's reader gives up after 10 s, and a look-up's after 1.5.
	pagesInOrder, lookupsInOrder = 3 * time.Second, 400 * time.Millisecond
)

// A lane keeps one kind of reader from waiting for another. Each tenant has its own, and the rest have no tenant.
type lane struct{ kind, tenant string }

var (
	// Checks stop if a coordinator's copy of the catalog is late.
	changesLane = lane{kind: "changes"}
	scanLane    = lane{kind: "scans"}
	// A lookup does not say whose it is.
	lookupLane = lane{kind: "lookups"}
	// The reply to a look-up that needed no pack waits only for the link.
	foundLane = lane{kind: "found"}
)

func (l lane) newPlaces() *places {
	switch l {
	case lookupLane:
		return &places{free: maxLookups, extra: extraLookups, tooLong: lookupsInOrder}
	case foundLane:
		return &places{free: maxFound, tooLong: lookupsInOrder}
	}
	return &places{free: maxPages, tooLong: pagesInOrder}
}

// A call is one request's hold on its connection.
type call struct {
	// ctx ends when the caller leaves.
	ctx context.Context
	// from names the node at the other end.
	from string
	// lanes has the connection's *places for each, with one for each large reply that is being made or sent.
	lanes *sync.Map
	held  *places
	// throttled is the lane in whose turn the reply waits for the link. With none it goes at once.
	throttled lane
	// page is what the reply holds, if its reader goes on from wherever it ends.
	page entry.Page
	// attested says that the handler has waited for all that the reply shows to be attested.
	attested bool
	// marks has the ledger's, once the request has been carried out.
	marks []entry.Mark
}

var errNoPage = errors.New("the ledger is busy with other reads, which may be waiting for the archive")

// holdPage waits for room for a large reply. It is given back by dropPage, or once the reply is sent.
func (c *call) holdPage(in lane) error { return c.holdPageSince(in, time.Now()) }

// holdPageSince counts the caller's wait from an earlier time.
func (c *call) holdPageSince(in lane, since time.Time) error {
	known, _ := c.lanes.LoadOrStore(in, in.newPlaces())
	pages, _ := known.(*places)
	ctx, cancel := context.WithTimeout(c.ctx, pageWait)
	defer cancel()
	if !pages.take(ctx, since) {
		return errNoPage
	}
	c.held = pages
	return nil
}

func (c *call) dropPage() {
	if c.held != nil {
		c.held.giveBack()
	}
	c.held = nil
}

// fit shortens a page that was made for a much wider link than its turn finds. A few such pages would take all of the
// reads' share for longer than the readers behind them wait.
func (c *call) fit(reply []byte, room int) []byte {
	if len(reply) <= 2*room || len(c.page.Saved) < 2 {
		return reply
	}
	kept := c.page.Saved[:max(1, len(c.page.Saved)*room/len(reply))]
	return rpc.EncodePage(entry.Page{Saved: kept, Next: kept[len(kept)-1].Seq, More: true})
}
