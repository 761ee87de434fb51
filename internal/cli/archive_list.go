package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// listFlags are what take-archive is told of the archive's list.
type listFlags struct {
	authorityFile                             string
	fromClone, fromRollback, acceptUnverified bool
}

func (f *listFlags) add(command *cobra.Command) {
	command.Flags().BoolVar(&f.fromClone, "from-clone", false, "a clone or a rehearsal has written to the archive: take its erasures and revocations out of the list")
	command.Flags().BoolVar(&f.fromRollback, "from-rollback", false, "this ledger was rolled back, or a later recovery is given up: apply the erasures and revocations that were listed since")
	command.MarkFlagsMutuallyExclusive("from-clone", "from-rollback")
	command.Flags().StringVar(&f.authorityFile, "archive-ca", "", "`FILE`: the ca.pem of a cluster that wrote to the archive's list under another authority")
	command.Flags().BoolVar(&f.acceptUnverified, "accept-unverified", false, "give up any erasures, revocations and holds in the part of the archive's list that cannot be verified")
}

// rule passes the operator's choice on to the replicas, unless it leaves something open.
func (f *listFlags) rule(ctx context.Context, cmd *cobra.Command, replicas *ledger.Client, leader ledger.Member, bucket pack.Archive) (err error) {
	choice := backup.ListChoice{FromClone: f.fromClone, FromRollback: f.fromRollback, AcceptUnverified: f.acceptUnverified, Revokes: enrol.Revokes}
	if choice.Operator, _, err = credentials.Load(cmd.Flag("credentials").Value.String()); err == nil && f.authorityFile != "" {
		choice.Authorities, err = readAuthorities(f.authorityFile)
	}
	if err != nil {
		return err
	}
	lacking, err := choice.Rule(ctx, replicas, leader, bucket)
	if errors.Is(err, store.ErrUnsettled) {
		return &exitError{code: exitNo, message: "nothing was changed, since " + err.Error()}
	} else if err != nil || lacking.Len() == 0 {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Erasures and expiries that the ledger takes from the archive's list: %d.\n", len(lacking.Removals))
	if len(lacking.Lasting) > 0 {
		fmt.Fprintln(cmd.ErrOrStderr(), "Of these changes it takes only holds and what ends a right, as a restore without --archive does. Check each, and repeat the rest:")
	}
	for _, change := range lacking.Lasting {
		fmt.Fprintf(cmd.ErrOrStderr(), "  %s, at %s\n", change.What, timeCell(time.UnixMilli(change.AtMs)))
	}
	return nil
}
