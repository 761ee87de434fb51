package enrol

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"maps"
	"slices"
	"strings"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// ListedNodes are the entries that some replicas' lists give each node, oldest first. A removal is nil.
type ListedNodes map[string][]*Node

// NodesIn reads them from the lists' changes.
func NodesIn(changes []entry.Lasting) ListedNodes {
	listed := ListedNodes{}
	for _, change := range slices.SortedStableFunc(slices.Values(changes), func(a, b entry.Lasting) int { return cmp.Compare(a.After, b.After) }) {
		for _, w := range change.Writes {
			if name, isNode := strings.CutPrefix(w.Key, nodeKind+"/"); isNode {
				var node *Node
				if value, err := catalog.Decode(ledger.Entry{Key: w.Key, Value: w.Value}); err == nil {
					node, _ = value.(*Node)
				}
				listed[name] = append(listed[name], node)
			}
		}
	}
	return listed
}

// Replicas names those that have not been removed.
func (listed ListedNodes) Replicas() (names []string) {
	for name, entries := range listed {
		if last := entries[len(entries)-1]; last != nil && last.Role() == identity.Ledger {
			names = append(names, name)
		}
	}
	return names
}

// AccountFor is for a restore that leaves the listed changes out. Nodes accept any certificate that is not revoked, so each
// that those issued must be on record or revoked. A node of the backup keeps its renewals, and a node that joined since
// is refused, unless it has the certificate own, which the operator restores with.
func (listed ListedNodes) AccountFor(tx *catalog.Tx, own string) {
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		entries := slices.DeleteFunc(slices.Clone(listed[name]), func(n *Node) bool { return n == nil })
		node, err := Read(tx, name)
		member, changed := err == nil, false
		if i := slices.IndexFunc(entries, func(n *Node) bool { return n.has(own) }); i >= 0 && (!member || entries[i].Joined != node.Joined) {
			revoke(tx, &node, every)
			node, member, changed = *entries[i], true, true
			node.Certificates = slices.Clone(node.Certificates)
		}
		for _, other := range entries {
			unknown := *other
			unknown.Certificates = slices.DeleteFunc(slices.Clone(other.Certificates), func(c Certificate) bool {
				_, revoked := revocations.Get(tx.Snapshot(), c.Fingerprint)
				return revoked || node.has(c.Fingerprint) || longExpired(tx, c.Expires)
			})
			if !member || other.Joined != node.Joined {
				revoke(tx, &unknown, every)
				continue
			}
			if len(unknown.Certificates) > 0 {
				node.Certificates, changed = append(node.Certificates, unknown.Certificates...), true
			}
			// It may have deleted the key that the backup has. An intruder may have listed this one, so the node is asked.
			if !bytes.Equal(other.PublicKey, node.PublicKey) && other == entries[len(entries)-1] {
				node.StaleKey, changed = true, true
			}
		}
		if changed {
			slices.SortStableFunc(node.Certificates, func(a, b Certificate) int { return a.Expires.Compare(b.Expires) })
			tx.Describe("kept the certificates that nodes were given after a backup")
			Nodes.Put(tx, name, node)
		}
	}
}

// Revokes reports whether one of the changes revokes a certificate.
func Revokes(changes []entry.Lasting, fingerprint string) bool {
	return slices.ContainsFunc(changes, func(change entry.Lasting) bool {
		return slices.ContainsFunc(change.Writes, func(w entry.Write) bool { return w.Key == revocationKind+"/"+fingerprint && len(w.Value) > 0 })
	})
}

// EndsEveryCoordinator reports whether each of the catalog's has been removed or replaced.
func (listed ListedNodes) EndsEveryCoordinator(s *catalog.Snapshot) bool {
	return !slices.ContainsFunc(WithRole(s, identity.Coordinator), func(node *Node) bool {
		entries := listed[node.Spec.Name]
		return len(entries) == 0 || entries[len(entries)-1] != nil && entries[len(entries)-1].Joined == node.Joined
	})
}

func (n *Node) has(fingerprint string) bool { return n.find(fingerprint) >= 0 }

// Foreign reports whether the catalog has nodes, and none of them trusts any of these authorities.
func Foreign(s *catalog.Snapshot, authorities []*x509.Certificate) (foreign bool) {
	for _, node := range Nodes.All(s, "") {
		if slices.ContainsFunc(authorities, func(cert *x509.Certificate) bool { return slices.Contains(node.Trusts, keyring.AuthorityID(cert)) }) {
			return false
		}
		foreign = true
	}
	return foreign
}
