package pack

import (
	"crypto/sha256"
	"slices"

	"regioncheck/internal/base/codec"
)

// A treeSum is the hash of what a pack holds of one tenant's Merkle tree.
type treeSum struct {
	tenant string
	sum    [32]byte
}

func appendTreeSum(b []byte, t treeSum) []byte {
	return append(codec.AppendBytes(b, t.tenant), t.sum[:]...)
}

func readTreeSum(r *codec.Reader) treeSum {
	t := treeSum{tenant: string(r.Bytes())}
	r.Fill(t.sum[:])
	return t
}

// SetTree adds the section of a tenant's Merkle tree that goes with its verdicts.
func (w *Writer) SetTree(tenant string, section []byte) {
	w.dir.trees, w.trees = append(w.dir.trees, treeSum{tenant, sha256.Sum256(section)}), append(w.trees, section)
}

// Tree returns what SetTree was given, or nil.
func (r *Reader) Tree(tenant string) ([]byte, error) {
	i := slices.IndexFunc(r.trees, func(t treeSum) bool { return t.tenant == tenant })
	if i < 0 {
		return nil, nil
	}
	section, err := r.part(r.partCount() - len(r.trees) + i)
	if err == nil && sha256.Sum256(section) != r.trees[i].sum {
		return nil, ErrAltered
	}
	return section, err
}

func (r *Reader) checkTrees() error {
	for _, t := range r.trees {
		if _, err := r.Tree(t.tenant); err != nil {
			return err
		}
	}
	return nil
}
