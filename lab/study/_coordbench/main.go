// Coordbench drives one real coordinator through the real client and TLS, with the planned fleet and the kick-off's states.
// The 400 verifiers live in one process and only beat and answer the coordinator's own tests: the load signs their reports.
//
//	coordbench run --program bin/regioncheck --load bin/coordbench --rate 6000 --seconds 6
//
// "run" sets a cluster up, starts "load" from the program that --load names (so that its client may be another version), and
// then checks every answer with its own judge.
package main

import (
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/verifier"
	"regioncheck/lab/cluster"
	"regioncheck/lab/world"
)

const tenant, coordinator = "northline", "coordinator-1"

var states = map[string]float64{
	"US-OH": 24, "US-PA": 18, "US-NY": 12, "US-NJ": 9, "US-IL": 8, "US-MI": 6, "US-VA": 4, "US-NC": 4,
	"US-AZ": 4, "US-CO": 3, "US-IN": 3, "US-TN": 2, "US-KY": 2, "US-IA": 1,
}

// job is what run tells load.
type job struct {
	Dir, URL, Ops, Key, Label, Profile, Variants string
	CA                                           []byte
	PID                                          int
	Rate, Seconds                                float64
	Clients, InFlight, Warm, Rounds              int
	Unbatched, Batches                           bool
}

var (
	suspects = flag.Int("suspects", 0, "make one verifier in so many a suspect")
	down     = flag.Int("down", 0, "take one verifier in so many out of service")
	ohio     = flag.Bool("ohio", false, "check only Ohio, on 14 verifiers")
	serving  atomic.Bool
)

func must[T any](v T, err error) T { check(err); return v }

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	if len(os.Args) == 3 && os.Args[1] == "load" {
		var j job
		check(json.Unmarshal([]byte(os.Args[2]), &j))
		if os.Getenv("COORDBENCH_OHIO") != "" {
			states = map[string]float64{"US-OH": 1}
		}
		load(j)
		return
	}
	if len(os.Args) == 4 && os.Args[1] == "yardstick" {
		yardstick(must(strconv.Atoi(os.Args[2])), must(strconv.ParseInt(os.Args[3], 10, 64)))
		return
	}
	var j job
	program, loader := flag.String("program", "", "regioncheck"), flag.String("load", os.Args[0], "the coordbench that makes the load")
	cpus := flag.String("cpus", "0-2/3-4/5", "the cores of the coordinator, of the load and of the rest")
	busy := flag.Float64("busy", 0.05, "the load that verifiers report")
	flag.Float64Var(&j.Rate, "rate", 6000, "checks a second")
	flag.Float64Var(&j.Seconds, "seconds", 5, "measured, after one more to settle")
	flag.IntVar(&j.InFlight, "in-flight", 0, "if set, keep this many checks in flight, to saturate; --rate then bounds the count")
	flag.IntVar(&j.Clients, "clients", 2, "clients that share the load")
	flag.IntVar(&j.Warm, "warm", 100000, "asks before the load, for the picker's memory")
	flag.BoolVar(&j.Unbatched, "unbatched", false, "a request for each call")
	flag.BoolVar(&j.Batches, "batches", false, "an HTTP batch of each kind every millisecond")
	flag.StringVar(&j.Label, "label", "", "for the result's line")
	flag.StringVar(&j.Profile, "profile", "", "write profiles to this `prefix`")
	flag.StringVar(&j.Variants, "variants", "base", "a name for the results")
	flag.IntVar(&j.Rounds, "rounds", 3, "how often each variant has its turn")
	check(flag.CommandLine.Parse(os.Args[2:]))
	debug.SetGCPercent(400)
	run(j, *program, *loader, strings.Split(*cpus, "/"), *busy)
}

func pin(cpus string, pid int) {
	check(exec.Command("taskset", "-a", "-p", "-c", cpus, strconv.Itoa(pid)).Run())
}

func run(j job, program, loader string, cpus []string, busy float64) {
	runtime.GOMAXPROCS(2)
	ctx, stop := context.WithTimeout(context.Background(), 15*time.Minute)
	defer stop()
	j.Dir = must(os.MkdirTemp("", "coordbench"))
	defer os.RemoveAll(j.Dir)
	// The replica is always the unchanged program, if $COORDBENCH_REPLICA names one.
	script := filepath.Join(j.Dir, "node.sh")
	check(os.WriteFile(script, fmt.Appendf(nil, `#!/bin/sh
if [ "$1" = coordinator ]; then echo $$ >%s/pid; exec env $COORDBENCH_ENV taskset -c %s %s "$@"; fi
exec taskset -c %s ${COORDBENCH_REPLICA:-%[3]s} "$@"
`, j.Dir, cpus[0], program, cpus[2]), 0o755))
	fleet := must(world.Fleet("planned"))
	if *ohio {
		fleet = slices.DeleteFunc(slices.Clone(fleet), func(v world.Verifier) bool {
			return !slices.Contains(strings.Fields("cle-13 cle-14 cle-2 cle-4 cmh-14 cmh-15 cvg-1 cvg-12 findlay-1 findlay-3 huntington-1 pit-4 berea-1 roa-1"), v.ID)
		})
		check(os.Setenv("COORDBENCH_OHIO", "1"))
	}
	layout := cluster.NewLayout(fleet, 1, 1)
	defer must(cluster.ClaimBlock(layout)).Release()
	in := must(cluster.Install(ctx, program, layout, 1))
	c := must(cluster.New(cluster.Config{Program: script, Layout: layout, Dir: j.Dir, Logs: filepath.Join(j.Dir, "logs")}))
	check(c.Start(in))
	defer func() {
		if os.Getenv("COORDBENCH_LOGS") != "" {
			os.Stderr.Write(must(os.ReadFile(filepath.Join(j.Dir, "logs", coordinator+".log"))))
		}
		_ = c.Stop()
	}()
	keys, tokens, err := c.SetUp(ctx, in, []string{tenant}, stateIDs(), cluster.Listings(fleet))
	check(err)
	anyone := must(in.Client(""))
	var joins errgroup.Group
	joins.SetLimit(32)
	for _, v := range fleet {
		joins.Go(func() error {
			_, err := install.Join(ctx, anyone, tokens[v.ID], filepath.Join(j.Dir, v.ID))
			return err
		})
	}
	check(joins.Wait())
	beats, stopBeats := context.WithCancel(ctx)
	for i, v := range fleet {
		go runVerifier(beats, filepath.Join(j.Dir, v.ID), busy, *suspects > 0 && i%*suspects == 0, *down > 0 && i%*down == 1)
		time.Sleep(750 * time.Microsecond) // so that beats are spread
	}
	check(c.AwaitServing(ctx, in))
	serving.Store(true)
	pin(cpus[2], os.Getpid())

	n, _ := layout.Find(coordinator)
	j.URL, j.CA, j.Key, j.Ops = in.URLs[0], in.CA, keys[tenant], fmt.Sprintf("http://%s:%d", n.Host, n.Port+4)
	j.PID = must(strconv.Atoi(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(j.Dir, "pid")))))))
	cmd := exec.CommandContext(ctx, "taskset", "-c", cpus[1], loader, "load", string(must(json.Marshal(j))))
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(cmd.Start())
	check(cmd.Wait())
	jwks := fetchKeys(ctx, anyone)
	anyone.Close()
	stopBeats()
	pin(strings.Join(cpus, ","), os.Getpid())
	audit(j, jwks)
}

func runVerifier(ctx context.Context, dir string, busy float64, suspect, down bool) {
	id, state, err := credentials.Load(dir)
	check(err)
	quiet := slog.New(slog.DiscardHandler)
	v := must(verifier.New(verifier.Config{
		Cores: 1, UDP: state.Spec.Address,
		WebSocket: strings.TrimPrefix(state.Spec.WebSocket, "wss://"), TLS: id.PublicTLS(), Slowdown: 1, Log: quiet,
	}))
	cell := must(v.Join(id.Name, ed25519.NewKeyFromSeed(state.Secrets[0])))
	go beat.Send(ctx, beat.Config{Notes: new(beat.Notes), Identity: id, Coordinators: state.Cluster.Heartbeats, Log: quiet, Status: func() beat.Status {
		s := cell.Status()
		s.Busy, s.StalledUntil = busy, 0 // They share a core, which real ones do not.
		if suspect {
			s.StalledUntil = s.Clock / 1e6 // It keeps rising, but voids nothing.
		}
		s.Stopping = down && serving.Load()
		return s
	}})
	_ = v.Run(ctx)
}
