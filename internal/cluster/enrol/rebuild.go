package enrol

import (
	"slices"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// StoredKeyring returns the keyring, if that is what a write to the catalog holds.
func StoredKeyring(put ledger.KV) (*keyring.Encrypted, bool) {
	value, err := catalog.Decode(ledger.Entry{Key: put.Key, Value: put.Value})
	encrypted, ok := value.(*keyring.Encrypted)
	return encrypted, ok && err == nil
}

// Rebuild replaces the keyring and the nodes, for a cluster that is made again from a backup. Old listings stay, since verdicts
// name them. A new authority ends every old node. Under the same one the verifiers stay, and the others are revoked.
func Rebuild(tx *catalog.Tx, keys *keyring.Encrypted, nodes []Node, sameAuthority bool) {
	before := tx.Snapshot()
	keyrings.Put(tx, keyringID, *keys)
	for name, old := range Nodes.All(before, "") {
		if sameAuthority && old.Role() == identity.Verifier {
			continue
		} else if sameAuthority {
			ended, _ := Read(tx, name)
			revoke(tx, &ended, every)
		}
		successor := slices.IndexFunc(nodes, func(n Node) bool { return n.Spec.Name == name })
		if successor < 0 {
			Nodes.Delete(tx, name)
			starts.Delete(tx, name)
		}
		if old.Role() == identity.Verifier && (successor < 0 || nodes[successor].Role() != identity.Verifier) {
			catalog.RemoveVerifier(tx, name)
		}
	}
	for id := range tokens.All(before, "") {
		tokens.Delete(tx, id)
	}
	settings, _ := catalog.Cluster.Get(before, catalog.SettingsID)
	putFounders(tx, nodes, settings)
}
