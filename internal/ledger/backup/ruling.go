package backup

import (
	"context"
	"crypto/x509"
	"fmt"
	"strings"
	"sync"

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
	Authorities []*x509.Certificate
	// FromRollback applies what the ledger lacks of its own history's list and of later ones. FromClone retires that.
	FromRollback, FromClone bool
	AcceptUnverified        bool
	Revokes                 func(changes []entry.Lasting, fingerprint string) bool
}

// Rule comes before TakeArchive, and puts the choice in the archive for the replicas. It returns what the ledger lacks of the lists
// that it will take from. If the choice leaves something open, it changes nothing, and returns a store.ErrUnsettled.
//
// It never guesses the cause: a clone or a rehearsal that has taken the archive leaves there just what the ledger itself would have.
func (c ListChoice) Rule(ctx context.Context, client *ledger.Client, leader ledger.Member, archive pack.Archive) (lacking entry.List, _ error) {
	chosen := c.FromRollback || c.FromClone || c.AcceptUnverified || len(c.Authorities) > 0
	_, advice, asks := strings.Cut(leader.ArchiveProblem, store.ErrUnsettled.Error())
	if asks && !chosen {
		return lacking, fmt.Errorf("%w%s", store.ErrUnsettled, advice)
	}
	founding, _, err := termOf(ctx, client, leader, 1)
	if err != nil {
		return lacking, err
	}
	// The leader's list is read after the archive's, or a piece that it had just put there would pass for a clone's.
	ownList := sync.OnceValues(func() (*store.Note, error) {
		_, list, err := client.ListOf(ctx, leader.Name)
		return &store.Note{Founding: founding, List: list}, err
	})
	trust := store.ListTrust{Signers: c.Operator.Signers(), Revokes: c.Revokes, Lacks: func(l entry.List) (entry.List, error) {
		own, err := ownList()
		return own.Lacks(l), err
	}}
	trust.Ruling, err = c.ruling(ctx, archive, founding)
	if err != nil {
		return lacking, err
	}
	survey := func() (*store.ListSurvey, error) {
		return store.SurveyLists(ctx, archive, founding, leader.History, trust, func(h entry.History) (bool, error) { return h >= leader.History, nil })
	}
	lists, err := survey()
	if err == nil && c.FromClone {
		if err := retireClones(ctx, archive, lists); err != nil {
			return lacking, err
		}
		lists, err = survey()
	}
	if err == nil {
		err = store.Unsettled(lists.Unverified, lists.Undecided)
	}
	if err != nil {
		return lacking, err
	}
	for _, list := range lists.ToTake {
		lacking.Removals, lacking.Lasting = append(lacking.Removals, list.Removals...), append(lacking.Lasting, list.Lasting...)
	}
	lacking, err = trust.Lacks(lacking)
	if err == nil && (chosen || lacking.Len() > 0) {
		err = trust.Ruling.Write(ctx, archive, c.Operator)
	}
	return lacking, err
}

func retireClones(ctx context.Context, archive pack.Archive, lists *store.ListSurvey) error {
	if err := store.Unsettled(lists.Unverified, nil); err != nil {
		return err
	}
	if err := lists.RetireClones(ctx, archive); err != nil {
		return fmt.Errorf("the clone's list is still in the archive, and a force or a restore would apply it: stop the clone, let this key delete objects, and try again: %w", err)
	}
	return nil
}

func (c ListChoice) ruling(ctx context.Context, archive pack.Archive, founding uint64) (store.ListRuling, error) {
	ruling := store.ListRuling{AcceptUnverified: c.AcceptUnverified}
	if c.FromRollback {
		ruling.Cause = store.Rollback
	}
	vouched := c.Operator.Signers()
	vouched.Authorities = c.Authorities
	err := ruling.Cover(ctx, archive, founding, store.ListTrust{Signers: vouched, Revokes: c.Revokes})
	return ruling, err
}
