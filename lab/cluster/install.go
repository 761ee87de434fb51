package cluster

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/pki/identity"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// Installation is what `regioncheck init` made for a cluster.
type Installation struct {
	URLs     []string `json:"urls"`
	CA       []byte   `json:"ca"`
	AdminKey string   `json:"admin_key,omitzero"`
	AuditKey string   `json:"audit_key"`
	// Version is what that program printed for --version.
	Version string `json:"version"`
	// Credentials holds the nodes' credentials folders, by name.
	Credentials map[string]Files `json:"credentials"`
}

// Listing is what a cluster is told of a verifier.
type Listing struct {
	world.Verifier
	// PeerUDP is where other verifiers probe it. Without one it is not surveyed.
	PeerUDP string
}

// Listings lists verifiers where the world has them, and not to be surveyed.
func Listings(verifiers []world.Verifier) []Listing {
	listings := make([]Listing, len(verifiers))
	for i, v := range verifiers {
		listings[i].Verifier = v
	}
	return listings
}

func productRole(role scenario.Role) identity.Role {
	if role == scenario.Replica {
		return identity.Ledger
	}
	return identity.Role(role)
}

func (n Node) spec(listing Listing) api.NodeSpec {
	spec := api.NodeSpec{Name: n.Name, Role: string(productRole(n.Role)), Address: n.Address(), Zone: n.Zone}
	switch n.Role {
	case scenario.Coordinator:
		spec.NodeAddress = n.heartbeats()
	case scenario.Verifier:
		spec.WebSocket, spec.PeerUDP = "wss://"+n.public(portSecond), listing.PeerUDP
		spec.Metro, spec.Position, spec.ErrorKm = listing.Metro, api.Point(listing.Position), listing.ErrorKm
	}
	return spec
}

// Install has a regioncheck program make a new cluster's authority and keys, and the credentials of its replicas and
// coordinators, for a map that is slow times slower than life. Verifiers join once those run.
func Install(ctx context.Context, program string, layout Layout, slow float64) (*Installation, error) {
	dir, err := os.MkdirTemp("", "regionlab-init-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	plan := install.Plan{Speed: judge.DefaultSpeed / slow}
	for _, n := range layout {
		if n.Role != scenario.Verifier {
			plan.Nodes = append(plan.Nodes, n.spec(Listing{}))
		}
	}
	planned, err := json.Marshal(plan)
	if err != nil {
		return nil, err
	}
	printed, err := runProgram(ctx, program, planned, "init", dir, "--plan", "-", "--lab", "--json")
	if err != nil {
		return nil, fmt.Errorf("installing the cluster: %w", err)
	}
	var made install.Installation
	if err := json.Unmarshal(printed, &made); err != nil {
		return nil, fmt.Errorf("reading what init printed: %w", err)
	}
	in := &Installation{URLs: layout.URLs(), AuditKey: made.AuditKey, Credentials: map[string]Files{}}
	for _, spec := range plan.Nodes {
		if in.Credentials[spec.Name], err = ReadFiles(made.Credentials(spec.Name)); err != nil {
			return nil, err
		}
	}
	version, versionErr := runProgram(ctx, program, nil, "--version")
	adminKey, keyErr := os.ReadFile(made.AdminKeyFile)
	in.Version, in.AdminKey = string(bytes.TrimSpace(version)), string(bytes.TrimSpace(adminKey))
	in.CA, err = os.ReadFile(made.CAFile)
	return in, errors.Join(versionErr, keyErr, err)
}

// Roots vouches for the cluster's coordinators and verifiers.
func (in *Installation) Roots() *x509.CertPool {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(in.CA)
	return roots
}

// Client returns a client of those coordinators, or of all. The caller must close it.
func (in *Installation) Client(apiKey string, urls ...string) (*client.Client, error) {
	if len(urls) == 0 {
		urls = in.URLs
	}
	return client.New(client.Config{URLs: urls, APIKey: apiKey, RootCAs: in.Roots()})
}
