package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

func TestTheArchivesListCountsOnlyAsAReplicaSignedIt(t *testing.T) {
	const founding = 7
	authority := identitytest.New(t)
	leader, revoked, removed := authority.Issue(identity.Ledger, "l1"), authority.Issue(identity.Ledger, "l2"), authority.Issue(identity.Ledger, "l3")
	leader.SetRevoked(func(fingerprint string) bool { return fingerprint == revoked.Self().Fingerprint })
	trust := ListTrust{
		Signers: leader.Signers(),
		Revokes: func(changes []entry.Lasting, fingerprint string) bool {
			return fingerprint == removed.Self().Fingerprint && slices.ContainsFunc(changes, func(l entry.Lasting) bool { return l.ID == "first" })
		},
		Lacks: func(list entry.List) (entry.List, error) {
			return (&Note{List: entry.List{Lasting: []entry.Lasting{{ID: "known"}}}}).Lacks(list), nil
		},
	}
	named := func(upTo, after uint64) string { return fmt.Sprintf(listName, historyPrefix(founding, 1), upTo, after) }
	signed := func(by *identity.Identity, name string, founding uint64, id string) []byte {
		line, err := (&Note{Founding: founding, List: entry.List{Lasting: []entry.Lasting{{ID: id}}}}).lines()
		require.NoError(t, err)
		content, err := by.Sign(listPurpose(name), line)
		require.NoError(t, err)
		return content
	}
	first, next, later := named(10, 0), named(20, 10), named(30, 20)
	read := func(trust ListTrust, name string, content []byte) (*Note, []string) {
		archive := new(packtest.Archive)
		archive.Objects.Store(first, signed(leader, first, founding, "first"))
		archive.Objects.Store(name, content)
		list, faults, err := ReadArchivedList(t.Context(), archive, founding, trust)
		require.NoError(t, err)
		return list, faults
	}
	sound := signed(leader, next, founding, "second")
	altered := bytes.Replace(sound, identity.Unverified(sound), identity.Unverified(signed(leader, next, founding, "forged")), 1)
	for name, c := range map[string]struct {
		object  string
		content []byte
		applied int
		fault   string
	}{
		"sound":                  {next, sound, 2, ""},
		"unsigned":               {next, identity.Unverified(sound), 1, "no signed list"},
		"empty":                  {next, []byte{}, 1, "no signed list"},
		"altered":                {next, altered, 1, "signature is wrong"},
		"renamed":                {named(40, 10), sound, 1, "signature is wrong"},
		"another authority's":    {next, signed(identitytest.New(t).Issue(identity.Ledger, "l1"), next, founding, "second"), 1, "unknown authority"},
		"another ledger's":       {next, signed(leader, next, founding+1, "second"), 1, "no signed list"},
		"a verifier's":           {next, signed(authority.Issue(identity.Verifier, "v1"), next, founding, "second"), 1, "not by a replica"},
		"revoked":                {next, signed(revoked, next, founding, "second"), 1, "l2 is revoked"},
		"revoked in the archive": {next, signed(removed, next, founding, "second"), 1, "l3 as revoked"},
		"revoked, and a repeat":  {next, signed(revoked, next, founding, "first"), 1, ""},
		"revoked, and known":     {next, signed(revoked, next, founding, "known"), 1, ""},
		"after a gap":            {later, signed(leader, later, founding, "third"), 2, "is missing"},
		"overlapping":            {named(20, 5), signed(leader, named(20, 5), founding, "second"), 2, ""},
	} {
		list, faults := read(trust, c.object, c.content)
		require.Equal(t, c.applied, list.Len(), name)
		if c.fault == "" {
			require.Empty(t, faults, name)
			continue
		}
		require.Len(t, faults, 1, name)
		require.Regexp(t, "^"+c.object+": .*"+c.fault, faults[0], name)
	}

	trust.Signers.Since = leader.Certificate().NotAfter.Add(time.Hour)
	list, faults := read(trust, next, sound)
	require.Zero(t, list.Len())
	require.Contains(t, faults[0], "had expired")
}

func TestAnObjectOfTheListIsReadInOneRequest(t *testing.T) {
	archive, stored, requests := new(packtest.Archive), bytes.Repeat([]byte("listed"), 50_000), 0
	archive.Objects.Store("list", stored)
	archive.Fault.Store(new(func(ctx context.Context) error {
		requests++
		return ctx.Err()
	}))
	content, err := readObject(t.Context(), archive, "list")
	require.NoError(t, err)
	require.Equal(t, stored, content)
	require.Equal(t, 2, requests, "one opens it, and one reads it")
}
