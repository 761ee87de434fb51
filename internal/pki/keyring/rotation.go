package keyring

import (
	"bytes"
	"maps"
	"reflect"
	"slices"

	"regioncheck/api"
)

// Clone returns a copy that later changes of k leave alone.
func (k *Keys) Clone() *Keys {
	clone := *k
	clone.List, clone.Readers = slices.Clone(k.List), maps.Clone(k.Readers)
	return &clone
}

// OnlyRotates reports whether all that has changed since before are steps in rotations of the sealing or signing key: a key is
// staged, endorsed while staged, or put to use. It returns the keys that were put to use.
func (k *Keys) OnlyRotates(before *Keys) (activated []Key, only bool) {
	if k.AuditKey != before.AuditKey || !reflect.DeepEqual(k.Recovery, before.Recovery) || !maps.EqualFunc(k.Readers, before.Readers, bytes.Equal) {
		return nil, false
	}
	for i, key := range k.List {
		old := Key{Key: api.Key{State: api.KeyStaged}}
		if i < len(before.List) { // A change only appends.
			old = before.List[i]
		}
		switch {
		case reflect.DeepEqual(old, key):
		case key.Kind == api.KeyAuthority:
			return nil, false
		case old.State == api.KeyStaged && key.State == api.KeyActive:
			activated = append(activated, key)
		case old.State == api.KeyStaged && key.State == api.KeyStaged, old.State == api.KeyActive && key.State == api.KeyRetired:
		default:
			return nil, false
		}
	}
	return activated, true
}

// EncryptOne encrypts one key for those who can read the keyring.
func (k *Keys) EncryptOne(key Key) (*Encrypted, error) {
	return (&Keys{AuditKey: k.AuditKey, List: []Key{key}, Readers: k.Readers, Recovery: k.Recovery}).Encrypt()
}

// Adopt stages a key from a later version of the keyring, and returns it. It returns nil if the key is past that state.
// The key keeps its endorsement only if that is by this keyring's audit key.
func (k *Keys) Adopt(later Key) *Key {
	if k.Find(later.ID) == nil {
		staged := later
		staged.State, staged.Endorsement = api.KeyStaged, nil
		k.List = append(k.List, staged)
	}
	key := k.Find(later.ID)
	if key.State != api.KeyStaged {
		return nil
	}
	if later.JWK().EndorsedBy(k.AuditKey) {
		key.Endorsement = later.Endorsement
	}
	return key
}
