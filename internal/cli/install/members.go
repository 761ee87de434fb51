package install

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// A member is a node whose keys are made here, and not on its own machine.
type member struct {
	node  enrol.Node
	state credentials.State
	cert  *x509.Certificate
	key   *ecdsa.PrivateKey
}

type members []*member

func (all members) nodes() (nodes []enrol.Node) {
	for _, m := range all {
		nodes = append(nodes, m.node)
	}
	return nodes
}

func checkNodes(specs []api.NodeSpec) error {
	count, names := map[identity.Role]int{}, map[string]bool{}
	for i, spec := range specs {
		err := enrol.CheckSpec(spec)
		for _, earlier := range specs[:i] {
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

// enlist makes every node's keys, and makes the coordinators among them the keyring's only readers.
func enlist(specs []api.NodeSpec, active version.Cluster, speed float64, keys *keyring.Keys) (all members, err error) {
	keys.Readers = map[string][]byte{}
	for _, spec := range specs {
		role := identity.Role(spec.Role)
		m := &member{state: credentials.State{Spec: spec}}
		if role != identity.Ledger {
			m.state.Secrets = []credentials.Secret{credentials.NewSecret()}
		}
		public, err := m.state.PublicKey()
		if err != nil {
			return nil, err
		}
		if role == identity.Coordinator {
			keys.Readers[spec.Name] = public
		}
		if m.state.Cluster, err = enrol.Describe(role, active, speed, keys, specs); err != nil {
			return nil, err
		}
		if m.key, err = identity.NewKey(); err != nil {
			return nil, err
		}
		if m.cert, err = enrol.Issue(keys, spec, &m.key.PublicKey); err != nil {
			return nil, err
		}
		m.node = enrol.NewNode(spec, public, m.cert, keys)
		all = append(all, m)
	}
	return all, nil
}
