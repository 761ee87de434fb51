// Package install makes the credentials of a new cluster, and of a node that joins one.
package install

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/admin"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyfile"
	"regioncheck/internal/pki/keyring"
)

// maxSpeed is light's in a vacuum, rounded up.
const maxSpeed = 300

// writers is how many folders are written at once. Each waits on several syncs.
const writers = 32

// Plan describes a new cluster.
type Plan struct {
	// Speed is the fastest that a signal is taken to travel, in km per ms. Zero means 205.
	Speed float64 `json:"speed,omitzero"`
	// Lab allows a lower speed, and verifiers that are not surveyed. It is never read from a file.
	Lab bool `json:"-"`
	// Nodes are the founders: a replica or more, a coordinator or more, and any verifiers.
	Nodes []api.NodeSpec `json:"nodes"`
}

// Installation is what Init made.
type Installation struct {
	Dir string `json:"dir"`
	// URLs are the coordinators'.
	URLs   []string       `json:"urls"`
	CAFile string         `json:"ca_file"`
	Roots  *x509.CertPool `json:"-"`
	// AdminKey is the first API key, and AdminKeyFile holds it.
	AdminKey     string `json:"-"`
	AdminKeyFile string `json:"admin_key_file"`
	// AuditKey is the public key that auditors pin, and AuditKeyFile holds its private half.
	AuditKey     string `json:"audit_key"`
	AuditKeyFile string `json:"audit_key_file"`
}

// Credentials returns the named founder's credentials folder.
func (in *Installation) Credentials(node string) string { return filepath.Join(in.Dir, "nodes", node) }

func (p *Plan) check() error {
	switch {
	case !(p.Speed > 0 && p.Speed <= maxSpeed):
		return fmt.Errorf("the speed must be above 0 and at most %d km/ms", maxSpeed)
	case p.Speed < judge.DefaultSpeed && !p.Lab:
		return fmt.Errorf("signals in fibre beat %v km/ms, so verdicts would be false: only a lab (--lab) may go below %v", p.Speed, judge.DefaultSpeed)
	}
	count, names := map[identity.Role]int{}, map[string]bool{}
	for i, spec := range p.Nodes {
		err := enrol.CheckSpec(spec)
		for _, earlier := range p.Nodes[:i] {
			err = cmp.Or(err, enrol.CheckApart(earlier, spec))
		}
		if err != nil {
			return err
		}
		// Each name is also a folder's, and some file systems ignore case.
		if names[strings.ToLower(spec.Name)] {
			return fmt.Errorf("two nodes are called %s", spec.Name)
		}
		names[strings.ToLower(spec.Name)] = true
		count[identity.Role(spec.Role)]++
	}
	if count[identity.Ledger] == 0 || count[identity.Coordinator] == 0 {
		return errors.New("a cluster needs at least one ledger node and one coordinator")
	}
	return nil
}

// Init makes a cluster's keys and its founders' credentials in dir, which must be new or empty.
func Init(dir string, plan Plan) (*Installation, error) {
	plan.Speed = cmp.Or(plan.Speed, judge.DefaultSpeed)
	if err := cmp.Or(plan.check(), credentials.Vacant(dir)); err != nil {
		return nil, err
	}
	in := &Installation{
		Dir: dir, CAFile: filepath.Join(dir, identity.TrustFile), Roots: x509.NewCertPool(),
		AdminKey: catalog.NewSecret(admin.APIKeyPrefix), AdminKeyFile: filepath.Join(dir, "admin.key"),
		AuditKeyFile: filepath.Join(dir, "audit.key"),
	}
	auditKey, err := keyfile.EnsureEd25519(in.AuditKeyFile)
	if err != nil {
		return nil, err
	}
	keys, err := keyring.NewKeys(auditKey)
	if err != nil {
		return nil, err
	}
	in.AuditKey = keys.AuditKey.String()
	trusted, err := keys.Trusted()
	if err != nil {
		return nil, err
	}
	in.Roots.AddCert(trusted[0])
	for _, spec := range plan.Nodes {
		if spec.Role == string(identity.Coordinator) {
			in.URLs = append(in.URLs, "https://"+spec.Address)
		}
	}
	return in, errors.Join(
		in.found(plan, keys),
		keyfile.Write(in.CAFile, identity.EncodeCertificates(trusted...)),
		keyfile.Write(in.AdminKeyFile, []byte(in.AdminKey+"\n")),
	)
}

// found writes the founders' folders.
func (in *Installation) found(plan Plan, keys *keyring.Keys) error {
	seed := &enrol.Seed{
		Settings: catalog.Settings{Speed: plan.Speed, Lab: plan.Lab},
		APIKeys: map[string]catalog.APIKey{
			catalog.HashSecret(in.AdminKey): {Label: "first admin key", Scopes: []api.Scope{api.ScopeAdmin}, Created: time.Now().UTC()},
		},
	}
	// Coordinators hold the seed, so nothing is written until it is whole.
	var writes []func() error
	for _, spec := range plan.Nodes {
		role := identity.Role(spec.Role)
		state := credentials.State{Spec: spec, Founder: role == identity.Ledger}
		if role != identity.Ledger {
			state.Secrets = []credentials.Secret{credentials.NewSecret()}
		}
		public, err := state.PublicKey()
		if err != nil {
			return err
		}
		if role == identity.Coordinator {
			state.Seed, keys.Readers[spec.Name] = seed, public
		}
		if state.Cluster, err = enrol.Describe(role, plan.Speed, keys, plan.Nodes); err != nil {
			return err
		}
		key, err := identity.NewKey()
		if err != nil {
			return err
		}
		cert, err := enrol.Issue(keys, spec, &key.PublicKey)
		if err != nil {
			return err
		}
		seed.Nodes = append(seed.Nodes, enrol.NewNode(spec, public, cert, keys))
		writes = append(writes, func() error { return credentials.Create(in.Credentials(spec.Name), state, cert, key) })
	}
	var err error
	if seed.Keyring, err = keys.Encrypt(); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(writers)
	for _, write := range writes {
		group.Go(write)
	}
	return group.Wait()
}
