package main

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

const (
	linked = "checkpoints that the commands linked"
	forked = "checkpoints that the commands showed as a fork"
)

// A tree is the Merkle tree of docs/checkpoints.md, made from a tenant's final log. If every checkpoint that was
// served has one of its roots, each is consistent with every later one.
type tree struct {
	stored []tlog.Hash
	size   int64
	origin string // of the first note that was judged
}

func leafHash(seq uint64, chain string) tlog.Hash {
	hash, _ := hex.DecodeString(chain) // judgeLogs has the chain
	return tlog.RecordHash(slices.Concat(binary.BigEndian.AppendUint64([]byte{1}, seq), hash))
}

func (t *tree) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, i := range indexes {
		hashes = append(hashes, t.stored[i])
	}
	return hashes, nil
}

func (t *tree) add(seq uint64, chain string) {
	hashes, _ := tlog.StoredHashesForRecordHash(t.size, leafHash(seq, chain), t) // ReadHashes cannot fail
	t.stored, t.size = append(t.stored, hashes...), t.size+1
}

// root gives zeros for a size that the tree never had.
func (t *tree) root(size int64) (root tlog.Hash) {
	if 0 <= size && size <= t.size {
		root, _ = tlog.TreeHash(size, t)
	}
	return root
}

// parseNote gives a size of -1 if the text is no checkpoint.
func parseNote(text string) (origin string, size int64, root tlog.Hash) {
	var encoded string
	_, err := fmt.Sscanf(text, "%s\n%d\n%s\n", &origin, &size, &encoded)
	root, bad := tlog.ParseHash(encoded)
	if err != nil || bad != nil {
		size = -1
	}
	return origin, size, root
}

// judgeNote checks a signed checkpoint. With beforeLoss it may go on beyond log, which is then what was kept.
func (f *findings) judgeNote(r read, text string, log []*saved, beforeLoss bool, floor uint64) {
	t := f.trees[r.Tenant]
	origin, size, root := parseNote(text)
	var verifiers []note.Verifier
	for _, k := range f.Keys {
		key, _ := note.NewEd25519VerifierKey(origin, publicKey(k.X))
		if verifier, err := note.NewVerifier(key); err == nil && f.endorses(k) {
			verifiers = append(verifiers, verifier)
		}
	}
	if t.origin == "" {
		t.origin = origin
	}
	if _, err := note.Open([]byte(text), note.VerifierList(verifiers...)); err != nil || origin != t.origin || !strings.HasSuffix(origin, "/"+r.Tenant) {
		f.breaks("4 a checkpoint is signed for its tenant's log", "%s: %q: %v", r.Tenant, text, err)
	}
	switch {
	case beforeLoss && size > int64(len(log)):
	case size < 0 || size > t.size || root != t.root(size):
		f.breaks("4 every checkpoint is of one history", "%s: a %s at %d had %q", r.Tenant, r.Kind, r.Sent, text)
	case size < int64(seek(log, floor+1)):
		f.breaks("4 a checkpoint holds every returned verdict", "%s: a %s had %d after %d was given", r.Tenant, r.Kind, size, floor)
	}
}

func (f *findings) judgeCheckpoint(r read, log []*saved, beforeLoss bool, floor uint64) {
	c := r.Checkpoint
	f.judgeNote(r, c.Note, log, beforeLoss, floor)
	_, size, root := parseNote(c.Note)
	head := f.open(c.Head.Token)
	if size != c.Size || root != c.Root || 0 < size && size <= int64(len(log)) && (head.Seq != log[size-1].Seq || head.Chain != log[size-1].Chain) {
		f.breaks("4 every checkpoint is of one history", "%s: the head at %d, and the size %d, came with %q", r.Tenant, head.Seq, c.Size, c.Note)
	}
}

// judgeTreeProof requires a proof that fits the final tree. Only a loss excuses it, or a verdict that a loss took.
func (f *findings) judgeTreeProof(r read) {
	p, t, log := r.Proof, f.trees[r.Tenant], f.logs[r.Tenant]
	i := seek(log, p.Seq)
	gone := r.Kind == readInclusion && (i == len(log) || log[i].Seq != p.Seq || int64(i) >= p.Size)
	if f.lossBetween(p.Since, r.Ended) || gone && !r.ok() && len(f.Losses) > 0 {
		return
	}
	held := r.ok() && !gone
	if held && r.Kind == readConsistency {
		held = tlog.CheckTree(p.Hashes, p.Size, t.root(p.Size), p.Old, t.root(p.Old)) == nil
	} else if held {
		held = p.Index == int64(i) && (i == 0 || p.PreviousChain == log[i-1].Chain) &&
			tlog.CheckRecord(p.Hashes, p.Size, t.root(p.Size), p.Index, leafHash(p.Seq, log[i].Chain)) == nil
	}
	if !held {
		f.breaks("4 a proof fits the log", "%s: %s: %+v: %+v", r.Tenant, r.Kind, r.reply, *p)
	}
}

// judgeLinks requires that the commands link a checkpoint whose verdicts were all kept, and call any other a fork.
func (f *findings) judgeLinks() {
	const forkExit = 3
	for _, l := range f.Links {
		_, size, root := parseNote(l.Note)
		switch kept := root == f.trees[l.Tenant].root(size); {
		case kept && l.Exit == 0:
			f.seen[linked]++
		case !kept && l.Exit == forkExit:
			f.seen[forked]++
		default:
			f.breaks("4 the commands tell a fork from one history", "%s at %d, kept %v: exit %d: %s", l.Tenant, size, kept, l.Exit, l.Failure)
		}
	}
}
