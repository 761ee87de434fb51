package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func awaitTwin(t *testing.T, c *ledgertest.Cluster, name string) {
	t.Helper()
	c.Await(func() error {
		status, err := c.Client().Status(patient(t))
		if err == nil && !slices.Equal(ledger.Twins(status), []string{name}) {
			err = fmt.Errorf("the twins are %v", ledger.Twins(status))
		}
		return err
	})
}

// A replica is paused and copied, and the copy serves. Then the network splits so that each of the two has one peer.
func TestAReplicasCopyDoesNotVoteBesideIt(t *testing.T) {
	t.Parallel()
	c := ledgertest.Start(t, 3)
	original, peers := c.Roles()
	original.Freeze()
	twin := c.Twin(original)
	twin.Start()
	original.GiveAddress(twin, peers...)
	c.Await(twin.Ready)
	before := save(t, c.Client(), proposal(c.Client(), "t", "before"))

	peers[0].Part(peers[1], true)
	original.Part(peers[0], true)
	twin.Part(peers[1], true)
	original.GiveAddress(original, peers[1])
	original.Thaw()
	client := ledger.NewClient(c.Authority.Issue(identity.Coordinator, "client"), []string{twin.Addr, peers[0].Addr})
	defer client.Close()
	after := save(t, client, proposal(c.Client(), "t", "after"))
	require.Greater(t, after.Seq, before.Seq)
	c.Await(func() error {
		if log := original.Log(); !strings.Contains(log, "runs twice") {
			return fmt.Errorf("the original has not noticed its copy:\n%s", log)
		}
		return nil
	})
	require.Never(t, func() bool { return original.Ready() == nil }, 3*time.Second, 20*time.Millisecond)
	awaitTwin(t, c, original.Name)

	twin.Kill()
	peers[0].Part(peers[1], false)
	original.Part(peers[0], false)
	original.GiveAddress(original, peers...)
	c.AwaitReady()
	require.Len(t, readAll(t, c.Client(), ledger.Query{Tenant: "t"}), 2)
}

func TestACoordinatorThatHasHeardCopiesOfMostReplicasRefusesTheOriginals(t *testing.T) {
	for name, copied := range map[string]int{"one of three": 1, "two of three": 2} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster := ledgertest.Start(t, 3)
			c, originals := cluster.Client(), cluster.Nodes[:copied]
			save(t, c, proposal(c, "north", "ann"))
			var twins []*ledgertest.Node
			for _, original := range originals {
				twin := cluster.Twin(original)
				for _, n := range cluster.Nodes {
					twin.Part(n, true)
				}
				twin.Start()
				twins = append(twins, twin)
				original.ShowClients(twin)
			}
			time.Sleep(time.Second)
			for i, original := range originals {
				original.ShowClients(original)
				twins[i].Kill()
			}
			time.Sleep(time.Second)

			_, err := c.Save(within(t, 5*time.Second), proposal(c, "north", "bob"))
			if copied == 1 {
				require.NoError(t, err, "one copy cannot go on")
				return
			}
			require.ErrorContains(t, err, "most replicas run twice")
			originals[0].Stop()
			originals[0].Start()
			save(t, c, proposal(c, "north", "cy"))
		})
	}
}

func TestACoordinatorThatRunsTwiceIsNamed(t *testing.T) {
	simtest.Test(t, testACoordinatorThatRunsTwiceIsNamed)
}

func testACoordinatorThatRunsTwiceIsNamed(t *testing.T) {
	c := ledgertest.Start(t, 1)
	for range 2 {
		go c.NewClient(identity.Coordinator).Attend(t.Context())
	}
	awaitTwin(t, c, "client")
}
