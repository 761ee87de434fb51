package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// A salvager purges damaged files that were moved aside. They may be the last copy of verdicts that a force gave up, so it keeps
// each sound verdict that no removal covers. What is damaged goes, and so does the catalog, since either may name an erased subject.
//
// It replaces one file at a time, so it may be cut short and run again.
type salvager struct {
	disk vfs.FS
	// ledger is the store's snapshot, which has every numbered verdict of this history that the removals cover.
	ledger   *Snapshot
	purge    pack.Purge
	removals map[removalTarget][]entry.Removal
	// The files' own record of each removal, by name, shows which verdicts came after it. A recovery gives it a new revision.
	madeAtRev   map[string]uint64
	madeAtEntry map[string]entry.Position
}

// A removalTarget is a subject's hash, or zero for all of the tenant's verdicts.
type removalTarget struct {
	tenant  string
	subject [32]byte
}

// newSalvager is for the named folder of files that were moved aside. No ledger reads those, so in doubt an erasure applies.
// An expiry applies whole only in the history that made it, since it would take all verdicts of a later one.
func (p *pass) newSalvager(folder string) *salvager {
	due := slices.Concat(p.whole(p.rev).Due, slices.DeleteFunc(p.wholeRest(p.rev).Due, func(r entry.Removal) bool {
		return r.Expiry() && !strings.HasPrefix(folder, asidePrefix(r.MadeIn))
	}))
	s := &salvager{
		disk: p.opts.FS, ledger: p.snap, purge: pack.Purge{Removals: pack.NewRemovals(due), Due: due},
		removals: map[removalTarget][]entry.Removal{}, madeAtRev: map[string]uint64{}, madeAtEntry: map[string]entry.Position{},
	}
	for _, r := range p.removals.Between(0, p.rev) {
		target := removalTarget{r.Tenant, r.Subject}
		s.removals[target] = append(s.removals[target], r)
	}
	return s
}

// removed reports whether a verdict that has no number is covered by a removal which is not known to have come before it.
func (s *salvager) removed(of removalTarget, timeMs int64, before func(*entry.Removal) bool) bool {
	covers := func(r entry.Removal) bool { return r.CoversUnnumbered(timeMs) && !before(&r) }
	return slices.ContainsFunc(s.removals[of], covers) || slices.ContainsFunc(s.removals[removalTarget{tenant: of.tenant}], covers)
}

func (s *salvager) madeBy(r *entry.Removal, rev uint64) bool {
	made, known := s.madeAtRev[r.Name()]
	return known && made <= rev
}

// folder purges what MoveAside has made.
func (s *salvager) folder(ctx context.Context, dir string) error {
	for _, step := range []struct {
		dir string
		do  func(ctx context.Context, path string) error
	}{{partsDir, s.noteRows}, {partsDir, s.rows}, {"log", s.segment}, {PacksDir, s.pack}, {"", s.other}} {
		names, err := s.disk.List(s.disk.PathJoin(dir, step.dir))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			if err := step.do(ctx, s.disk.PathJoin(dir, step.dir, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *salvager) other(_ context.Context, path string) error {
	if slices.Contains([]string{partsDir, "log", PacksDir, purgedFile}, s.disk.PathBase(path)) {
		return nil
	}
	return s.replace(path, nil)
}

// replace deletes the file if there is no content.
func (s *salvager) replace(path string, content []byte) error {
	if len(content) > 0 {
		return disklog.WriteFile(s.disk, path, content)
	}
	return errors.Join(s.disk.RemoveAll(path+".new"), s.disk.RemoveAll(path), disklog.SyncDir(s.disk, s.disk.PathDir(path)))
}

// open does nothing if the file has gone, as one that was half written does when it is written again.
func (s *salvager) open(ctx context.Context, path string, use func(*io.SectionReader) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	file, err := s.disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	stat, err := file.Stat()
	if err != nil {
		return err
	}
	return use(io.NewSectionReader(badSectors{file}, 0, stat.Size()))
}

func (s *salvager) read(ctx context.Context, path string) (content []byte, _ error) {
	err := s.open(ctx, path, func(file *io.SectionReader) error {
		content = make([]byte, file.Size())
		_, err := io.ReadFull(file, content)
		return err
	})
	return content, err
}

// badSectors gives zeros for the pages that the disk cannot read, which then fail their checksums like any damage.
type badSectors struct{ io.ReaderAt }

func (file badSectors) ReadAt(b []byte, offset int64) (int, error) {
	const page = 4096
	n, err := file.ReaderAt.ReadAt(b, offset)
	if !errors.Is(err, syscall.EIO) {
		return n, err
	}
	for n = 0; n < len(b); {
		at := offset + int64(n)
		part := b[n:min(len(b), n+page-int(at%page))]
		if read, err := file.ReaderAt.ReadAt(part, at); errors.Is(err, syscall.EIO) {
			clear(part)
		} else if err != nil {
			return n + read, err
		}
		n += len(part)
	}
	return n, nil
}

func (s *salvager) pack(ctx context.Context, path string) error {
	var purged []byte
	var stale bool
	if err := s.open(ctx, path, func(file *io.SectionReader) (err error) {
		purged, stale, err = s.purge.Salvage(ctx, s.disk.PathBase(path), file, file.Size())
		return err
	}); err != nil || !stale {
		return err
	}
	return s.replace(path, purged)
}

func (s *salvager) segment(ctx context.Context, path string) error {
	content, err := s.read(ctx, path)
	if err != nil {
		return err
	}
	if kept := disklog.Salvage(content, s.keptOf); len(kept) == 0 || !bytes.Equal(kept, content) {
		return s.replace(path, kept)
	}
	return nil
}

// keptOf returns what stays of an entry's data, or nil.
func (s *salvager) keptOf(e *raftpb.Entry) []byte {
	at := entry.Position{Term: e.GetTerm(), Index: e.GetIndex()}
	command, err := entry.DecodeCommand(e.GetData())
	switch kind := command.Kind; {
	case err != nil || e.GetType() != raftpb.EntryNormal:
		return nil
	case kind == entry.KindTxn || kind == entry.KindUnconfirmedTxn:
		command.Payload = s.removalsIn(command.Payload, at)
	case (kind.Saves() || kind.SetsAside()) && s.ledger.Term(at.Index) != at.Term: // The ledger has the others.
		command.Payload = s.savesIn(command, at)
	default:
		return nil
	}
	if len(command.Payload) == 0 {
		return nil
	}
	return command.Append(nil)
}

func (s *salvager) removalsIn(payload []byte, at entry.Position) []byte {
	txn, id, _ := entry.DecodeTxn(payload) // One that is malformed puts nothing.
	var kept entry.Txn
	for _, kv := range txn.Put {
		if name, is := strings.CutPrefix(kv.Key, entry.RemovalKind+"/"); is {
			if _, seen := s.madeAtEntry[name]; !seen {
				s.madeAtEntry[name] = at
			}
			kept.Put = append(kept.Put, kv)
		}
	}
	if len(kept.Put) == 0 {
		return nil
	}
	return kept.Append(nil, id)
}

func (s *salvager) savesIn(command entry.Command, at entry.Position) (kept []byte) {
	for rest := command.Payload; len(rest) > 0; {
		p, size, err := command.Kind.NextProposal(rest)
		if err != nil {
			break
		}
		if command.Kind == entry.KindSaveV1 || command.Kind == entry.KindUnconfirmedSaveV1 {
			p.CatalogRev = 0
		}
		if !s.removed(removalTarget{p.Tenant, entry.SubjectHash(p.Tenant, p.Subject)}, command.TimeMs, func(r *entry.Removal) bool {
			made, logged := s.madeAtEntry[r.Name()]
			return r.Rev <= p.CatalogRev || s.madeBy(r, p.CatalogRev) || logged && made.Term <= at.Term && made.Index < at.Index
		}) {
			kept = append(kept, rest[:size]...)
		}
		rest = rest[size:]
	}
	return kept
}

// keptRows returns the rows of a part whose entries of the catalog are wanted. A part that does not fit its name has none.
func (s *salvager) keptRows(ctx context.Context, path string, wanted func(entry.Entry) bool) (kept []byte, _ error) {
	content, err := s.read(ctx, path)
	if err != nil || partSum(sha256.Sum256(content)).name() != s.disk.PathBase(path) {
		return nil, err
	}
	for len(content) > 0 && err == nil {
		r := codec.NewReader(content)
		key, value := r.Bytes(), r.Bytes()
		if e, is := entryOfRow(key, value); is && wanted(e) {
			kept = appendRow(kept, key, value)
		}
		content, err = r.Rest(), r.Close()
	}
	return kept, err
}

func (s *salvager) noteRows(ctx context.Context, path string) error {
	_, err := s.keptRows(ctx, path, func(e entry.Entry) bool {
		if name, is := strings.CutPrefix(e.Key, entry.RemovalKind+"/"); is {
			s.madeAtRev[name] = e.Rev
		}
		return false
	})
	return err
}

// rows keeps the removals, and the verdicts that an earlier recovery had set aside.
func (s *salvager) rows(ctx context.Context, path string) error {
	kept, err := s.keptRows(ctx, path, func(e entry.Entry) bool {
		key := strings.Split(e.Key, "/")
		if key[0] != entry.SetAsideKind || len(key) != 4 {
			return key[0] == entry.RemovalKind
		}
		of := removalTarget{tenant: key[1]}
		subject, unnamed := hex.DecodeString(key[2])
		copy(of.subject[:], subject)
		aside, err := entry.DecodeSetAside(e.Value)
		return errors.Join(unnamed, err) == nil && !s.removed(of, aside.TimeMs, func(r *entry.Removal) bool { return s.madeBy(r, e.Rev) })
	})
	renamed := s.disk.PathJoin(s.disk.PathDir(path), partSum(sha256.Sum256(kept)).name())
	if err != nil || renamed == path {
		return err
	}
	if err := s.replace(renamed, kept); err != nil {
		return err
	}
	return s.replace(path, nil)
}
