package cli

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/archive"
	"regioncheck/internal/ledger/backup"
)

func (a *app) backupAuditCommand() *cobra.Command {
	var query api.AuditQuery
	var address string
	var aside bool
	command := &cobra.Command{
		Use:   "audit FOLDER --tenant TENANT",
		Short: "List a tenant's verdicts in a backup, with no cluster and no key",
		Long: `List a tenant's verdicts in a backup, as 'regioncheck audit' would. It needs no cluster and no key,
so with --json each line has its evidence but no token. It first indexes a copy of the backup in $TMPDIR.`,
		Example: "  regioncheck backup audit /mnt/backup/ledger --tenant northline --subject alice --from 2027-01-03",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if a.tenantName() == "" {
				return usageErrorf("name a tenant with --tenant")
			}
			store, err := archive.New(address)
			if err != nil {
				return err
			}
			list := func(content *backup.Content) error {
				stored := catalog.New(content)
				snapshot, err := stored.Sync(cmd.Context())
				if err != nil {
					return err
				}
				if _, known := catalog.Tenants.Get(snapshot, a.tenantName()); !known {
					return fmt.Errorf("the backup has no tenant %q", a.tenantName())
				}
				if aside {
					return a.listSetAside(cmd, func(ctx context.Context, cursor string) (*api.SetAsidePage, error) {
						return verdict.SetAside(ctx, stored, a.tenantName(), cursor)
					})
				}
				return a.listVerdicts(cmd, storedAudit(content, a.tenantName()), query, math.MaxUint, false)
			}
			return inScratch(cmd.Context(), func(ctx context.Context, work string) error {
				cmd.SetContext(ctx)
				return backup.Read(ctx, vfs.Default, args[0], work, store, restoreProgress(cmd), list)
			})
		},
	}
	auditFlags(command.Flags(), &query)
	var filters []string
	command.Flags().VisitAll(func(filter *pflag.Flag) { filters = append(filters, filter.Name) })
	command.Flags().BoolVar(&aside, "set-aside", false, "list instead the verdicts that are set aside, or that a restore would set aside")
	for _, filter := range filters {
		command.MarkFlagsMutuallyExclusive("set-aside", filter)
	}
	command.Flags().StringVar(&address, "archive", "", "`URL` of the replicas' archive, if they have one")
	return command
}

// storedAudit reads pages of a backup as a client reads them of a cluster.
func storedAudit(content *backup.Content, tenant string) auditReader {
	ms := func(t time.Time) int64 {
		if t.IsZero() {
			return 0
		}
		return max(t.Add(time.Millisecond-1).UnixMilli(), 1)
	}
	return func(ctx context.Context, q api.AuditQuery) (*api.AuditPage, error) {
		stored, err := content.Read(ledger.Query{Tenant: tenant, After: q.After, Limit: q.Limit, Subject: q.Subject, FromMs: ms(q.From), ToMs: ms(q.To)})
		if err != nil {
			return nil, err
		}
		page := &api.AuditPage{Next: stored.Next, More: stored.More}
		for _, saved := range stored.Saved {
			if left := verdict.Redacted(saved); left != nil {
				page.Verdicts = append(page.Verdicts, *left)
				continue
			}
			decoded, err := verdict.Decode(saved)
			if err != nil {
				return nil, err
			}
			unsigned, _ := verdict.Unsigned(saved, decoded, true)
			page.Verdicts = append(page.Verdicts, *unsigned)
		}
		return page, ctx.Err()
	}
}
