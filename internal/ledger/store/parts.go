package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

// A snapshot's rows of the index are in files of their own, called parts, which are named by their hash. So
// nothing holds all of them in memory, and a later snapshot, a peer or a backup writes only those that differ.
const (
	partsDir   = "rows"
	partSuffix = ".rows"
	// partBytes is the usual size of a part of the catalog.
	partBytes = 1 << 20
)

// ErrDamagedRows means that a part is missing, or does not fit its name.
var ErrDamagedRows = fmt.Errorf("%w", disklog.ErrDamaged)

type partSum [32]byte

func (sum partSum) name() string { return hex.EncodeToString(sum[:]) + partSuffix }

// A catalogPart has the catalog's rows from its first key to before the next part's, in order.
type catalogPart struct {
	sum   partSum
	first string
}

// An openPart has the rows of one pack's challenges that had not expired. So applying an entry never needs a pack.
type openPart struct {
	sum partSum
	// None was issued before the one time, or expires after the other.
	issuedMs, expiresMs int64
}

func (snap *Snapshot) partSums() (sums []partSum) {
	for _, p := range snap.catalog {
		sums = append(sums, p.sum)
	}
	for _, p := range snap.open {
		sums = append(sums, p.sum)
	}
	return sums
}

func appendRow[T string | []byte](b []byte, key T, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(b, key), value)
}

// A partWriter stores a part durably.
type partWriter func(content []byte) (partSum, error)

func partsIn(disk vfs.FS, dir string) partWriter {
	return func(content []byte) (partSum, error) {
		sum := partSum(sha256.Sum256(content))
		if err := disklog.MakeDir(disk, disk.PathJoin(dir, partsDir)); err != nil {
			return sum, err
		}
		return sum, disklog.WriteFile(disk, disk.PathJoin(dir, partsDir, sum.name()), content)
	}
}

func (snap *Snapshot) readPart(sum partSum) ([]byte, error) {
	var b bytes.Buffer
	err := snap.from.copy(&b, sum.name())
	if errors.Is(err, fs.ErrNotExist) || err == nil && sha256.Sum256(b.Bytes()) != sum {
		err = ErrDamagedRows
	}
	if err != nil {
		return nil, fmt.Errorf("the snapshot's %s/%s: %w", partsDir, sum.name(), err)
	}
	return b.Bytes(), nil
}

func (snap *Snapshot) eachRow(sum partSum, visit func(key, value []byte)) error {
	content, err := snap.readPart(sum)
	for len(content) > 0 && err == nil {
		r := codec.NewReader(content)
		visit(r.Bytes(), r.Bytes())
		content, err = r.Rest(), r.Close()
	}
	return err
}

// entryOfRow returns the entry of the catalog that a row holds, if any.
func entryOfRow(key, value []byte) (e entry.Entry, is bool) {
	if key[0] != tableRevision || value[0] != 1 {
		return e, false
	}
	return entry.Entry{Key: string(key[9:]), Value: value[1:], Rev: lastNumber(key[:9])}, true
}

// eachEntry visits the entries of the catalog.
func (snap *Snapshot) eachEntry(visit func(entry.Entry)) error {
	for _, p := range snap.catalog {
		if err := snap.eachRow(p.sum, func(key, value []byte) {
			if e, is := entryOfRow(key, value); is {
				visit(e)
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// CheckRows reads every part against its name.
func (snap *Snapshot) CheckRows() error {
	for _, sum := range snap.partSums() {
		if _, err := snap.readPart(sum); err != nil {
			return err
		}
	}
	return nil
}

// CopyRows gives a folder the parts that it lacks, and reads them from there from then on. If it is cut short, it goes on the next time.
func (snap *Snapshot) CopyRows(disk vfs.FS, dir string) error {
	return snap.copyRowsUnless(disk, dir, func(sum partSum) bool {
		_, err := disk.Stat(disk.PathJoin(dir, partsDir, sum.name()))
		return err == nil
	})
}

// fetchRows is CopyRows from another folder. It reads the parts that are here already, and replaces any that is damaged.
func (snap *Snapshot) fetchRows(disk vfs.FS, dir string) error {
	here := Snapshot{from: SourceAt(disk, dir)}
	return snap.copyRowsUnless(disk, dir, func(sum partSum) bool {
		_, err := here.readPart(sum)
		return err == nil
	})
}

func (snap *Snapshot) copyRowsUnless(disk vfs.FS, dir string, has func(partSum) bool) error {
	sums := snap.partSums()
	for _, sum := range sums {
		if has(sum) {
			continue
		}
		content, err := snap.readPart(sum)
		if err == nil {
			_, err = partsIn(disk, dir)(content)
		}
		if err != nil {
			return err
		}
	}
	if snap.from = SourceAt(disk, dir); len(sums) == 0 {
		return nil
	}
	return disklog.SyncDir(disk, disk.PathJoin(dir, partsDir)) // An earlier try may have left a name that is not yet durable.
}

// keepRows deletes a folder's other parts.
func (snap *Snapshot) keepRows(disk vfs.FS, dir string) error {
	dir = disk.PathJoin(dir, partsDir)
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	kept := map[string]bool{}
	for _, sum := range snap.partSums() {
		kept[sum.name()] = true
	}
	for _, name := range names {
		if !kept[name] {
			err = errors.Join(err, disk.Remove(disk.PathJoin(dir, name)))
		}
	}
	return errors.Join(err, disklog.SyncDir(disk, dir))
}

// rowChanges has the new value of each key, or nil if it is deleted.
type rowChanges map[string][]byte

// changeCatalog writes again the parts that the changes fall in.
func (snap *Snapshot) changeCatalog(changes rowChanges, write partWriter) error {
	old, keys := snap.catalog, slices.Sorted(maps.Keys(changes))
	out := partCutter{write: write}
	takeBefore := func(n int) {
		for _, key := range keys[:n] {
			out.add(key, changes[key])
		}
		keys = keys[n:]
	}
	for i, p := range old {
		if len(keys) == 0 || i+1 < len(old) && keys[0] >= old[i+1].first {
			out.cut(len(out.rows))
			out.parts = append(out.parts, p)
			continue
		}
		if err := snap.eachRow(p.sum, func(key, value []byte) {
			takeBefore(sort.SearchStrings(keys, string(key)))
			if _, changed := changes[string(key)]; !changed {
				out.add(string(key), value)
			}
		}); err != nil {
			return err
		}
		if i+1 < len(old) {
			takeBefore(sort.SearchStrings(keys, old[i+1].first))
		}
	}
	takeBefore(len(keys))
	out.cut(len(out.rows))
	snap.catalog = out.parts
	return out.err
}

// A partCutter writes rows that come in order as parts. It cuts only what is twice the usual size, so that no scrap is left over.
type partCutter struct {
	write partWriter
	parts []catalogPart
	err   error

	rows        []entry.KV
	bytes, half int
}

func (c *partCutter) add(key string, value []byte) {
	if value == nil {
		return
	}
	if c.rows = append(c.rows, entry.KV{Key: key, Value: value}); c.bytes < partBytes {
		c.half = len(c.rows)
	}
	if c.bytes += len(key) + len(value); c.bytes >= 2*partBytes {
		c.cut(c.half)
	}
}

// cut makes a part of the first rows.
func (c *partCutter) cut(count int) {
	if count == 0 {
		return
	}
	var content []byte
	for _, row := range c.rows[:count] {
		content = appendRow(content, row.Key, row.Value)
	}
	part, rest := catalogPart{first: c.rows[0].Key}, c.rows[count:]
	if c.err == nil {
		part.sum, c.err = c.write(content)
	}
	c.parts, c.rows, c.bytes = append(c.parts, part), nil, 0
	for _, row := range rest {
		c.add(row.Key, row.Value)
	}
}
