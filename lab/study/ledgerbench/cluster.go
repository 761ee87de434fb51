package ledgerbench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/archive"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/pki/identity"
	"regioncheck/lab/cluster"
	"regioncheck/lab/study/verdicts"
)

// There is a client for each of three coordinators.
const clients = 3

const profileTime = 10 * time.Second

var names = []string{"a", "b", "c", "d", "e"}

type bench struct {
	options
	verdicts *verdicts.Maker
	addrs    []string
	replicas map[string]*exec.Cmd
	clients  []*ledger.Client
	saved    atomic.Int64
	// held makes a load at full speed wait.
	held atomic.Bool
}

func serveReplica(ctx context.Context, o options, name string, addrs []string) error {
	debug.SetGCPercent(200) // as `regioncheck ledger` does
	dir := o.dir
	if o.profiles != "" {
		file, err := os.Create(filepath.Join(o.profiles, name+".pprof"))
		if err = errors.Join(err, pprof.StartCPUProfile(file)); err != nil {
			return err
		}
		time.AfterFunc(profileTime, pprof.StopCPUProfile)
	}
	id, err := identity.Load(filepath.Join(dir, name+".credentials"))
	if err != nil {
		return err
	}
	members := map[string]string{}
	for i, addr := range addrs {
		members[names[i]] = addr
	}
	id.SourceIP = netip.MustParseAddrPort(members[name]).Addr()
	bucket, err := archive.New(os.Getenv("TEST_ARCHIVE"))
	if err != nil {
		return err
	}
	id.Version.Hear(version.Newest)
	cfg := replica.Config{
		Identity: id, Dir: filepath.Join(dir, name), Credentials: filepath.Join(dir, name),
		Listen: members[name], Members: members, Founder: func() bool { return true }, Archive: bucket, PackAtPeak: o.packAtPeak, Window: o.windowMiB << 20,
		Log: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})),
	}
	if o.backup {
		shipBackups(ctx, &cfg)
	}
	r, err := replica.Start(cfg)
	if err != nil {
		return err
	}
	<-ctx.Done()
	return r.Close()
}

func (b *bench) start(ctx context.Context) error {
	authority, err := identity.NewAuthority()
	if err != nil {
		return err
	}
	for i, name := range names[:b.replicaCount] {
		id, err := authority.NewIdentity(identity.Ledger, name, nil)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.2.%d:0", i+1))
		if err != nil {
			return err
		}
		b.addrs = append(b.addrs, listener.Addr().String())
		if err := errors.Join(listener.Close(), id.Save(filepath.Join(b.dir, name+".credentials"))); err != nil {
			return err
		}
	}
	id, err := authority.NewIdentity(identity.Coordinator, "bench", nil)
	if err != nil {
		return err
	}
	id.Version.Hear(version.Newest)
	for range clients {
		c := ledger.NewClient(id, b.addrs)
		context.AfterFunc(ctx, c.Close)
		b.clients = append(b.clients, c)
	}
	b.replicas = map[string]*exec.Cmd{}
	for _, name := range names[:b.replicaCount] {
		err = errors.Join(err, b.spawn(name))
	}
	return errors.Join(err, b.awaitHealthy(ctx))
}

func (b *bench) spawn(name string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(self, append([]string{
		"ledger", "--dir", b.dir, "--profiles", b.profiles, fmt.Sprint("--pack-at-peak=", b.packAtPeak), fmt.Sprint("--window=", b.windowMiB),
		fmt.Sprint("--backup=", b.backup), "--serve", name,
	}, b.addrs...)...)
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	b.replicas[name] = cmd
	return nil
}

func (b *bench) kill(name string) {
	cmd := b.replicas[name]
	delete(b.replicas, name)
	_, _ = cmd.Process.Kill(), cmd.Wait() // Wait reports the kill
}

func (b *bench) stop() {
	for name := range b.replicas {
		b.kill(name)
	}
}

// awaitHealthy waits until there is a leader, and each replica is at the end of the log.
func (b *bench) awaitHealthy(ctx context.Context) error {
	return await(ctx, func() bool {
		status, err := b.clients[0].Status(ctx)
		return err == nil && status.Leader != "" && !slices.ContainsFunc(b.clients, func(c *ledger.Client) bool { return c.Now().Epoch == 0 }) &&
			!slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return !m.Up || m.Recovering || m.Lag > 100 })
	})
}

func (b *bench) follower(ctx context.Context) (string, error) {
	status, err := b.clients[0].Status(ctx)
	return names[(slices.Index(names, status.Leader)+1)%b.replicaCount], err
}

// usage is what a process has used since it started.
type usage struct{ cpuSeconds, peakBytes, writtenBytes float64 }

// usageOf gives zeros for a process that has gone.
func usageOf(pid int) usage {
	used, _ := cluster.ProcessUsage(pid)
	counters, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	_, rest, _ := strings.Cut(string(counters), "\nwrite_bytes:")
	u := usage{cpuSeconds: used.CPU.Seconds(), peakBytes: float64(used.PeakMemory)}
	_, _ = fmt.Sscan(rest, &u.writtenBytes)
	return u
}
