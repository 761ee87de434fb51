package backup

import (
	"context"
	"crypto/x509"
	"fmt"
	"strings"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

// A ListChoice is what an operator who takes the archive over says of its list.
type ListChoice struct {
	// Operator has a replica's credentials.
	Operator *identity.Identity
	// Authorities, if any, verify what the ledger's own do not.
	Authorities      []*x509.Certificate
	Cause            store.Cause
	AcceptUnverified bool
	Revokes          func(changes []entry.Lasting, fingerprint string) bool
}

// Rule comes before TakeArchive, and puts the choice in the archive for the replicas. It returns what the ledger lacks of the lists
// that it will take from. If the choice leaves something open, it changes nothing, and returns a store.ErrUnsettled.
//
// It never guesses the cause: a clone or a rehearsal that has taken the archive leaves there just what the ledger itself would have.
func (c ListChoice) Rule(ctx context.Context, client *ledger.Client, leader ledger.Member, archive pack.Archive) (lacking entry.List, _ error) {
	chosen := c.Cause != "" || c.AcceptUnverified || len(c.Authorities) > 0
	_, advice, asks := strings.Cut(leader.ArchiveProblem, store.ErrUnsettled.Error())
	if asks && !chosen {
		return lacking, fmt.Errorf("%w%s", store.ErrUnsettled, advice)
	}
	founding, _, err := termOf(ctx, client, leader, 1)
	if err != nil {
		return lacking, err
	}
	own := store.Note{Founding: founding}
	if _, own.List, err = client.ListOf(ctx, leader.Name); err != nil {
		return lacking, err
	}
	trust := store.ListTrust{Signers: c.Operator.Signers(), Revokes: c.Revokes, Lacks: func(l entry.List) (entry.List, error) { return own.Lacks(l), nil }}
	trust.Ruling, err = c.ruling(ctx, archive, founding)
	if err != nil {
		return lacking, err
	}
	lists, err := store.SurveyLists(ctx, archive, founding, leader.History, trust, func(h entry.History) (bool, error) { return h >= leader.History, nil })
	if err == nil {
		err = store.Unsettled(lists.Unverified, lists.Undecided)
	}
	if err != nil {
		return lacking, err
	}
	for _, list := range lists.ToTake {
		lacking.Removals, lacking.Lasting = append(lacking.Removals, list.Removals...), append(lacking.Lasting, list.Lasting...)
	}
	if lacking = own.Lacks(lacking); chosen || lacking.Len() > 0 {
		err = trust.Ruling.Write(ctx, archive, c.Operator)
	}
	return lacking, err
}

func (c ListChoice) ruling(ctx context.Context, archive pack.Archive, founding uint64) (store.ListRuling, error) {
	ruling := store.ListRuling{Cause: c.Cause, AcceptUnverified: c.AcceptUnverified}
	vouched := c.Operator.Signers()
	vouched.Authorities = c.Authorities
	err := ruling.Cover(ctx, archive, founding, store.ListTrust{Signers: vouched, Revokes: c.Revokes})
	return ruling, err
}
