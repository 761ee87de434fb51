package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
)

// A page of a scan ends after so many bytes, or keys. Keys that were deleted count too.
const (
	scanBytes = 1 << 20
	scanKeys  = 20_000
)

// skipped returns the prefix in skip that key has.
func skipped(key string, skip []string) (prefix string, found bool) {
	i := slices.IndexFunc(skip, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	if i < 0 {
		return "", false
	}
	return skip[i], true
}

// Scan returns a page of the catalog, in the order of its keys. Skipped keys cost nothing.
func (s *Store) Scan(r entry.Range) (page entry.Rows, err error) {
	err = s.withCatalog(r, func(keys, values *pebble.Iterator) error {
		size, visited := 0, 0
		for valid := keys.First(); valid; visited++ {
			key := string(keys.Key()[1:])
			if size > scanBytes || visited == scanKeys {
				page.Next = key
				break
			}
			if prefix, skip := skipped(key, r.Skip); skip {
				valid = keys.SeekGE(catalogKey(prefix + entry.LastKey))
				continue
			}
			state := codec.NewReader(keys.Value())
			if rev, live := state.Uint64(), state.Bool(); live {
				if at := revisionKey(rev, key); !values.SeekGE(at) || !bytes.Equal(at, values.Key()) {
					return fmt.Errorf("the index has lost the value of %q", key)
				}
				page.Entries = append(page.Entries, entry.Entry{Key: key, Value: bytes.Clone(values.Value()[1:]), Rev: rev})
				size += len(key) + len(values.Value())
			}
			valid = keys.Next()
		}
		return nil
	})
	return page, err
}

// withCatalog gives a range of the catalog's keys, and all its values, as of one moment. It takes no Pebble snapshot, for which
// a purge's compaction would copy removed data into its new files.
func (s *Store) withCatalog(r entry.Range, use func(keys, values *pebble.Iterator) error) error {
	return scan(s.index, catalogKey(r.From), catalogKey(max(r.From, r.To)), func(keys *pebble.Iterator) error {
		values, err := keys.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: []byte{tableRevision}, UpperBound: []byte{tableRevision + 1}}})
		if err != nil {
			return err
		}
		return errors.Join(use(keys, values), values.Close())
	})
}
