// Package search is the search index: it finds the blocks of archived packs that have a subject or a context.
//
// The index is a log-structured merge tree in the archive. A segment covers some packs, and is cut by hash into shards
// of one object each. So a lookup reads one shard of each segment, and an erasure writes only those again.
//
// Every object is authenticated with a secret that the archive does not have, and under its own name. Whoever can write to
// the bucket can therefore only damage a shard, which is seen, or bring back an earlier version, which has more entries.
// The index holds nothing that the packs do not, so any part of it may be deleted and made again.
package search

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/pack"
)

// formatVersion is the first byte of every object.
const formatVersion = 1

// requestsAtOnce is how many objects one call works on.
const requestsAtOnce = 32

// A Secret keys an index's hashes, and authenticates its objects. The zero value vouches for none.
type Secret [32]byte

// A Key stands for a subject or a context. Its lowest bit says which, so that the erasure of a subject
// cannot take out the entry of one of the far more numerous contexts.
type Key uint64

// Subject returns the key of an entry.SubjectHash.
func (s *Secret) Subject(hash [32]byte) Key { return s.key(hash) &^ 1 }

// Context returns the key of a tenant's context.
func (s *Secret) Context(tenant, context string) Key {
	return s.key(sha256.Sum256(append(codec.AppendBytes(nil, tenant), context...))) | 1
}

// key needs no HMAC, since its input has one length and most of its output is dropped.
func (s *Secret) key(hash [32]byte) Key {
	sum := sha256.Sum256(append(s[:len(s):len(s)], hash[:]...))
	return Key(binary.BigEndian.Uint64(sum[:]))
}

// Entries returns those of a block's verdicts, perhaps with repeats. A redacted verdict has none.
func (s *Secret) Entries(at Place, verdicts []pack.Verdict) []Entry {
	entries := make([]Entry, 0, 2*len(verdicts))
	for i := range verdicts {
		v := &verdicts[i]
		if v.Subject != "" {
			entries = append(entries, Entry{s.Subject(v.SubjectHash()), at})
		}
		if context := v.Context(); context != "" {
			entries = append(entries, Entry{s.Context(v.Tenant, context), at})
		}
	}
	return entries
}

func (s *Secret) tag(name string, content []byte) []byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write(codec.AppendBytes(nil, name))
	mac.Write(content)
	return mac.Sum(nil)
}

func (s *Secret) seal(name string, content []byte) []byte {
	object := append([]byte{formatVersion}, content...)
	return append(object, s.tag(name, object)...)
}

func (s *Secret) open(name string, object []byte) ([]byte, error) {
	end := len(object) - sha256.Size
	if *s == (Secret{}) || end < 1 || object[0] != formatVersion || !hmac.Equal(object[end:], s.tag(name, object[:end])) {
		return nil, fmt.Errorf("%s in the archive: %w", name, pack.ErrAltered)
	}
	return object[1:end], nil
}
