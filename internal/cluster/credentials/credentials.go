// Package credentials is a node's credentials folder: who it is, its secrets, and where the rest
// of the cluster is. It is apart from the data folder, so a node that loses its data is still itself.
package credentials

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyfile"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/pki/sig"
)

const stateFile = "node.json"

// State is all of a credentials folder but the certificates.
type State struct {
	// Version is the cluster version that the node has heard of. It is also the file's format, so that a release which
	// does not support it refuses to start.
	Version version.Cluster `json:"version"`
	Spec    api.NodeSpec    `json:"spec"`
	// Secrets, newest first, are a verifier's report key or what opens a coordinator's copy of the
	// keyring. A coordinator keeps its old ones, which open the keyring in old backups.
	Secrets []Secret `json:"secrets,omitempty"`
	// Cluster is as the node last heard.
	Cluster enrol.Cluster `json:"cluster"`
	// Date is the ledger's time when it last heard, to within a day. 0.4.0 kept none.
	Date time.Time `json:"date,omitzero"`
	// Seed is set on a founding coordinator until it has seen the catalog filled. Kept longer, it
	// could begin a second history on an emptied ledger.
	Seed *enrol.Seed `json:"seed,omitzero"`
	// Founder is set on a founding replica until it holds part of the ledger. From then on, an
	// empty data folder is a loss and not a beginning.
	Founder bool `json:"founder,omitzero"`
}

// Secret is 32 random bytes.
type Secret = []byte

// NewSecret returns a fresh secret.
func NewSecret() Secret {
	secret := make(Secret, ed25519.SeedSize)
	_, _ = rand.Read(secret) // never fails
	return secret
}

// ReportSigner returns the signer of a verifier with that secret.
func ReportSigner(secret Secret) *sig.Signer { return sig.NewSigner(ed25519.NewKeyFromSeed(secret)) }

// PublicKey returns the public half of the newest secret. A replica has none.
func (s *State) PublicKey() ([]byte, error) {
	switch identity.Role(s.Spec.Role) {
	case identity.Verifier:
		public := ReportSigner(s.Secrets[0]).Public()
		return public[:], nil
	case identity.Coordinator:
		return keyring.ReaderKey(s.Secrets[0])
	}
	return nil, nil
}

// Vacant refuses a folder that has anything in it, so that no key is ever overwritten. A new volume's lost+found is nothing,
// and nor is what a crash has left of a join's first write.
func Vacant(dir string) error {
	entries, err := os.ReadDir(dir)
	if slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		return e.Name() != "lost+found" && !strings.HasPrefix(e.Name(), "."+joiningFile)
	}) {
		return fmt.Errorf("%s is not empty: choose a new folder", dir)
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// Create writes a new node's folder.
func Create(dir string, state State, cert *x509.Certificate, key *ecdsa.PrivateKey) error {
	trusted, err := identity.ParseCertificates([]byte(state.Cluster.Authorities))
	if err != nil {
		return err
	}
	id, err := identity.New(cert, key, trusted)
	if err != nil {
		return err
	}
	if err := state.Save(dir); err != nil {
		return err
	}
	return id.Save(dir)
}

// Save replaces the state in a folder.
func (s State) Save(dir string) error {
	s.Version = max(s.Version, s.Cluster.Version, version.V1)
	encoded, err := json.Marshal(&s, jsontext.WithIndent("  "), json.Deterministic(true))
	if err != nil {
		return err
	}
	return keyfile.Write(filepath.Join(dir, stateFile), append(encoded, '\n'))
}

// Load reads a folder.
func Load(dir string) (*identity.Identity, State, error) {
	var state State
	if IsJoining(dir) {
		return nil, state, fmt.Errorf("the join in %s did not finish: run it again", dir)
	}
	id, err := identity.Load(dir)
	if err != nil {
		return nil, state, err
	}
	path := filepath.Join(dir, stateFile)
	encoded, err := keyfile.Read(path)
	if err != nil {
		return nil, state, err
	}
	switch err := json.Unmarshal(encoded, &state); {
	case state.Version > version.Newest: // It comes first in the file, and the rest may have changed.
		return nil, state, fmt.Errorf("%s: %w", path, state.Version.Check())
	case err != nil:
		return nil, state, fmt.Errorf("%s: %w", path, err)
	case state.Version < version.V1:
		return nil, state, fmt.Errorf("%s has no version", path)
	case state.Spec.Name != id.Name || state.Spec.Role != string(id.Role):
		return nil, state, fmt.Errorf("%s is not for %s %s, whose certificate is beside it", path, id.Role, id.Name)
	case id.Role != identity.Ledger && (len(state.Secrets) == 0 || len(state.Secrets[0]) != ed25519.SeedSize):
		return nil, state, fmt.Errorf("%s has lost its secret", path)
	case len(state.Cluster.Coordinators) == 0:
		return nil, state, fmt.Errorf("%s names no coordinator", path)
	}
	id.Version.Hear(state.Version)
	id.SavedVersion = state.Version
	return id, state, nil
}
