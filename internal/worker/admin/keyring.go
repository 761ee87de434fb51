package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/pki/sig"
)

// spreadTime is how long a change to the keyring takes to reach every coordinator. One that has
// not had it by then knows that its catalog is stale, and takes no checks.
const spreadTime = 6 * time.Second

func (s *service) keyring(r *web.Request) (any, error) {
	snapshot, err := s.Catalog.Sync(r.Context())
	if err != nil {
		return nil, err
	}
	keys, err := s.Registry.Keys(snapshot)
	if err != nil {
		return nil, err
	}
	described := api.Keyring{AuditKey: keys.AuditKey.String(), RecoveryKey: keys.Recovery.ID()}
	for _, key := range keys.List {
		described.Keys = append(described.Keys, key.Key)
	}
	return described, nil
}

// changeKeys answers with what change leaves in answer.
func (s *service) changeKeys(r *web.Request, answer any, change func(*catalog.Snapshot, *keyring.Keys) error) (any, error) {
	return r.Change(func(tx *catalog.Tx) (any, error) {
		return answer, s.Registry.ChangeKeys(tx, func(keys *keyring.Keys) error { return change(tx.Snapshot(), keys) })
	})
}

// refusal turns one of the keyring's errors, which are all about the request, into a problem.
func refusal(code api.Code, err error) error {
	if err == nil {
		return nil
	}
	return api.Refuse(code, "%.300v", err)
}

func (s *service) stageKey(r *web.Request) (any, error) {
	var staged api.Key
	return s.changeKeys(r, &staged, func(_ *catalog.Snapshot, keys *keyring.Keys) error {
		key, err := keys.Stage(api.KeyKind(r.URL.Query().Get("kind")))
		if err == nil {
			staged = key.Key
		}
		return refusal(api.CodeBadRequest, err)
	})
}

func (s *service) endorse(r *web.Request) (any, error) {
	var endorsements api.Endorsements
	if err := r.Decode(&endorsements, maxBodyBytes); err != nil {
		return nil, err
	}
	auditKey, err := sig.ParsePublicKey(endorsements.AuditKey)
	if err != nil {
		return nil, refusal(api.CodeBadRequest, err)
	}
	return s.changeKeys(r, done{}, func(_ *catalog.Snapshot, keys *keyring.Keys) error {
		return refusal(api.CodeConflict, keys.Endorse(auditKey, endorsements.Signatures))
	})
}

// moveKey applies move to the key that the request names.
func (s *service) moveKey(r *web.Request, move func(*catalog.Snapshot, *keyring.Keys, *keyring.Key) error) (any, error) {
	var moved api.Key
	return s.changeKeys(r, &moved, func(snapshot *catalog.Snapshot, keys *keyring.Keys) error {
		key := keys.Find(r.PathValue("id"))
		if key == nil {
			return api.Refuse(api.CodeNotFound, "there is no key %.80q", r.PathValue("id"))
		}
		err := move(snapshot, keys, key)
		moved = key.Key
		return err
	})
}

func (s *service) activateKey(r *web.Request) (any, error) {
	return s.moveKey(r, func(snapshot *catalog.Snapshot, keys *keyring.Keys, key *keyring.Key) error {
		staged := *key
		if err := keys.Activate(key); err != nil || staged.State != api.KeyStaged {
			return refusal(api.CodeConflict, err)
		}
		switch {
		case key.Kind == api.KeyAuthority:
			return s.waitForNodes(r, snapshot, "to trust the authority", func(n *enrol.Node) bool { return !slices.Contains(n.Trusts, key.ID) })
		case forced(r):
			return nil
		case key.Kind == api.KeySealing:
			return s.waitUntil(staged.Since.Add(spreadTime), "some coordinators may not have the key yet")
		default:
			return s.waitUntil(staged.Since.Add(spreadTime+api.JWKSLife), "tenants may hold a copy of the published keys that lacks this one")
		}
	})
}

func (s *service) revokeKey(r *web.Request) (any, error) {
	return s.moveKey(r, func(snapshot *catalog.Snapshot, _ *keyring.Keys, key *keyring.Key) error {
		retired := *key
		if err := key.Revoke(); err != nil || retired.State != api.KeyRetired {
			return refusal(api.CodeConflict, err)
		}
		switch {
		case key.Kind == api.KeyAuthority:
			err := s.waitForNodes(r, snapshot, "to get a new certificate", func(n *enrol.Node) bool { return n.InUse.Authority == key.ID })
			if err != nil {
				return err
			}
			return s.waitForBackup(r)
		case forced(r):
			return nil
		case key.Kind == api.KeySealing:
			return s.waitUntil(retired.Since.Add(spreadTime+api.ChallengeLife), "challenges sealed with the key may still be in flight")
		default:
			return api.Refuse(api.CodeConflict,
				"verdicts and exports that this key signed would stop verifying: revoke it only if it has leaked, with force")
		}
	})
}

// waitForBackup returns retry-later while the only whole backup may be signed under a retired authority. No recovery would
// trust it after that one's revocation, so force does not pass over this.
func (s *service) waitForBackup(r *web.Request) error {
	status, err := s.Replicas.Status(r.Context())
	if err != nil {
		return err
	}
	if slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Leads && !m.BackupUnfinished }) {
		return nil
	}
	return api.RetryLater(api.CodeUnavailable, time.Second, "waiting for the archive's backup to be written again under the new authority")
}

// waitForNodes returns retry-later, with some names, while any node is behind. Force passes over
// only verifiers that are down. A node left behind can be replaced only through a working
// cluster, so leaving the replicas or the coordinators behind could never be fixed.
func (s *service) waitForNodes(r *web.Request, snapshot *catalog.Snapshot, what string, behind func(*enrol.Node) bool) error {
	var names []string
	for name, node := range enrol.Nodes.All(snapshot, "") {
		if behind(node) && (!forced(r) || !s.isDownVerifier(node)) {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return api.RetryLater(api.CodeUnavailable, time.Second, "waiting for "+some(names)+" "+what)
}

// some lists the first few names.
func some(names []string) string {
	const mostNamed = 10
	list := strings.Join(names[:min(len(names), mostNamed)], ", ")
	if len(names) > mostNamed {
		list += fmt.Sprintf(" and %d more", len(names)-mostNamed)
	}
	return list
}

func (s *service) isDownVerifier(node *enrol.Node) bool {
	if node.Role() != identity.Verifier {
		return false
	}
	_, up := s.Roster.Member(node.Spec.Name).Status()
	return !up && s.Roster.Ready()
}
