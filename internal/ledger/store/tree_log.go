package store

import (
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/protocol/tree"
)

// proofBlocks ends a page of proofs, as pageBlocks does a page of verdicts. The first proof of a
// page opens a pack for each level of the tree above a pack, and the others share most of those.
const proofBlocks = 4 * pageBlocks

// A treeLog finds a tenant's leaves and sections for one request.
type treeLog struct {
	Reads
	tenant string
	snap   *Snapshot
	rows   *cursor // of the verdicts after the snapshot's
	cost   int     // in blocks of packs
	// blocks has the leaves of the blocks that were read, by their first sequence number.
	blocks map[uint64][]tree.Leaf
}

func (l *treeLog) overlaps(span pack.Span, first, last uint64) bool {
	return span.Tenant == l.tenant && span.First <= last && first <= span.Last
}

func (l *treeLog) usePackOf(seq uint64, use func(*pack.Reader) error) error {
	for start, end := range pack.Groups(l.snap.Packs) {
		group := l.snap.Packs[start:end]
		span, _ := group[0].SpanOf(l.tenant)
		if !l.overlaps(span, seq, seq) || l.store.removals.Expired(span) {
			continue
		}
		at, err := l.locate(group, span, seq)
		if err != nil {
			return err
		}
		own, err := l.extent(&group[at], span)
		if err != nil {
			return err
		}
		if own.First <= seq && own.Last > l.store.removals.Expiry(l.tenant).UpTo {
			l.cost++
			return l.usePack(&group[at], use)
		}
	}
	return tree.ErrUnprovable
}

func (l *treeLog) Section(seq uint64) (section *tree.Section, err error) {
	err = l.usePackOf(seq, func(r *pack.Reader) error {
		encoded, err := r.Tree(l.tenant)
		if err == nil {
			section, err = tree.DecodeSection(encoded)
		}
		return err
	})
	return section, err
}

func (l *treeLog) AppendLeaves(leaves []tree.Leaf, first, last uint64) (_ []tree.Leaf, err error) {
	if first <= l.snap.heads[l.tenant].seq {
		err = l.usePackOf(first, func(r *pack.Reader) (err error) {
			leaves, err = l.packedLeaves(leaves, r, first, last)
			return err
		})
		return leaves, err
	}
	for valid := l.rows.seek(first); valid && l.rows.seq() <= last; valid = l.rows.next() {
		leaves = append(leaves, l.rows.leaf())
	}
	return leaves, l.rows.err
}

func (l *treeLog) packedLeaves(leaves []tree.Leaf, r *pack.Reader, first, last uint64) ([]tree.Leaf, error) {
	for i, block := range r.Blocks() {
		if !l.overlaps(block.Span, first, last) {
			continue
		}
		if l.blocks[block.First] == nil {
			verdicts, err := r.Read(i)
			if l.cost++; err != nil {
				return nil, err
			}
			for _, v := range verdicts {
				l.blocks[block.First] = append(l.blocks[block.First], tree.Leaf{Seq: v.Seq, Chain: v.Chain})
			}
		}
		for _, leaf := range l.blocks[block.First] {
			if first <= leaf.Seq && leaf.Seq <= last {
				leaves = append(leaves, leaf)
			}
		}
	}
	return leaves, nil
}
