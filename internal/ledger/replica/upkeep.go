package replica

import (
	"math"
	"time"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/ledger/upkeep"
)

// This file is all that package upkeep sees of the engine, and the requests that go straight to it.

func (e *engine) asLedger() upkeep.Ledger {
	return upkeep.Ledger{
		Status: e.currentStatus, Linearize: e.linearize, Propose: e.propose,
		CheckSpace: func() error {
			if e.full() {
				return errFull
			}
			return nil
		},
		Space: func() upkeep.Space {
			free := e.freeSpace()
			return upkeep.Space{Room: free - min(free, reserve), WithReserve: free - min(free, leastFree)}
		},
	}
}

// freeSpace is measured at once, so that it counts a file which has just been deleted.
func (r *Replica) freeSpace() uint64 {
	usage, err := r.cfg.FS.GetDiskUsage(r.cfg.Dir)
	if err != nil {
		return math.MaxUint64
	}
	return usage.AvailBytes
}

func (e *engine) newUpkeep() *upkeep.Service {
	cfg := upkeep.Config{
		Identity: e.cfg.Identity, Log: e.cfg.Log, Failures: e.metrics.chores, DamagedRows: e.metrics.damaged, Archive: e.cfg.Archive,
		Tombstones: store.NoteKeeper{FS: e.cfg.CredentialsFS, Path: e.tombstonesPath(), Replica: e.cfg.Identity.Name},
		Erases:     e.cfg.Erases, OnlyRevokes: e.cfg.OnlyRevokes, Revokes: e.cfg.Revokes, ScrubEvery: e.cfg.ScrubEvery, PackAtPeak: e.cfg.PackAtPeak,
	}
	if e.cfg.BackupKey != nil {
		cfg.BackupKey = func() ([]byte, error) { return e.cfg.BackupKey(e.store.Scan) }
	}
	peers := upkeep.Peers{
		Links: e.peers.all, Leader: e.measured.leader, Heirs: e.measured.heirsOf, LaterLeader: e.measured.laterLeader, LeadersWord: e.leadersWord,
		ServedAt: func() time.Time { return *e.servedAt.Load() },
	}
	log := upkeep.Log{
		Entries: e.readEntries, Failed: e.failed, Repair: e.repairer.repairInTurn, ForgetDamage: e.repairer.forget,
		// Raft may still read an entry until it has been told that it is applied.
		Packable: func() (uint64, error) { return ask(e, func() uint64 { return e.reads.applied }) },
		Install: func(offer *consensus.Offer, snap *store.Snapshot) (bool, error) {
			return ask(e, func() bool { return e.node.Install(offer, snap) })
		},
	}
	return upkeep.New(e.ctx, cfg, e.store, e.clock, e.asLedger(), peers, log)
}

func (r *Replica) tombstonesPath() string {
	return r.cfg.CredentialsFS.PathJoin(r.cfg.Credentials, store.NoteFile)
}

func erasures(e *engine, _ *call, request []byte) ([]byte, error) {
	return e.upkeep.Tombstones.Exchange(request)
}

func passedOn(e *engine, _ *call, request []byte) ([]byte, error) {
	return e.upkeep.Tombstones.TakeFromCoordinator(request)
}

func awaitArchive(e *engine, c *call, _ []byte) ([]byte, error) {
	return nil, e.upkeep.TombstoneCopy.Await(c.ctx)
}

func dropArchive(e *engine, _ *call, _ []byte) ([]byte, error) { return nil, e.upkeep.DropArchive() }

// laterLeader names the leader of a history that replaces the given one, and that history, if such a leader is heard.
func (m *measurements) laterLeader(own entry.History) (string, entry.History) {
	for name, b := range m.leaders() {
		if b.View.History.Replaces(own) {
			return name, b.View.History
		}
	}
	return "", 0
}
