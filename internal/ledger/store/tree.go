package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/tree"
)

// growLeaves bounds the hashing that one request does. Only a log that has never been packed is longer.
const growLeaves = 1 << 22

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
	for rows.SeekGE(verdictKey(nil, log.tenant, w.section.End.Last.Seq+1)); rows.Valid(); rows.Next() {
		leaf, err := log.leaf()
		if err != nil {
			return nil, err
		} else if w.section.End.Size == most || ctx.Err() != nil {
			return nil, ErrTreeBehind
		}
		w.section.Add(leaf)
	}
	return w.section.From(start), rows.Error()
}

// withProver gives use a prover for the tree of all that the tenant has saved.
func (s *Store) withProver(tenant string, use func(*tree.Prover, *treeLog) error) error {
	known, _ := s.trees.LoadOrStore(tenant, new(windowTree))
	window := known.(*windowTree)
	// The lock comes first, so that the section is ahead of neither the snapshot nor the rows.
	window.Lock()
	unlock := sync.OnceFunc(window.Unlock)
	defer unlock()
	log := &treeLog{store: s, tenant: tenant, snap: s.Snapshot(), blocks: map[uint64][]tree.Leaf{}}
	return s.scanVerdicts(tenant, log.snap, func(rows *pebble.Iterator) error {
		// Rows are deleted only after their snapshot is published, and an iterator keeps those that it began with.
		if log.rows = rows; s.Snapshot().Index != log.snap.Index {
			return ErrTreeBehind
		}
		section, err := window.grow(s.opts.Context, log)
		if unlock(); err != nil {
			return err
		}
		return use(tree.NewProver(section, log), log)
	})
}

// Checkpoint returns the end of a tenant's chain with its tree.
func (s *Store) Checkpoint(tenant string) (c entry.Checkpoint, err error) {
	if c.Head, err = s.Head(tenant); err != nil {
		return c, err
	}
	err = s.withProver(tenant, func(p *tree.Prover, _ *treeLog) (err error) {
		c.Tree, err = p.HeadAt(c.Head.Seq)
		return err
	})
	return c, err
}

// Prove answers a query, or returns tree.ErrUnprovable.
func (s *Store) Prove(q entry.ProofQuery) (proofs entry.Proofs, err error) {
	err = s.withProver(q.Tenant, func(p *tree.Prover, log *treeLog) (err error) {
		if proofs.Consistency, err = p.Consistency(q.Old, q.Size); err != nil {
			return err
		}
		for _, seq := range q.Seqs {
			inclusion, err := p.Inclusion(seq, q.Size)
			if proofs.Inclusions = append(proofs.Inclusions, inclusion); err != nil || log.cost >= proofBlocks {
				return err
			}
		}
		return nil
	})
	return proofs, err
}
