// Package install makes the credentials of a new or recovered cluster, and of a node that joins one.
package install

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/reach"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyfile"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/worker/admin"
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
	// Beside Cells, they are the verifiers that every cell uses.
	Nodes []api.NodeSpec `json:"nodes,omitzero"`
	// Cells make it a plan of several clusters. Take each one's own with Cell.
	Cells []CellPlan `json:"cells,omitzero"`
}

// Installation is what Init or Recover made.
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
	AuditKeyFile string `json:"audit_key_file,omitzero"`
	// RecoveryKeyFile holds the recovery key, if one was made.
	RecoveryKeyFile string `json:"recovery_key_file,omitzero"`
}

// Credentials returns the named founder's credentials folder.
func (in *Installation) Credentials(node string) string { return filepath.Join(in.Dir, "nodes", node) }

func (p *Plan) check() error {
	switch {
	case len(p.Cells) > 0:
		return errors.New("the plan has cells, and one cell's is needed")
	case !(p.Speed > 0 && p.Speed <= maxSpeed):
		return fmt.Errorf("the speed must be above 0 and at most %d km/ms", maxSpeed)
	case p.Speed < judge.DefaultSpeed && !p.Lab:
		return fmt.Errorf("signals in fibre beat %v km/ms, so verdicts would be false: only a lab (--lab) may go below %v", p.Speed, judge.DefaultSpeed)
	}
	return cmp.Or(checkNodes(p.Nodes), checkIPVersions(p.Nodes))
}

// checkIPVersions refuses verifiers that would share checks, and that no prover could reach from one address. What host
// names have is left to the coordinators, which look them up.
func checkIPVersions(specs []api.NodeSpec) error {
	for field, listed := range map[string]func(api.NodeSpec) string{
		"address":   func(spec api.NodeSpec) string { return "udp://" + spec.Address },
		"websocket": func(spec api.NodeSpec) string { return spec.WebSocket },
	} {
		byIs4 := map[bool][]api.NodeSpec{}
		for _, spec := range specs {
			if u, err := url.Parse(listed(spec)); err == nil && spec.Role == string(identity.Verifier) {
				if ip, err := netip.ParseAddr(u.Hostname()); err == nil {
					byIs4[ip.Unmap().Is4()] = append(byIs4[ip.Unmap().Is4()], spec)
				}
			}
		}
		tooFew := min(len(byIs4[true]), len(byIs4[false])) < api.MinVerifiers
		for _, v4 := range byIs4[true] {
			for _, v6 := range byIs4[false] {
				if tooFew || geo.DistanceKm(geo.Point(v4.Position), geo.Point(v6.Position)) < reach.TogetherKm {
					return fmt.Errorf("the %s of %s is IPv4 and that of %s is IPv6, but a check's verifiers must all see one address: "+
						"list them by one version, or by names that have both", field, v4.Name, v6.Name)
				}
			}
		}
	}
	return nil
}

// Init makes a cluster's keys and its founders' credentials in dir, which must be new or empty.
func Init(dir string, plan Plan) (*Installation, error) {
	plan.Speed = cmp.Or(plan.Speed, judge.DefaultSpeed)
	if err := cmp.Or(plan.check(), credentials.Vacant(dir)); err != nil {
		return nil, err
	}
	for _, spec := range plan.Nodes {
		if spec.Spare {
			return nil, api.Refuse(api.CodeBadRequest, "%s is a spare: add it once the cluster runs", spec.Name)
		}
	}
	in := newInstallation(dir)
	in.AuditKeyFile = filepath.Join(dir, "audit.key")
	auditKey, err := keyfile.EnsureEd25519(in.AuditKeyFile)
	if err != nil {
		return nil, err
	}
	keys, err := keyring.NewKeys(auditKey)
	if err != nil {
		return nil, err
	}
	if err := in.makeRecoveryKey(keys); err != nil {
		return nil, err
	}
	founders, err := enlist(plan.Nodes, version.Newest, plan.Speed, keys)
	if err != nil {
		return nil, err
	}
	seed := &enrol.Seed{
		Settings: catalog.Settings{Speed: plan.Speed, Lab: plan.Lab}, Nodes: founders.nodes(),
		APIKeys: map[string]catalog.APIKey{catalog.HashSecret(in.AdminKey): catalog.AdminKey("first admin key")},
	}
	if seed.Keyring, err = keys.Encrypt(); err != nil {
		return nil, err
	}
	for _, m := range founders {
		if m.state.Founder = m.node.Role() == identity.Ledger; m.node.Role() == identity.Coordinator {
			m.state.Seed = seed
		}
	}
	return in, in.write(keys, founders)
}

func newInstallation(dir string) *Installation {
	return &Installation{
		Dir: dir, CAFile: filepath.Join(dir, identity.TrustFile), Roots: x509.NewCertPool(),
		AdminKey: catalog.NewSecret(admin.APIKeyPrefix), AdminKeyFile: filepath.Join(dir, "admin.key"),
	}
}

// WriteRecoveryKey makes a recovery key in a file.
func WriteRecoveryKey(file string) (keyring.RecoverySecret, error) {
	secret := keyring.NewRecoverySecret()
	return secret, keyfile.Write(file, []byte(secret+"\n"))
}

func (in *Installation) makeRecoveryKey(keys *keyring.Keys) error {
	in.RecoveryKeyFile = filepath.Join(in.Dir, "recovery.key")
	secret, err := WriteRecoveryKey(in.RecoveryKeyFile)
	if err == nil {
		keys.Recovery, err = secret.Public()
	}
	return err
}

// write saves the nodes' folders, the authority and the admin key.
func (in *Installation) write(keys *keyring.Keys, nodes members) error {
	trusted, err := keys.Trusted()
	if err != nil {
		return err
	}
	in.AuditKey = keys.AuditKey.String()
	in.Roots.AddCert(trusted[0])
	var group errgroup.Group
	group.SetLimit(writers)
	for _, m := range nodes {
		if m.node.Role() == identity.Coordinator {
			in.URLs = append(in.URLs, "https://"+m.state.Spec.Address)
		}
		group.Go(func() error { return credentials.Create(in.Credentials(m.state.Spec.Name), m.state, m.cert, m.key) })
	}
	return errors.Join(
		group.Wait(),
		keyfile.Write(in.CAFile, identity.EncodeCertificates(trusted...)),
		keyfile.Write(in.AdminKeyFile, []byte(in.AdminKey+"\n")),
	)
}
