package node_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/stretchr/testify/require"
)

// awaitForks waits until this process has every socket that listens in the cluster's subnet. A child that another test
// has forked holds all of them until it executes its program, so a stopped node's address may still be in use.
func (c *cluster) awaitForks() {
	ip := netip.MustParseAddr(c.subnet + ".0").As4()
	listening := regexp.MustCompile(fmt.Sprintf(`%02X%02X%02X:\w{4} 00000000:0000(?: +\S+){6} +(\d+)`, ip[2], ip[1], ip[0]))
	require.Eventually(c.t, func() bool {
		own := map[string]bool{}
		descriptors, _ := filepath.Glob("/proc/self/fd/*")
		for _, descriptor := range descriptors {
			target, _ := os.Readlink(descriptor) // It may be closed by now.
			own[target] = true
		}
		for _, table := range []string{"/proc/net/udp", "/proc/net/tcp"} {
			sockets, err := os.ReadFile(table)
			require.NoError(c.t, err)
			for _, inode := range listening.FindAllSubmatch(sockets, -1) {
				if !own[fmt.Sprintf("socket:[%s]", inode[1])] {
					return false
				}
			}
		}
		return true
	}, patience, time.Millisecond)
}
