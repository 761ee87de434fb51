package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"regioncheck/internal/base/sockets"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/rpc"
)

// Replicas that keep running need nobody's word to serve, so a restore beside them makes two ledgers. Silence does not show that
// one has stopped: it may be frozen or cut off, or its name may not resolve here. Only its machine's refusal of a connection does,
// or else the operator must say so.

// saidStopped names the replicas that an operator vouches for.
type saidStopped []string

func (s *saidStopped) add(command *cobra.Command) {
	command.Flags().StringSliceVar((*[]string)(s), "stopped", nil, "`NAME` of a replica that is out of reach, and that you know does not run")
}

// check returns nil if every old replica is known to have stopped. It is given their addresses by name, and a client of them.
func (s *saidStopped) check(cmd *cobra.Command, replicas *ledger.Client, addrs map[string]string) error {
	if _, err := replicaStatus(cmd, replicas); err == nil || errors.Is(err, ledger.ErrOnlySpares) || errors.As(err, new(rpc.OtherVersionError)) {
		return errors.New("a replica is still running: stop them all first, or there would be two ledgers")
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(addrs)), func(name string) bool { return slices.Contains(*s, name) })
	doubts := make([]error, len(names))
	var dials sync.WaitGroup
	for i, name := range names {
		dials.Go(func() { doubts[i] = doubtOfStop(cmd.Context(), addrs[name]) })
	}
	dials.Wait()
	var doubted, lines []string
	for i, doubt := range doubts {
		if doubt != nil {
			doubted = append(doubted, names[i])
			lines = append(lines, fmt.Sprintf("  %s: %v", names[i], doubt))
		}
	}
	if len(doubted) == 0 {
		return nil
	}
	return &exitError{code: exitNo, message: fmt.Sprintf("these replicas may still run, and there would then be two ledgers:\n%s\n"+
		"Stop them, and run this again where it can reach their machines. If you know that they do not run, add --stopped %s",
		strings.Join(lines, "\n"), strings.Join(doubted, ","))}
}

// doubtOfStop returns nil if the address's machine says that nothing listens there.
func doubtOfStop(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, replicaPatience)
	defer cancel()
	conn, err := sockets.Default.Dial(ctx, netip.Addr{}, "tcp", addr)
	switch {
	case err == nil:
		_ = conn.Close() // nothing was sent
		return fmt.Errorf("%s takes connections, and does not answer", addr)
	case !errors.Is(err, syscall.ECONNREFUSED):
		return err
	}
	return ctx.Err() // Another address of its name may have been silent.
}
