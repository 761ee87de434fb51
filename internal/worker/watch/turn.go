package watch

// A change starts again whenever another is saved first, so quick edits could keep a long list from ever being saved. A list
// that has been overtaken therefore takes the tenant's turn, and every coordinator refuses other changes until it is done.

import (
	"context"
	"crypto/rand"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

const (
	// A turn lasts for turnLeast, and turnTries times what the list's first try took. That ends it if its coordinator dies.
	turnLeast = 5 * time.Second
	turnTries = 3
	turnMost  = 2 * time.Minute
)

// turns are kept by tenant. Earlier releases ignore them.
var turns = catalog.NewKind[turn]("fleetturn").Unlisted()

type turn struct {
	ID      string `json:"id"`
	UntilMs int64  `json:"until_ms"`
}

var errListOvertaken = api.RetryLater(api.CodeUnavailable, time.Second, "another change of the tenant's servers came before the list")

// checkTurn makes a change depend on the tenant's servers, and refuses it while a list is under way. own is the change's turn, if it has one.
func (s *Service) checkTurn(tx *catalog.Tx, tenant, own string) error {
	watchers.Read(tx, tenant)
	taken, _ := turns.Read(tx, tenant)
	leftMs := taken.UntilMs - s.Catalog.SteadyMs()
	lasts := 0 < leftMs && leftMs <= (turnMost+clockSlack).Milliseconds() // Before version 2, the time can have gone back.
	if lasts && taken.ID != own || unfinished.RevisionOf(tx.Snapshot(), tenant) != 0 {
		return errUnfinished
	}
	return nil
}

// takeTurn returns the id of a turn for a list whose last try took so long.
func (s *Service) takeTurn(ctx context.Context, tenant string, took time.Duration) (string, error) {
	id := rand.Text()
	return id, s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		turns.Put(tx, tenant, turn{id, s.Catalog.SteadyMs() + min(turnLeast+turnTries*took, turnMost).Milliseconds()})
		return s.checkTurn(tx, tenant, id)
	})
}

// endTurn goes on when the list's caller has left.
func (s *Service) endTurn(ctx context.Context, tenant, id string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), turnLeast)
	defer cancel()
	_ = s.Catalog.Update(ctx, func(tx *catalog.Tx) error { // If this fails, the turn runs out.
		if taken, _ := turns.Read(tx, tenant); taken.ID == id {
			turns.Delete(tx, tenant)
		}
		return nil
	})
}
