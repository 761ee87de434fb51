package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
)

// setAside keeps the first verdict of each challenge in an unconfirmed command. It makes no
// revision, since the conditions of the unconfirmed changes that follow count on there being none.
func (s *Store) setAside(batch *pebble.Batch, next *Applied, command entry.Command) error {
	var txn entry.Txn
	for rest := command.Payload; len(rest) > 0; {
		var p entry.Logged
		size, err := p.Read(command.Kind, rest)
		if err != nil {
			return err
		}
		rest = rest[size:]
		// These would have been refused. Has may differ among replicas, but only for one that has expired.
		if taken, err := s.Has(p.ID); err != nil {
			return err
		} else if taken || p.ExpiresMs < next.TimeMs || s.stale(&p, next) {
			continue
		}
		kv, err := entry.SetAsideOf(new(p.Proposal()), command.TimeMs)
		if err != nil {
			return err
		}
		txn.Put = append(txn.Put, kv)
	}
	before, err := s.versions(txn)
	for _, kv := range txn.Put {
		if rev := max(next.Rev, 1); !before[kv.Key].live {
			set(batch, catalogKey(kv.Key), codec.AppendBool(appendNumber(nil, rev), true))
			set(batch, revisionKey(rev, kv.Key), append(codec.AppendBool(nil, true), kv.Value...))
			before[kv.Key] = keyVersion{rev, true}
		}
	}
	return err
}

// removeSetAside deletes those that a removal covers.
func (s *Store) removeSetAside(batch *pebble.Batch, r *entry.Removal) error {
	prefix := entry.SetAsidePrefix(r.Tenant)
	if !r.Expiry() {
		prefix += fmt.Sprintf("%x/", r.Subject)
	}
	return scan(s.index, catalogKey(prefix), catalogKey(prefix+entry.LastKey), func(it *pebble.Iterator) (err error) {
		for it.First(); it.Valid() && err == nil; it.Next() {
			fields := codec.NewReader(it.Value())
			row := revisionKey(fields.Uint64(), string(it.Key()[1:]))
			_, err = get(s.index, row, func(value []byte) error {
				aside, err := entry.DecodeSetAside(value[1:])
				if err != nil || !r.CoversUnnumbered(aside.TimeMs) {
					return err
				}
				return errors.Join(batch.Delete(row, nil), batch.Delete(bytes.Clone(it.Key()), nil))
			})
		}
		return err
	})
}
