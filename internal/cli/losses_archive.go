package cli

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/api"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger/archive"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// readArchive returns what the archive's list has from the cluster's replicas, if there is an archive. given are the other lists, or nil.
func (f *lossFlags) readArchive(ctx context.Context, dir, folder string, given *store.Note) (list *store.Note, err error) {
	if f.archive, err = archive.New(f.archiveAddress); f.archive == nil {
		return nil, err
	}
	known, err := readKnown(ctx, dir, given)
	if err != nil {
		return nil, err
	}
	signers, err := f.signers(known, folder)
	if err != nil {
		return nil, err
	}
	lacks := func(other entry.List) (entry.List, error) { return known.Lacks(other), nil }
	list, f.unverified, err = backup.ArchivedList(ctx, vfs.Default, dir, f.archive, store.ListTrust{Signers: signers, Revokes: enrol.Revokes, Lacks: lacks})
	return list, err
}

// knownApart is what a recovery knows without the archive.
type knownApart struct {
	store.Note
	keyrings []*keyring.Encrypted
}

func (k *knownApart) addKeyrings(changes []entry.Lasting) {
	for _, change := range changes {
		for _, w := range change.Writes {
			if encrypted, ok := enrol.StoredKeyring(entry.KV(w)); ok {
				k.keyrings = append(k.keyrings, encrypted)
			}
		}
	}
}

func readKnown(ctx context.Context, dir string, given *store.Note) (*knownApart, error) {
	known := new(knownApart)
	var unreadable error
	add := func(kv entry.KV) bool {
		if encrypted, ok := enrol.StoredKeyring(kv); ok {
			known.keyrings = append(known.keyrings, encrypted)
		}
		list, err := entry.Txn{Put: []entry.KV{kv}}.List()
		known.Removals, known.Lasting = append(known.Removals, list.Removals...), append(known.Lasting, list.Lasting...)
		unreadable = cmp.Or(unreadable, err)
		return false
	}
	if _, err := backup.EverPut(ctx, vfs.Default, dir, add); err != nil || given == nil {
		return known, cmp.Or(err, unreadable)
	}
	known.Removals, known.Lasting = append(known.Removals, given.Removals...), append(known.Lasting, given.Lasting...)
	for _, change := range given.Lasting {
		for _, w := range change.Writes {
			add(entry.KV(w))
		}
	}
	return known, unreadable
}

// signers returns who may have written the archive's list. A restore goes by its replica's credentials, and recover by the keyring.
func (f *lossFlags) signers(known *knownApart, folder string) (signers identity.Signers, err error) {
	var revoked []string
	if folder != "" {
		id, state, err := credentials.Load(folder)
		if err != nil {
			return signers, err
		}
		signers, revoked = id.Signers(), state.Cluster.Revoked
	}
	signers.Revoked = func(fingerprint string) bool {
		return slices.Contains(revoked, fingerprint) || enrol.Revokes(known.Lasting, fingerprint)
	}
	if folder != "" {
		return signers, nil
	}
	for _, change := range known.Lasting { // Renewals are listed, so one is recent.
		if at := time.UnixMilli(change.AtMs); at.After(signers.Since) {
			signers.Since = at
		}
	}
	if f.authorityFile == "" {
		known.keyrings = append(known.keyrings, f.keyrings...)
		signers.Authorities, err = known.authorities(f.open)
		return signers, err
	}
	signers.Authorities, err = readAuthorities(f.authorityFile)
	return signers, err
}

func readAuthorities(path string) (authorities []*x509.Certificate, _ error) {
	encoded, err := os.ReadFile(path)
	if err == nil {
		authorities, err = identity.ParseCertificates(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("--archive-ca: %w", err)
	}
	return authorities, nil
}

// authorities returns those that some version of the keyring trusts, and none has revoked.
func (k *knownApart) authorities(open func(*keyring.Encrypted) (*keyring.Keys, error)) (trusted []*x509.Certificate, _ error) {
	revoked := map[string]bool{}
	var refusal error
	for _, encrypted := range k.keyrings {
		keys, err := open(encrypted)
		if err != nil {
			refusal = fmt.Errorf("%w. If only the archive's list has that key, add --archive-ca", err)
			continue
		}
		for _, key := range keys.List {
			revoked[key.ID] = revoked[key.ID] || key.State == api.KeyRevoked
		}
		more, err := keys.Trusted()
		if err != nil {
			return nil, err
		}
		trusted = append(trusted, more...)
	}
	if len(trusted) == 0 {
		return nil, refusal
	}
	return slices.DeleteFunc(trusted, func(cert *x509.Certificate) bool { return revoked[keyring.AuthorityID(cert)] }), nil
}
