package enrol

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/pki/sig"
)

// A node's entry and the keyring change for many reasons, so their revocations are also listed by what they mean.
const (
	endedNodes      = catalog.Redo[endedNode]("node")
	rotatedNodes    = catalog.Redo[Node]("noderotation")
	revokedKeys     = catalog.Redo[revokedKey]("sharedkey")
	recoveryKeys    = catalog.Redo[replacedRecoveryKey]("recoverykey")
	auditKeys       = catalog.Redo[replacedAuditKey]("auditkey")
	withdrawnTokens = catalog.Redo[withdrawnToken]("nodetoken")
)

// An endedNode was removed, replaced or revoked.
type endedNode struct {
	Name    string `json:"name"`
	Joined  string `json:"joined,omitzero"`
	Revoked bool   `json:"revoked,omitzero"`
}

type revokedKey struct {
	ID string `json:"id"`
	// Keyring has a signing key's successor, which only the offline audit key could endorse again.
	Keyring *keyring.Encrypted `json:"keyring,omitzero"`
}

type replacedRecoveryKey struct {
	ID        string           `json:"id"`
	Successor *api.RecoveryKey `json:"successor"`
}

type replacedAuditKey struct {
	// Changes is the keyring's AuditKeyChanges, with this one.
	Changes   int           `json:"changes"`
	Key       sig.PublicKey `json:"key"`
	Successor sig.PublicKey `json:"successor"`
	// Endorsements are the successor's, by signing key id.
	Endorsements map[string][]byte `json:"endorsements"`
}

type withdrawnToken struct {
	Node string `json:"node"`
	Hash string `json:"hash"`
}

// listWithdrawals lists no new token, since every recovery ends them all.
func listWithdrawals(tx *catalog.Tx, writes []catalog.Write[token]) {
	for _, w := range writes {
		if t := w.Before; t != nil && w.After == nil && t.Issued == nil && !tx.Now().After(t.Expires) {
			withdrawnTokens.List(tx, withdrawnToken{Node: t.Spec.Name, Hash: w.ID}, "withdrew a join token of the node %s", t.Spec.Name)
		}
	}
}

// listRevocations lists what a change of the keyring has revoked.
func listRevocations(tx *catalog.Tx, before, after *keyring.Keys, encrypted *keyring.Encrypted) {
	for _, old := range before.List {
		if old.State == api.KeyRevoked || after.Find(old.ID).State != api.KeyRevoked {
			continue
		}
		revoked := revokedKey{ID: old.ID}
		if old.Kind == api.KeySigning {
			revoked.Keyring = encrypted
		}
		if old.Kind == api.KeyAuthority && old.State != api.KeyStaged { // Its thief could have written any token.
			dropTokens(tx, func(t *token) bool { return t.Issued == nil })
		}
		tx.VoidJudgements()
		revokedKeys.List(tx, revoked, "revoked the %s key %s", old.Kind, old.ID)
	}
	if id := before.Recovery.ID(); !reflect.DeepEqual(before.Recovery, after.Recovery) {
		recoveryKeys.List(tx, replacedRecoveryKey{id, after.Recovery}, "set the recovery key %s", after.Recovery.ID())
	}
	if before.AuditKey != after.AuditKey {
		replaced := replacedAuditKey{after.AuditKeyChanges, before.AuditKey, after.AuditKey, map[string][]byte{}}
		for _, key := range after.List {
			if key.Endorsement != nil && key.State != api.KeyRevoked {
				replaced.Endorsements[key.ID] = key.Endorsement
			}
		}
		auditKeys.List(tx, replaced, "set the audit key %s", after.AuditKey)
	}
}

// Redo makes again the revocations that a recovery has lost.
func (r *Registry) Redo(ctx context.Context) error {
	return errors.Join(
		r.RedoRotations(ctx),
		endedNodes.Run(ctx, r.Catalog, func(tx *catalog.Tx, ended endedNode) error { return r.endNode(ctx, tx, ended) }),
		rotatedNodes.Run(ctx, r.Catalog, func(tx *catalog.Tx, rotated Node) error { return r.endRetiredKeys(ctx, tx, rotated) }),
		withdrawnTokens.Run(ctx, r.Catalog, r.endBearer),
		revokedKeys.Run(ctx, r.Catalog, r.revokeKey),
		auditKeys.Run(ctx, r.Catalog, r.replaceAuditKey), // A new audit key has not endorsed the keys that were revoked before it.
		recoveryKeys.Run(ctx, r.Catalog, r.replaceRecoveryKey),
	)
}

const (
	errOwnNode       = catalog.UnfinishedError("this coordinator is that node, so only another can end it: add one")
	errNeededReplica = catalog.UnfinishedError("the ledger would have no majority without that replica: mend or replace the others")
)

// checkSpared puts off the end of a node that the cluster runs on. A force may have been made on the very node that the lost change ended.
func (r *Registry) checkSpared(ctx context.Context, tx *catalog.Tx, node *Node) error {
	if node.Spec.Name == r.Name {
		return errOwnNode
	} else if node.Role() != identity.Ledger {
		return nil
	}
	status, err := r.Replicas(ctx)
	if err != nil {
		return err
	}
	var voters, left int
	var votes bool
	for _, m := range status.Members {
		if m.Learner {
			continue
		}
		voters++
		_, enrolled := Nodes.Read(tx, m.Name) // One that has just been ended still answers.
		if m.Name == node.Spec.Name {
			votes = true
		} else if enrolled && m.Up && !m.Recovering && !m.Excluded && m.Problem == "" {
			left++
		}
	}
	if votes && left <= voters/2 {
		return errNeededReplica
	}
	return nil
}

// endNode ends the node whatever certificates and keys it has been given since, and leaves any successor.
func (r *Registry) endNode(ctx context.Context, tx *catalog.Tx, ended endedNode) error {
	node, err := Read(tx, ended.Name)
	switch member := err == nil; {
	case member && node.Joined == ended.Joined && ended.Revoked:
		_, err := r.RevokeVerifier(tx, ended.Name)
		return err
	case member && node.Joined == ended.Joined:
		if err := r.checkSpared(ctx, tx, &node); err != nil {
			return err
		}
		return r.Remove(tx, node)
	}
	// The node's entry is right, but the fleet or the keyring may still have the key of the one that ended.
	keys, err := r.guardedKeys(tx)
	if err != nil {
		return err
	}
	reader, reads := keys.Readers[ended.Name]
	verifier, verifies := catalog.Verifiers.Read(tx, ended.Name)
	listing, _ := catalog.Listings.Read(tx, verifier.Listing)
	switch {
	case verifies && node.Role() != identity.Verifier:
		catalog.RemoveVerifier(tx, ended.Name)
	case verifies && listing.Key != sig.PublicKey(node.PublicKey).String():
		return r.putWithKey(tx, node, true)
	case reads && node.Role() != identity.Coordinator:
		return r.dropReader(tx, ended.Name)
	case reads && !bytes.Equal(reader, node.PublicKey):
		return r.putWithKey(tx, node, true)
	}
	return nil
}

const errOwnKeys = catalog.UnfinishedError("this coordinator runs on the retired keys, so only another can end them: add one")

// endRetiredKeys gives a node the keys that a lost rotation left it with. Any that it has got since the recovery were
// earned with the retired ones.
func (r *Registry) endRetiredKeys(ctx context.Context, tx *catalog.Tx, rotated Node) error {
	node, found := Nodes.Read(tx, rotated.Spec.Name)
	switch {
	case !found || node.Joined != rotated.Joined || slices.Contains(node.Rotations, rotated.Rotations[len(rotated.Rotations)-1]):
		return nil
	case node.Spec.Name == r.Name:
		return errOwnKeys
	}
	if err := r.checkSpared(ctx, tx, &node); err != nil {
		return err
	}
	node.Certificates = slices.Clone(node.Certificates)
	revoke(tx, &node, func(c Certificate) bool { return c.Fingerprint != rotated.InUse.Fingerprint })
	rotated.Spec, rotated.DrainedAt = node.Spec, node.DrainedAt
	return r.putWithKey(tx, rotated, true)
}

// endBearer deletes a token that a recovery has brought back, and removes a node that has joined with it since.
func (r *Registry) endBearer(tx *catalog.Tx, token withdrawnToken) error {
	if _, found := tokens.Read(tx, token.Hash); found {
		tokens.Unlisted().Delete(tx, token.Hash)
	}
	if bearer, _ := Read(tx, token.Node); bearer.Token == token.Hash {
		return r.Remove(tx, bearer)
	}
	return nil
}

const (
	errNewSigningKey  = catalog.UnfinishedError("it has not endorsed every signing key: run 'regioncheck keys endorse' with the latest audit key")
	errAuthorityInUse = catalog.UnfinishedError("revoking it now would lock nodes out: run 'regioncheck keys rotate authority'")
	errUnendorsed     = catalog.UnfinishedError("no verdict verifies until its successor is endorsed: run 'regioncheck keys endorse'")
)

// revokeKey first replaces a key that is in use, since the recovery has lost its rotation too.
func (r *Registry) revokeKey(tx *catalog.Tx, revoked revokedKey) error {
	keys, err := r.guardedKeys(tx)
	if err != nil {
		return err
	}
	if key := keys.Find(revoked.ID); key != nil && key.State != api.KeyRevoked {
		if key.Kind == api.KeyAuthority && (key.State == api.KeyActive || certifiesANode(tx.Snapshot(), key.ID)) {
			return errAuthorityInUse
		}
		lost := new(keyring.Keys)
		if revoked.Keyring != nil {
			if opened, err := r.Decrypt(revoked.Keyring); err == nil { // This coordinator may have joined since.
				lost = opened
			}
		}
		err = r.ChangeKeys(tx, func(changed *keyring.Keys) error {
			keys = changed
			return changed.Withdraw(revoked.ID, lost.Active(key.Kind))
		})
	}
	if err == nil && revoked.Keyring != nil && keys.Active(api.KeySigning).Endorsement == nil {
		return errUnendorsed
	}
	return err
}

func certifiesANode(s *catalog.Snapshot, authority string) bool {
	return slices.ContainsFunc([]identity.Role{identity.Ledger, identity.Coordinator, identity.Verifier}, func(role identity.Role) bool {
		return slices.ContainsFunc(WithRole(s, role), func(n *Node) bool { return n.InUse.Authority == authority })
	})
}

// replaceRecoveryKey goes straight to the last of the lost keys, since one between may have been stolen.
func (r *Registry) replaceRecoveryKey(tx *catalog.Tx, _ replacedRecoveryKey) error {
	keys, err := r.guardedKeys(tx)
	if err != nil {
		return err
	}
	last := keys.Recovery
	for _, replaced := range recoveryKeys.Waiting(tx.Snapshot()) {
		if last.ID() == replaced.ID {
			last = replaced.Successor
		}
	}
	if reflect.DeepEqual(keys.Recovery, last) {
		return nil
	}
	return r.ChangeKeys(tx, func(keys *keyring.Keys) error { return keys.SetRecovery(last) })
}

func (r *Registry) replaceAuditKey(tx *catalog.Tx, replaced replacedAuditKey) error {
	keys, err := r.guardedKeys(tx)
	if err != nil || keys.AuditKey != replaced.Key || keys.AuditKeyChanges >= replaced.Changes {
		return err
	}
	return r.ChangeKeys(tx, func(keys *keyring.Keys) error {
		if keys.Endorse(replaced.Successor, replaced.Endorsements) != nil {
			return errNewSigningKey
		}
		return nil
	})
}
