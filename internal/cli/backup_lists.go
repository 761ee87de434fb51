package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

func (a *app) backupListsCommand() *cobra.Command {
	type change struct {
		At   time.Time `json:"at"`
		What string    `json:"what"`
	}
	type summary struct {
		Replicas []string `json:"replicas"`
		Removals int      `json:"removals"`
		Changes  []change `json:"changes"`
	}
	return &cobra.Command{
		Use:   "lists FILE...",
		Short: "Check replicas' lists of erasures, and show their revocations and holds",
		Long: `Check replicas' lists of erasures against their checksums, and show the revocations, holds and changes to
nodes and keys that a recovery applies from them. It exits with 3 if a removal has no checksum, as in a list
of 0.3.0, and no other replica's list agrees with it.`,
		Example: "  regioncheck backup lists l1.json l2.json l3.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			all, err := store.ReadNote(vfs.Default, args...)
			if err != nil {
				return err
			}
			found := summary{Replicas: all.Replicas, Removals: len(all.Removals)}
			slices.SortStableFunc(all.Lasting, func(a, b entry.Lasting) int { return cmp.Compare(a.After, b.After) })
			for _, l := range all.Lasting {
				found.Changes = append(found.Changes, change{time.UnixMilli(l.AtMs).UTC(), l.What})
			}
			err = a.print(cmd, found, func(w io.Writer) {
				fmt.Fprintf(w, "The lists have %d erasures and expiries, and %d other changes.\n", found.Removals, len(found.Changes))
				for _, c := range found.Changes {
					fmt.Fprintf(w, "%s\t%s\n", timeCell(c.At), c.What)
				}
			})
			if err == nil && len(all.Unchecked) > 0 {
				return &exitError{code: exitNo, message: uncheckedAdvice(all.Unchecked)}
			}
			return err
		},
	}
}
