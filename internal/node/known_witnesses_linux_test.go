//go:build known

package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
)

func TestKnownARollbackPassesIfMostVerifiersKnowNoBetter(t *testing.T) {
	simtest.Run(t, "in fake time", func(t *testing.T) {
		denied := deniesAVerdictAfterARollback(t, []string{"v1", "v2", "v3", "v4"}, []string{"v5"})
		knowntest.Fails(t, "k2-witnesses-unreachable", func(t require.TestingT) { require.False(t, denied) })
	})
}

// The ledger goes back to when two verifiers were enrolled and had not run. They know of the verdict, and are away.
func TestKnownARollbackPassesIfOnlyNewVerifiersKnowBetter(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		c.confirm()
		time.Sleep(10 * time.Second) // The first five check in.
		added, earlier := []string{"v6", "v7"}, []string{"l1", "c1", "v1", "v2", "v3", "v4"}
		for i, name := range added {
			token := c.must("verifiers", "add", name, "--address", c.host()+":17402", "--metro", name, "--position", fmt.Sprint(20+i, ",10"), "--error-km", "10")
			c.must("join", c.Credentials(name), "--token-file", c.file(token))
		}
		c.stopAll()
		var putBacks []func()
		for _, name := range earlier {
			putBacks = append(putBacks, c.copyMachine(name))
		}
		c.runOnly(earlier, "v5", "v6", "v7")
		_, verdict := c.confirm()
		c.stopAll()
		for _, putBack := range putBacks {
			putBack()
		}
		c.runOnly(earlier)
		denied := c.denies(verdict)
		knowntest.Fails(t, "rollback-before-a-first-check-in", func(t require.TestingT) { require.False(t, denied) })
	})
}
