package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/upkeep"
)

// canvassPatience is how long the peers in a force have to answer. It is less than the time for which answers count.
const canvassPatience = 2 * time.Second

// errForceVoid ends an engine whose force came to nothing, so that the next recovers as if there had been none.
var errForceVoid = errors.New("a force did not finish")

// force answers KindForce.
func (e *engine) force(c *call, request []byte) ([]byte, error) {
	var order entry.ForceOrder
	if json.Unmarshal(request, &order) != nil {
		return nil, entry.ErrInvalid
	}
	if order.HearBackup {
		found, err := e.hearBackup(c)
		if err != nil {
			return nil, err
		}
		return json.Marshal(entry.ForceReply{Backup: found})
	}
	if err := e.canvass(c, order.With); err != nil {
		return nil, err
	}
	var reply entry.ForceReply
	var refusal error
	// The operator gives up the marks that the log lacks, so the new history must be later than those, even on a clock that is behind.
	now := time.UnixMilli(max(e.clock.Read().Wall.Milliseconds(), int64(e.rollback.unmatched(true).LastHistory())+1))
	if !e.post(func() { reply, refusal = e.node.Force(order, now) }) {
		return nil, errStopped
	}
	if refusal != nil {
		return nil, fmt.Errorf("%w: %w", entry.ErrInvalid, refusal)
	}
	return json.Marshal(reply)
}

// canvass asks the peers afresh, and gives the named ones time to answer.
func (e *engine) canvass(c *call, names []string) error {
	e.post(e.node.Canvass)
	for began := time.Now(); time.Since(began) < canvassPatience; {
		quiet, err := ask(e, func() []string { return e.node.Uncanvassed(names) })
		if err != nil || len(quiet) == 0 {
			return err
		}
		if err := sleep.For(c.ctx, consensus.TickEvery); err != nil {
			return err
		}
	}
	return nil
}

// hearBackup comes before a force. It commits what the backup shows to be committed, and says how far each of the two goes.
func (e *engine) hearBackup(c *call) (found entry.BackupFinding, err error) {
	if !e.upkeep.Backup.Kept() {
		return found, nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, upkeep.ComparisonPatience)
	defer cancel()
	end, marks, err := e.upkeep.Backup.End(ctx, func() (entry.Position, error) { return ask(e, e.node.Last) })
	e.confirmMarks(marks, nil, func() {})
	found.End = end
	found.Read = err == nil
	if err != nil {
		found.Failure = err.Error()
	}
	found.Confirmed, err = ask(e, e.node.Confirmed)
	return found, err
}
