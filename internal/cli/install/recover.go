package install

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/api"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// Recovery says how to make a cluster again from a backup.
type Recovery struct {
	Backup string
	// Open decrypts the backup's keyring.
	Open func(*keyring.Encrypted) (*keyring.Keys, error)
	// NewRecoveryKey replaces the recovery key, for an operator who opened the keyring without it.
	NewRecoveryKey bool
	// Plan's replicas and coordinators replace the backup's. Its verifiers are added, or replace
	// their namesakes. Without one, the nodes are the backup's.
	Plan *Plan
	// KeepAuthority leaves the backup's verifiers as they are, so that none of them, and no agent or client, is touched. It is off by
	// default because only the operator knows that nothing was stolen, and that this is no rehearsal: see journal/continuous-backup.md.
	KeepAuthority bool
	// KeepVersion leaves the cluster at the backup's version, since its verifiers may still run an earlier release. Under a new
	// authority that is the default. With KeepAuthority, the old cluster must not have finished an upgrade since the backup.
	KeepVersion bool
	// Upgraded says that every verifier runs this release. With KeepAuthority, a backup of an earlier version needs one of the two.
	Upgraded bool
	// RequireStopped goes with KeepAuthority, and fails if one of the old replicas may run. It is given their addresses by name.
	RequireStopped func(*ledger.Client, map[string]string) error
	// Data is the first replica's data folder.
	Data     string
	Progress backup.Progress
	// Archive, if set, has the backup's older verdicts.
	Archive pack.Archive
	// Removals, if set, is the replicas' list, which is applied again.
	Removals *store.Note
}

// Recovered is what Recover made.
type Recovered struct {
	*Installation
	backup.Restored
	// Replica is the one whose data folder was filled.
	Replica string `json:"replica"`
}

// Recover makes a cluster from a backup: credentials for every node in dir, as Init does, and the first
// replica's data. The sealing key is new, so no challenge of the old cluster is accepted. Under a new authority
// no node is either, whatever was rotated, stolen or left running since the backup.
func Recover(ctx context.Context, dir string, r Recovery) (*Recovered, error) {
	if err := cmp.Or(credentials.Vacant(dir), r.check(ctx)); err != nil {
		return nil, err
	}
	made := &Recovered{Installation: newInstallation(dir)}
	use := func(content *backup.Content, to *backup.Target) error {
		to.ListJudged = r.Archive != nil
		specs, err := made.rebuild(ctx, catalog.New(content), r, to)
		for _, spec := range specs {
			switch {
			case spec.Role != string(identity.Ledger):
			case made.Replica == "":
				made.Replica, to.Replica = spec.Name, entry.Replica{Name: spec.Name, Addr: spec.Address}
			default:
				to.Learners = append(to.Learners, entry.Replica{Name: spec.Name, Addr: spec.Address, Learner: true})
			}
		}
		return err
	}
	var err error
	to := backup.Target{FS: vfs.Default, Dir: r.Data, Archive: r.Archive, Version: version.Newest, Removals: r.Removals, BeforeRemovals: CountWatched, Use: use}
	switch {
	case r.Upgraded && !r.KeepVersion:
	case r.KeepAuthority:
		to.Version = 0
	default: // The verifiers get new credentials, but may still run the last release.
		to.Version = version.Floor
	}
	made.Restored, err = backup.Restore(ctx, vfs.Default, r.Backup, to, r.Progress)
	return made, err
}

// check finds most mistakes before the backup is copied, which can take hours.
func (r *Recovery) check(ctx context.Context) error {
	if r.Plan != nil {
		if err := checkNodes(r.Plan.Nodes); err != nil {
			return err
		}
	}
	refusal := errors.New("the backup holds no cluster")
	openable := func(put ledger.KV) bool {
		if encrypted, ok := enrol.StoredKeyring(put); ok {
			_, refusal = r.Open(encrypted)
		}
		return refusal == nil
	}
	if r.Removals != nil {
		for _, change := range r.Removals.Lasting {
			if slices.ContainsFunc(change.Writes, func(w entry.Write) bool { return openable(ledger.KV(w)) }) {
				return nil
			}
		}
	}
	opens, err := backup.EverPut(ctx, vfs.Default, r.Backup, openable)
	if err != nil || opens {
		return err
	}
	return refusal
}

// nodes returns those that get new credentials.
func (r *Recovery) nodes(s *catalog.Snapshot) (specs []api.NodeSpec) {
	if r.Plan != nil {
		specs = slices.Clone(r.Plan.Nodes)
	}
	for name, old := range enrol.Nodes.All(s, "") {
		namesake := func(spec api.NodeSpec) bool { return spec.Name == name }
		switch verifier := old.Role() == identity.Verifier; {
		case verifier && r.KeepAuthority:
			specs = slices.DeleteFunc(specs, namesake)
		case r.Plan == nil || verifier && !slices.ContainsFunc(specs, namesake):
			specs = append(specs, old.Spec)
		}
	}
	return specs
}

func (r *Recovery) renew(keys *keyring.Keys) error {
	if r.KeepAuthority {
		return keys.Renew(api.KeySealing)
	}
	return cmp.Or(keys.Renew(api.KeyAuthority), keys.Renew(api.KeySealing))
}

// checkSuccession makes sure that the old verifiers will find the new nodes, and no other ledger.
func (r *Recovery) checkSuccession(ctx context.Context, before *catalog.Snapshot, keys *keyring.Keys, successors members) error {
	known := func(old *enrol.Node) bool {
		return slices.Contains(successors[0].state.Cluster.Coordinators, old.Spec.Address)
	}
	if !slices.ContainsFunc(enrol.WithRole(before, identity.Coordinator), known) {
		return errors.New("the verifiers would find no coordinator: give one of them an old coordinator's address")
	}
	trusted, err := keys.Trusted()
	if err != nil {
		return err
	}
	replica := successors[slices.IndexFunc(successors, func(m *member) bool { return m.node.Role() == identity.Ledger })]
	id, err := identity.New(replica.cert, replica.key, trusted)
	if err != nil {
		return err
	}
	byName := map[string]string{}
	for _, old := range enrol.WithRole(before, identity.Ledger) {
		byName[old.Spec.Name] = old.Spec.Address
	}
	addrs := slices.Collect(maps.Values(byName))
	sockets.Names.Await(ctx, addrs)
	client := ledger.NewClient(id, addrs)
	defer client.Close()
	return r.RequireStopped(client, byName)
}

// replicasCertificates returns the fingerprints of those that are not revoked.
func replicasCertificates(s *catalog.Snapshot) (fingerprints []string) {
	revoked := enrol.RevokedFor(s, identity.Ledger)
	for _, node := range enrol.WithRole(s, identity.Ledger) {
		for _, c := range node.Certificates {
			if !slices.Contains(revoked, c.Fingerprint) {
				fingerprints = append(fingerprints, c.Fingerprint)
			}
		}
	}
	return fingerprints
}

// rebuild gives the catalog new nodes and keys, writes their files, and returns the nodes.
func (in *Installation) rebuild(ctx context.Context, c *catalog.Catalog, r Recovery, to *backup.Target) ([]api.NodeSpec, error) {
	registry := &enrol.Registry{Catalog: c, Decrypt: r.Open}
	if _, err := c.Sync(ctx); err != nil {
		return nil, err
	}
	if err := registry.RedoRotations(ctx); err != nil { // The new coordinators cannot read them.
		return nil, err
	}
	before, err := c.Sync(ctx)
	if err != nil {
		return nil, err
	}
	if r.KeepAuthority && !r.KeepVersion && before.Version() < version.Newest {
		return nil, fmt.Errorf("the backup is from before `upgrade finish`: add --mid-upgrade if that has still not been run, or else --upgraded. "+
			"Then empty %s, and recover again", r.Data)
	}
	keys, err := registry.Keys(before)
	if err != nil {
		return nil, err
	}
	backedUp := keys.Clone()
	settings, _ := catalog.Cluster.Get(before, catalog.SettingsID)
	if r.Plan != nil && r.Plan.Speed != 0 && r.Plan.Speed != settings.Speed {
		return nil, fmt.Errorf("the backup's speed is %v km/ms, and a plan cannot change it", settings.Speed)
	}
	specs := slices.DeleteFunc(slices.Clone(r.nodes(before)), func(spec api.NodeSpec) bool { return spec.Spare }) // They are added afterwards.
	if err := cmp.Or(checkNodes(specs), r.renew(keys)); err != nil {
		return nil, err
	}
	for name := range keys.Readers { // The old coordinators know the staged signing key too.
		keys.DropReader(name)
	}
	if r.NewRecoveryKey {
		if err := in.makeRecoveryKey(keys); err != nil {
			return nil, err
		}
	}
	members, err := enlist(specs, before.Version(), settings.Speed, keys)
	if err != nil {
		return nil, err
	}
	if r.KeepAuthority {
		if err := r.checkSuccession(ctx, before, keys, members); err != nil {
			return nil, fmt.Errorf("%w. Then empty %s, and recover again", err, r.Data)
		}
		to.Succeeds = replicasCertificates(before)
	}
	encrypted, err := enrol.EncryptChanged(backedUp, keys)
	if err != nil {
		return nil, err
	}
	err = c.Update(ctx, func(tx *catalog.Tx) error {
		if r.KeepAuthority {
			tx.Describe("recovered the cluster with new replicas and coordinators")
		} else {
			tx.Describe("recovered the cluster under a new authority")
		}
		enrol.Rebuild(tx, encrypted, members.nodes(), r.KeepAuthority)
		catalog.APIKeys.Put(tx, catalog.HashSecret(in.AdminKey), catalog.AdminKey("made by a recovery"))
		return nil
	})
	if err != nil {
		return nil, err
	}
	// A replica on an empty folder has no other way to know them until it can check in.
	for _, m := range members {
		m.state.Cluster.Revoked = enrol.RevokedFor(c.Snapshot(), m.node.Role())
	}
	return specs, in.write(keys, members)
}
