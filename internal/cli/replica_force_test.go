package cli

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestOnlyALedgerThatHasStoppedIsForced(t *testing.T) {
	t.Parallel()
	cluster, cmd := ledgertest.Start(t, 3), new(cobra.Command)
	cmd.SetContext(t.Context())
	operator := cluster.NewClient(identity.Ledger)
	dead, restarted := cluster.Nodes[0], cluster.Nodes[1]
	restarted.Kill()
	restarted.Part(dead, true)
	restarted.Part(cluster.Nodes[2], true)
	restarted.Start()
	cluster.Await(func() error {
		if _, err := replicasToForce(cmd, operator); err == nil || !strings.Contains(err.Error(), "the ledger works") {
			return errors.Join(errors.New("it is not refused"), err)
		}
		return nil
	})

	dead.Kill()
	restarted.Part(cluster.Nodes[2], false)
	cluster.Await(func() error {
		if stuck, err := replicasToForce(cmd, operator); !slices.ContainsFunc(stuck, func(m ledger.Member) bool { return m.Name == restarted.Name }) {
			return errors.Join(errors.New("it is not forced"), err)
		}
		return nil
	})
}
