package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/protocol/tree"
	"regioncheck/internal/protocol/wire"
)

const (
	// DefaultWindow is how many bytes of the log are kept before any is packed.
	DefaultWindow = 2 << 30
	// mostPacked is how many bytes of the log go into one pack.
	mostPacked = 256 << 20
)

func (o *Options) window() uint64 { return cmp.Or(o.Window, DefaultWindow) }

func (o *Options) packBytes() uint64 { return min(o.window()/4, mostPacked) }

// PackBytes returns how many bytes of the log go into one pack.
func (s *Store) PackBytes() uint64 { return s.opts.packBytes() }

// Backlog returns how many packs' worth the log is longer than so many windows. A pack is due at one beyond one window.
func (s *Store) Backlog(windows int) float64 {
	packed := s.Snapshot().logBytes
	return (float64(s.Applied().logBytes-packed) - float64(windows)*float64(s.opts.window())) / float64(s.opts.packBytes())
}

// Pack moves the oldest entries before upTo out of the log, if that is longer than the window or
// holds removed data, and reports whether it did. Where it cuts and what it writes follow from the log alone, so
// replicas make the same packs. Pack, Tidy, Fetch and Adopt must not run at once.
func (s *Store) Pack(ctx context.Context, upTo uint64) (bool, error) {
	return s.PackWithin(ctx, upTo, math.MaxUint64)
}

// PackWithin is Pack, but fails before it writes more than so many bytes of the pack.
func (s *Store) PackWithin(ctx context.Context, upTo, mostBytes uint64) (bool, error) {
	packed := s.Snapshot()
	if now := s.Applied(); s.Backlog(1) < 1 && !s.cutDue(packed, now.Rev, now.TimeMs, followerLagMs) {
		return false, nil
	}
	snap, err := s.Snapshots.whole()
	if err != nil {
		return false, err
	}
	if cut, err := s.stepToCut(ctx, snap, upTo); err != nil || !cut {
		return false, beyondRepair(err)
	}
	if err := s.packVerdicts(ctx, snap, mostBytes); err != nil {
		return false, err
	}
	return true, s.advance(snap)
}

// tenants lists those that have verdicts in the index.
func (s *Store) tenants() (names []string, err error) {
	err = scan(s.index, []byte{tableRun}, []byte{tableRun + 1}, func(it *pebble.Iterator) error {
		for valid := it.First(); valid; valid = it.SeekGE(tenantKey(nil, tableRun, names[len(names)-1], math.MaxUint64)) {
			key := codec.NewReader(it.Key()[1:])
			names = append(names, string(key.Bytes()))
		}
		return nil
	})
	return names, err
}

var (
	errNoVerdicts = errors.New("there is nothing to pack")
	errNoRoom     = errors.New("the disk has no room for the pack")
)

type boundedWriter struct {
	to   io.Writer
	left uint64
}

func (w *boundedWriter) Write(b []byte) (int, error) {
	if uint64(len(b)) > w.left {
		return 0, errNoRoom
	}
	w.left -= uint64(len(b))
	return w.to.Write(b)
}

// packVerdicts gives a snapshot the verdicts that it lacks. The pack is read back against the
// chain, and a verdict that was left out would break that.
func (s *Store) packVerdicts(ctx context.Context, snap *Snapshot, mostBytes uint64) error {
	tenants, err := s.tenants()
	if err != nil {
		return err
	}
	snap.open = slices.DeleteFunc(snap.open, func(p openPart) bool { return p.expiresMs < snap.TimeMs })
	var open openRows
	before := snap.Verdicts
	info, err := s.packs.Save(ctx, func(to io.Writer) (pack.Info, error) {
		w := pack.NewWriter(ctx, &boundedWriter{to: to, left: mostBytes})
		w.CommitToSubjects = pack.ProvableRedactions.On(snap.Version)
		for _, tenant := range tenants {
			if err := s.packTenant(ctx, snap, tenant, w, &open); err != nil {
				return pack.Info{}, err
			}
		}
		if snap.Verdicts == before {
			return pack.Info{}, errNoVerdicts
		}
		if snap.groupsPacks() {
			w.SetHeads(snap.lastNumbers())
		}
		return w.Close()
	})
	if errors.Is(err, errNoVerdicts) {
		return nil
	} else if err != nil {
		return err
	}
	if snap.groupsPacks() {
		info.Join(s.groupFor(snap, &info, before), snap.History, snap.Verdicts)
	}
	snap.Packs = append(snap.Packs, info)
	return open.giveTo(snap, partsIn(s.opts.FS, s.opts.Dir))
}

// openRowPrefix comes before the id in the key of each row of an openPart. The value is empty.
const openRowPrefix = 'i'

// openRows make an openPart.
type openRows struct {
	openPart
	content, key []byte
}

func (o *openRows) add(id wire.ChallengeID, expiresMs int64) {
	if o.content == nil || id.IssuedMs() < o.issuedMs {
		o.issuedMs = id.IssuedMs()
	}
	o.key = append(append(o.key[:0], openRowPrefix), id[:]...)
	o.content, o.expiresMs = appendRow(o.content, o.key, nil), max(o.expiresMs, expiresMs)
}

func (o *openRows) giveTo(snap *Snapshot, write partWriter) (err error) {
	if o.content != nil {
		o.sum, err = write(o.content)
		snap.open = append(snap.open, o.openPart)
	}
	return err
}

func (s *Store) packTenant(ctx context.Context, snap *Snapshot, tenant string, w *pack.Writer, open *openRows) error {
	section := tree.NewSection(snap.trees[tenant])
	last := snap.heads[tenant]
	err := s.scanVerdicts(tenant, snap, func(c *cursor) error {
		for valid := c.seek(0); valid && c.index <= snap.Index; valid = c.next() {
			if err := c.readAhead(); err != nil {
				return err
			}
			v, expiresMs, err := c.verdict()
			if err == nil {
				err = w.Add(v, last.chain)
			}
			if err != nil {
				return err
			}
			section.Add(c.leaf())
			if last, snap.Verdicts = (head{v.Seq, v.Chain}), snap.Verdicts+1; expiresMs >= snap.TimeMs {
				open.add(v.ID, expiresMs)
			}
		}
		return context.Cause(ctx)
	})
	if section.End.Size > section.Start.Size {
		snap.heads[tenant], snap.trees[tenant] = last, section.End
		w.SetTree(tenant, section.Encode())
	}
	return err
}
