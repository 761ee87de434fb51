package node_test

import (
	"fmt"
	"testing"
	"time"

	"regioncheck/internal/base/simtest"
)

func TestVerifiersThatHaveNeverRunAreNoMissingWitnesses(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		c.confirm()
		for i := range 6 {
			name := fmt.Sprint("planned-", i)
			token := c.must("verifiers", "add", name, "--address", c.host()+":17402", "--metro", name, "--position", fmt.Sprint(20+i, ",10"), "--error-km", "10")
			c.must("join", c.Credentials(name), "--token-file", c.file(token))
		}
		time.Sleep(2 * time.Second)
		c.stop("c1")
		c.stop("l1")
		c.run("l1")
		c.run("c1")
		c.confirm()
	})
}

func TestTwoVotersDoNotWaitForAReplacementThatHasNeverRun(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 3, 1, 5)
		c.confirm()
		c.stop("l1")
		c.await("replica", "remove", "l1")
		c.must("join", c.Credentials("l4"), "--token-file", c.file(c.must("replica", "add", "l4", "--address", c.host()+":17400")))
		time.Sleep(5 * time.Second)
		c.stop("l2")
		c.stop("l3")
		c.run("l2")
		c.run("l3")
		c.confirm()
	})
}
