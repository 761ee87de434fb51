package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/tree"
)

// growLeaves bounds the hashing that one request does. Only a log that has never been packed is longer.
const growLeaves = 1 << 22

// stepProofs is how many proofs make a step of package spare. Each may hash a tile.
const stepProofs = 16

// ErrTreeBehind means that a request has only brought a tree nearer to the end of its log, and should be made again.
var ErrTreeBehind = errors.New("the Merkle tree is still being built")

// treeEnds has a state for each tenant with packed verdicts.
type treeEnds map[string]tree.State

func (ends treeEnds) append(b []byte) []byte {
	return codec.AppendList(b, slices.Sorted(maps.Keys(ends)), func(b []byte, tenant string) []byte {
		return ends[tenant].Append(codec.AppendBytes(b, tenant))
	})
}

func readTreeEnds(r *codec.Reader) treeEnds {
	ends := treeEnds{}
	codec.List(r, func() string {
		tenant := string(r.Bytes())
		ends[tenant] = tree.ReadState(r)
		return tenant
	})
	return ends
}

// A windowTree is the section of a tenant's tree that follows the snapshot. It is only in memory,
// and only a request extends it, so a save does nothing for it.
type windowTree struct {
	sync.Mutex
	section *tree.Section
}

// grow extends the section to the last row, and returns a copy that no longer changes.
func (w *windowTree) grow(ctx context.Context, log *treeLog) (*tree.Section, error) {
	start := log.snap.trees[log.tenant]
	if w.section == nil {
		w.section = tree.NewSection(start)
	}
	w.section = w.section.From(start)
	rows, most := log.rows, w.section.End.Size+growLeaves
	for valid := rows.seek(w.section.End.Last.Seq + 1); valid; valid = rows.next() {
		if w.section.End.Size == most || ctx.Err() != nil {
			return nil, ErrTreeBehind
		}
		w.section.Add(rows.leaf())
	}
	return w.section.From(start), rows.err
}

// Prove answers a query about the tree of all that the tenant has saved, or returns tree.ErrUnprovable.
func (rs Reads) Prove(q entry.ProofQuery) (proofs entry.Proofs, err error) {
	s := rs.store
	known, _ := s.trees.LoadOrStore(q.Tenant, new(windowTree))
	window := known.(*windowTree)
	// The lock comes first, so that the section is ahead of neither the snapshot nor the rows.
	window.Lock()
	unlock := sync.OnceFunc(window.Unlock)
	defer unlock()
	log := &treeLog{Reads: rs, tenant: q.Tenant, snap: s.Snapshot(), blocks: map[uint64][]tree.Leaf{}}
	err = s.scanVerdicts(q.Tenant, log.snap, func(rows *cursor) error {
		// Rows are deleted only after their snapshot is published, and an iterator keeps those that it began with.
		if log.rows = rows; s.Snapshot().Index != log.snap.Index {
			return ErrTreeBehind
		}
		section, err := window.grow(rs.ctx, log)
		if unlock(); err == nil {
			proofs, err = log.prove(tree.NewProver(section, log), q)
		}
		return err
	})
	return proofs, err
}

func (l *treeLog) prove(p *tree.Prover, q entry.ProofQuery) (proofs entry.Proofs, err error) {
	if proofs.Frontier, err = p.FrontierAt(q.Frontier); err == nil {
		proofs.Consistency, err = p.Consistency(q.Old, q.Size)
	}
	for rest := q.Seqs; len(rest) > 0 && err == nil; rest = q.Seqs[len(proofs.Inclusions):] {
		if len(proofs.Inclusions) > 0 && (l.cost >= proofBlocks || l.overdue() || l.ctx.Err() != nil) {
			break
		}
		include := func(seqs []uint64) error {
			for _, seq := range seqs {
				inclusion, err := p.Inclusion(seq, q.Size)
				if proofs.Inclusions = append(proofs.Inclusions, inclusion); err != nil {
					return err
				}
			}
			return nil
		}
		// A pack's reader takes its own turns. The proof of a later verdict opens no pack.
		if n := l.unpacked(rest[:min(len(rest), stepProofs)]); n > 0 {
			err = l.inLog(func() error { return include(rest[:n]) })
		} else {
			err = include(rest[:1])
		}
	}
	return proofs, err
}

// unpacked counts the verdicts before the first that is packed.
func (l *treeLog) unpacked(seqs []uint64) (n int) {
	for n < len(seqs) && seqs[n] > l.snap.heads[l.tenant].seq {
		n++
	}
	return n
}
