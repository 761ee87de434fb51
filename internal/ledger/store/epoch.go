package store

import (
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/steady"
)

var survivorsRecorded = version.Since(version.V4, "epochs that say whether a replica ran through their start")

// applyEpoch starts an epoch. From cluster version 2 on, it also records in the catalog what the date did.
func (s *Store) applyEpoch(batch *pebble.Batch, next *Applied, command entry.Command) error {
	epoch, err := entry.DecodeEpoch(command)
	if err != nil {
		return err
	}
	begins := next.Epoch == 0 && !epoch.Unconfirmed && next.History.Floor() > 0
	if !epoch.Unconfirmed {
		next.Epoch = epoch.ID
	}
	next.jumpDue = next.jumpDue || epoch.AfterLoss
	next.TimeMs = command.TimeMs
	set(batch, numberKey(tableEpoch, next.Index), nil)

	lastMs := s.Applied().TimeMs
	if command.Kind == entry.KindEpochV1 || lastMs == 0 {
		return nil
	}
	if epoch.Measured { // Otherwise it may be a date from before an unconfirmed leap.
		lastMs = max(lastMs, epoch.LastMs)
	}
	step := steady.Between(epoch.ID, lastMs, epoch.Measured, command.TimeMs)
	step.RanThrough = epoch.Measured && survivorsRecorded.On(next.Version)
	if step.Leaps() {
		if step.Heads, err = s.lastNumbers(); err != nil {
			return err
		}
	}
	if begins {
		if err := s.noteBeginning(&step, next.History); err != nil {
			return err
		}
	}
	row, err := step.KV(next.Rev + 1)
	if err != nil {
		return err
	}
	_, err = s.change(batch, next, entry.Txn{Put: []entry.KV{row}})
	return err
}

// noteBeginning records what a history starts from. Numbers cannot say that later, since a wrong clock may have sized a jump.
func (s *Store) noteBeginning(step *steady.Step, history entry.History) (err error) {
	step.Begins, step.Chains = history, map[string][32]byte{}
	if step.Heads, err = s.lastNumbers(); err != nil {
		return err
	}
	for tenant := range step.Heads {
		head, err := s.Head(tenant)
		if err != nil {
			return err
		}
		step.Chains[tenant] = head.Chain
	}
	return nil
}

// beginnings returns the steps that began histories, in order.
func (s *Store) beginnings() (steps []steady.Step, err error) {
	err = s.eachOfKind(steady.Kind, func(e entry.Entry) error {
		step, err := steady.Decode(e.Value)
		if step.Begins != 0 {
			steps = append(steps, step)
		}
		return err
	})
	return steps, err
}

// lastNumbers returns the number of each tenant's last verdict.
func (s *Store) lastNumbers() (map[string]uint64, error) {
	var tenants []string
	err := s.steadily(func(snap *Snapshot) error {
		tenants = slices.Collect(maps.Keys(snap.heads))
		return scan(s.index, []byte{tableRun}, []byte{tableRun + 1}, func(runs *pebble.Iterator) error {
			for runs.First(); runs.Valid(); {
				r := codec.NewReader(runs.Key()[1:])
				tenant := string(r.Bytes())
				tenants = append(tenants, tenant)
				runs.SeekGE(tenantKey(nil, tableRun, tenant, math.MaxUint64))
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	numbers := map[string]uint64{}
	for _, tenant := range tenants {
		head, err := s.Head(tenant)
		if err != nil {
			return nil, err
		}
		if head.Seq != 0 {
			numbers[tenant] = head.Seq
		}
	}
	return numbers, nil
}
