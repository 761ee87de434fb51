package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha512"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/edwards25519"
	"golang.org/x/sys/unix"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/cluster"
	"regioncheck/lab/load/cheat"
	"regioncheck/lab/world"
)

// now is CLOCK_MONOTONIC, which all processes share.
func now() int64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return t.Nano()
}

func stateIDs() []string { return slices.Sorted(maps.Keys(states)) }

// A site signs a verifier's reports. It takes its nonces from a small pool, which gives its throwaway key away and makes
// a valid signature in a microsecond. Checking one costs what any other does.
type site struct {
	at     geo.Vec
	public sig.PublicKey
	secret *edwards25519.Scalar
}

var nonces [1024]struct {
	r *edwards25519.Scalar
	R []byte
}

func (s *site) sign(message []byte, n uint64) (signature [64]byte) {
	nonce := &nonces[n%uint64(len(nonces))]
	var buffer [256]byte
	digest := sha512.Sum512(append(append(append(buffer[:0], nonce.R...), s.public[:]...), message...))
	var k edwards25519.Scalar
	_, _ = k.SetUniformBytes(digest[:])
	copy(signature[:], nonce.R)
	copy(signature[32:], k.MultiplyAdd(&k, s.secret, nonce.r).Bytes())
	return signature
}

// A bet is one check. It holds no pointer, so the collector does not scan the plan.
type bet struct {
	state, subject int
	at, hint       geo.Point
	hinted         bool
	cheat          int // 0 is honest; then outside, delay, relay and guess
	due, measured  int64
	asked, waited  int64 // how long the two halves took
	failed         bool
}

func plan(count int, seed uint64) []bet {
	ids, rng := stateIDs(), rand.New(rand.NewPCG(seed, 1))
	var weights world.Weights
	var towns []*world.Towns
	var borders []*cheat.Border
	for _, id := range ids {
		weights.Add(states[id])
		towns, borders = append(towns, must(world.TownsOf(id))), append(borders, cheat.NewBorder(must(world.Region(id))))
	}
	bets := make([]bet, count)
	for i := range bets {
		const subjects, e = 1e6, 1 - 0.8
		b, u := &bets[i], rng.Float64()
		b.subject = max(1, int(math.Round(math.Pow((1-u)*math.Pow(0.5, e)+u*math.Pow(subjects, e), 1/e))))
		if rng.Float64() < 0.02 {
			b.cheat, b.subject = 1+rng.IntN(4), 2e6+rng.IntN(1e9)
		}
		own := rand.New(rand.NewPCG(uint64(b.subject)*0x9e3779b97f4a7c15, 7))
		b.state = weights.Draw(own)
		b.at = towns[b.state].Draw(own)
		b.hint, b.hinted = geo.Destination(b.at, rng.Float64()*360, math.Sqrt(rng.Float64())), rng.Float64() < 0.9
		if b.cheat != 0 {
			b.at = borders[b.state].Draw(own)
		}
	}
	return bets
}

func load(j job) {
	debug.SetGCPercent(400)
	ballast := make([]byte, 32<<20) // a backend's own heap
	defer runtime.KeepAlive(ballast)
	sites, ids := map[string]*site{}, stateIDs()
	for _, v := range must(world.Fleet("planned")) {
		_, state, err := credentials.Load(filepath.Join(j.Dir, v.ID))
		if err != nil && os.Getenv("COORDBENCH_OHIO") != "" {
			continue
		}
		check(err)
		h := sha512.Sum512(state.Secrets[0])
		sites[v.ID] = &site{v.Position.Vec(), credentials.ReportSigner(state.Secrets[0]).Public(), must(new(edwards25519.Scalar).SetBytesWithClamping(h[:32]))}
	}
	var subjectKeys [len(nonces)]string
	for i := range nonces {
		h := sha512.Sum512(credentials.NewSecret())
		nonces[i].r = must(new(edwards25519.Scalar).SetUniformBytes(h[:]))
		nonces[i].R = new(edwards25519.Point).ScalarBaseMult(nonces[i].r).Bytes()
		subjectKeys[i] = sig.PublicKey(nonces[i].R).String()
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(j.CA)
	var clients []caller
	for range j.Clients {
		c := must(client.New(client.Config{URLs: []string{j.URL}, APIKey: j.Key, RootCAs: roots, Unbatched: j.Unbatched}))
		if j.Batches {
			clients = append(clients, &batches{client: c})
		} else {
			clients = append(clients, c)
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	askOf := func(b *bet, context string, spread int) api.Ask {
		ask := api.Ask{Region: ids[b.state], Subject: "bettor-" + strconv.Itoa(b.subject), SubjectKey: subjectKeys[b.subject%len(subjectKeys)], Context: context}
		if spread > 0 && b.subject < 200 { // Far over the peak's rate, the busiest subjects would meet their limit.
			ask.Subject += "-" + strconv.Itoa(spread%256)
		}
		if b.hinted {
			ask.Hint = (*api.Point)(&b.hint)
		}
		return ask
	}
	inParallel := func(workers, count int, do func(i int)) {
		var next atomic.Int64
		var all sync.WaitGroup
		for range workers {
			all.Go(func() {
				for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
					do(i)
				}
			})
		}
		all.Wait()
	}
	warm, warmed := plan(j.Warm, 2), time.After(4*time.Second) // The coordinator's first round of tests is over by then.
	inParallel(96, len(warm), func(i int) { _, _ = clients[i%len(clients)].Challenge(ctx, askOf(&warm[i], "wager--1", i+1)) })
	<-warmed

	const settle = int64(400 * time.Millisecond)
	// The first answers of each turn are kept outside the heap, and checked afterwards.
	const slot, sampled = 3072, 1000
	kept := must(unix.Mmap(-1, 0, sampled*slot, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE))
	out := bufio.NewWriterSize(must(os.Create(filepath.Join(j.Dir, "answers"))), 1<<20)
	supply, used := plan(300_000, 3), 0
	turn := func(variant string, seconds float64, profile string) {
		label := variant
		end, count := settle+int64(seconds*1e9), int(j.Rate*(seconds+0.4))
		if used+count > len(supply) {
			used = 0
		}
		first, bets := used, slices.Clone(supply[used:used+count])
		var done, called, refusals, looks, confirmed atomic.Int64
		var failures sync.Map
		var start int64
		one := func(i int, measuring func() int64) {
			b, c, name := &bets[i], clients[i%len(clients)], "wager-"+strconv.Itoa(first+i)
			fail := func(err error) { b.failed = true; failures.Store(fmt.Sprintf("%.100v", err), true) }
			ask := askOf(b, name, i+1)
			issued, err := c.Challenge(ctx, ask)
			for tries := 0; err != nil && j.InFlight > 0 && tries < 1000; tries++ {
				refusals.Add(1)
				time.Sleep(5 * time.Millisecond)
				issued, err = c.Challenge(ctx, ask)
			}
			if b.asked = now() - start - b.due; err != nil {
				fail(err)
				return
			}
			submission := api.Submission{Token: issued.Token, Reports: reportsOf(issued, b, sites)}
			called.Add(int64(len(submission.Reports)))
			due := measuring()
			secondLook := lookAgain(ctx, c, ask, submission)
			verdict, err := c.Submit(ctx, submission)
			if b.waited = now() - due; err != nil {
				fail(err)
				return
			}
			if i < sampled {
				keep(kept[i*slot:i*slot:(i+1)*slot], issued, submission.Reports, verdict)
			}
			if again := secondLook(verdict); again != nil {
				looks.Add(1)
				if verdict, err = c.Submit(ctx, api.Submission{Token: again.Token, Reports: reportsOf(again, b, sites)}); err != nil {
					fail(err)
					return
				}
			}
			if done.Add(1); verdict.Outcome == api.Confirmed {
				confirmed.Add(1)
			}
		}

		var before, after reading
		var yard string
		var sampling sync.WaitGroup
		runtime.GC()
		start = now() + int64(20*time.Millisecond)
		sampling.Go(func() {
			time.Sleep(time.Duration(start + settle - now()))
			if strings.HasSuffix(profile, ".pprof") {
				sampling.Go(func() {
					sampling.Go(func() { check(os.WriteFile(profile+".allocs", get(j.Ops+"/debug/pprof/allocs?seconds=6"), 0o644)) })
					check(os.WriteFile(profile, get(fmt.Sprint(j.Ops, "/debug/pprof/profile?seconds=", int(seconds)-1)), 0o644))
				})
			} else if profile != "" { // It samples faster than pprof, and not in step with timers.
				sampling.Go(func() {
					check(exec.Command("perf", "record", "-q", "-e", "cpu-clock", "-F", "2503", "-g", "-o", profile+label+".perf", "-p", fmt.Sprint(j.PID),
						"--", "sleep", fmt.Sprint(seconds-0.4)).Run())
				})
			}
			sampling.Go(func() {
				yard = string(must(exec.Command(os.Args[0], "yardstick", fmt.Sprint(j.PID), fmt.Sprint(start+end)).Output()))
			})
			before = read(j, &done)
			before.cpu(j, &done) // so that the reading of the metrics is not counted
			for now() < start+end-int64(60*time.Millisecond) && done.Load() < int64(len(bets)*97/100) {
				time.Sleep(20 * time.Millisecond)
			}
			after.cpu(j, &done)
			last := read(j, &done)
			after.done, after.of = last.done, last.of
		})
		switch {
		case j.InFlight > 0:
			inParallel(j.InFlight, len(bets), func(i int) {
				if bets[i].due = now() - start; bets[i].due < end {
					one(i, now)
				}
			})
		default:
			openLoop(j, bets, start, one)
		}
		sampling.Wait()
		used += int(done.Load())
		var asks, submissions []int64
		failed := 0
		for i, b := range bets {
			if b.failed {
				failed++
			} else if b.due >= settle+1e8 && b.due < end-12e7 && b.waited > 0 { // not while the counters are read
				asks, submissions = append(asks, b.asked), append(submissions, b.waited)
			}
			if i < sampled && b.waited > 0 && !b.failed {
				out.Write(binary.LittleEndian.AppendUint32([]byte{byte(b.cheat)}, uint32(first+i)))
				out.Write(kept[i*slot:][:binary.LittleEndian.Uint16(kept[i*slot:])])
			}
		}
		n, all := float64(after.done-before.done), float64(done.Load())
		checks := after.checks - before.checks
		each := func(name string) float64 { return (after.of[name] - before.of[name]) / n }
		fmt.Printf("%-22s %6.0f/s coord %5.1f us %4.1f allocs %5.0f B gc %.0f in %4.0f out %4.0f B rd %.2f wr %.2f csw %.2f | load %5.1f us %4.1f allocs | ask %s submit %s | reports %.2f 2nd %.1f%% conf %.1f%% failed %d refused %d yard %s\n",
			j.Label+label, checks/(after.at-before.at), (after.coordinator-before.coordinator)/checks, each("go_memstats_mallocs_total"), each("go_memstats_alloc_bytes_total"),
			each("go_gc_duration_seconds_count")*n, each("rchar:"), each("wchar:"), each("syscr:"), each("syscw:"), each("switches"),
			(after.own-before.own)/checks, each("ownAllocs"), spread(asks), spread(submissions), float64(called.Load())/all, 100*float64(looks.Load())/all, 100*float64(confirmed.Load())/all, failed, refusals.Load(), yard)
		for text := range failures.Range {
			fmt.Println("   failure:", text)
		}
	}
	variants := strings.Fields(j.Variants)
	_, last, _ := strings.Cut(variants[len(variants)-1], ":")
	turn("(warm):"+last, 1.5, "")
	for range j.Rounds {
		for _, variant := range variants {
			turn(variant, j.Seconds, j.Profile)
		}
	}
	check(out.Flush())
}

// openLoop starts each half of each check at its time. A timerfd wakes it, since the runtime's timers are up to 1 ms late.
func openLoop(j job, bets []bet, start int64, one func(int, func() int64)) {
	type event struct {
		at int64
		n  int // negative for a submission
	}
	var events []event
	rng, at := rand.New(rand.NewPCG(4, 4)), 0.0
	for i := range bets {
		at += rng.ExpFloat64() / j.Rate
		bets[i].due = int64(at * 1e9)
		bets[i].measured = bets[i].due + int64(25e6+rng.Float64()*10e6)
		events = append(events, event{bets[i].due, i}, event{bets[i].measured, ^i})
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	fd := must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK))
	timer, gates := os.NewFile(uintptr(fd), "timer"), make([]sync.Mutex, len(bets))
	var all sync.WaitGroup
	var ticks [8]byte
	// Goroutines are used again, as a server's are, so that growing their stacks is not the client's cost.
	work := make(chan int)
	for _, e := range events {
		if start+e.at > now() {
			check(unix.TimerfdSettime(fd, unix.TFD_TIMER_ABSTIME, &unix.ItimerSpec{Value: unix.NsecToTimespec(start + e.at)}, nil))
			must(timer.Read(ticks[:]))
		}
		if e.n < 0 {
			gates[^e.n].Unlock()
			continue
		}
		gates[e.n].Lock()
		select {
		case work <- e.n:
		default:
			all.Go(func() {
				for i, more := e.n, true; more; i, more = <-work {
					one(i, func() int64 {
						due := max(now(), start+bets[i].measured)
						gates[i].Lock()
						return due
					})
				}
			})
		}
	}
	close(work)
	all.Wait()
}

// reportsOf returns what the verifiers would say on the fibre map.
func reportsOf(issued *api.Challenge, b *bet, sites map[string]*site) [][]byte {
	var raw [1024]byte
	n := must(base64.RawURLEncoding.Decode(raw[:], []byte(issued.Token)))
	terms := termsIn(raw[4 : n-16])
	if len(terms.Picks) != len(issued.Verifiers) || terms.ID.String() != issued.ID || terms.SubjectKey.String() != issued.SubjectKey || issued.ExpiresAt.UnixMilli() != terms.ExpiresMs() {
		panic("a challenge differs from its token")
	}
	reports, at, space := make([][]byte, 0, len(terms.Picks)), b.at.Vec(), make([]byte, 0, 96*len(terms.Picks))
	accessMs := 0.02 + 0.13*float64(b.subject%97)/97
	for i, pick := range terms.Picks {
		if t := &issued.Verifiers[i]; t.ID != pick.Verifier || len(t.Pass) != wire.PassSize || t.UDP == "" || t.WebSocket == "" || t.ExpectMicros > t.BoundMicros {
			panic("a bad target")
		}
		if isSpare(&issued.Verifiers[i]) {
			continue
		}
		s := sites[pick.Verifier]
		ms := 2*geo.ChordKm(at.Gap(s.at))/200*(1+0.05*rand.Float64()) + accessMs + 0.01*rand.ExpFloat64() + 0.01
		report := wire.Report{Verifier: pick.Verifier, Run: pick.Run, Status: wire.Measured, Addr: netip.AddrFrom4([4]byte{192, 0, 2, byte(b.subject)})}
		switch {
		case b.cheat == 2:
			ms += 3 * rand.Float64()
		case b.cheat == 3:
			ms += 2
		case b.cheat == 4 && i%2 == 0:
			report.Status, ms = wire.TooFewAnswers, 0
		case rand.IntN(2000) == 0:
			continue
		}
		report.RTT = time.Duration(ms * 1e6)
		var message [160]byte
		report.Signature = s.sign(report.AppendSigned(message[:0], terms.ID, terms.SubjectKey), rand.Uint64())
		from := len(space)
		space = report.Append(space)
		reports = append(reports, space[from:])
	}
	return reports
}

func appendField[T string | []byte](b []byte, field T) []byte {
	return append(binary.LittleEndian.AppendUint16(b, uint16(len(field))), field...)
}

// digest stands for what a verdict says beside its token.
func digest(b []byte, f *api.Finding, subject string, savedMs int64) []byte {
	for _, s := range [...]string{f.Challenge, f.Tenant, f.Region, string(f.Outcome), string(f.Reason), string(f.Proof), f.Data, subject} {
		b = append(append(b, s...), 0)
	}
	for _, s := range f.Addresses {
		b = append(b, s...)
	}
	b = binary.AppendVarint(binary.AppendUvarint(append(strconv.AppendBool(b, f.Anchored), byte(f.Rule), byte(len(f.Waived))), f.Seq), savedMs)
	floats := [5]*float64{f.MaxKmOutside, f.MinKmInside}
	if w := f.Within; w != nil {
		floats[2], floats[3], floats[4] = &w.Centre.Lat, &w.Centre.Lon, &w.RadiusKm
	}
	for _, x := range floats {
		if b = append(b, 1); x != nil {
			b = binary.LittleEndian.AppendUint64(b, math.Float64bits(*x))
		}
	}
	return b
}

func keep(into []byte, issued *api.Challenge, reports [][]byte, v *api.Verdict) {
	var scratch [512]byte
	b := appendField(appendField(appendField(into[:2], issued.Token), v.Token), digest(scratch[:0], &v.Finding, v.Subject, v.SavedAt.UnixMilli()))
	if b = append(b, 0); v.RetryHint != nil {
		b[len(b)-1] = 1
	}
	for _, r := range reports {
		b = appendField(b, r)
	}
	if len(b) > cap(into) {
		panic("an answer does not fit")
	}
	binary.LittleEndian.PutUint16(b, uint16(len(b)))
}

// yardstick times a few signatures on each of a process's cores, ten times a second. A core's speed halves when another
// guest of the host shares it.
func yardstick(pid int, until int64) {
	runtime.GOMAXPROCS(8)
	var cores unix.CPUSet
	check(unix.SchedGetaffinity(pid, &cores))
	var spent, count atomic.Int64
	signer, message := credentials.ReportSigner(credentials.NewSecret()), make([]byte, 1050)
	for cpu := range 1024 {
		if cores.IsSet(cpu) {
			go func() {
				runtime.LockOSThread()
				var one unix.CPUSet
				one.Set(cpu)
				check(unix.SchedSetaffinity(0, &one))
				for ; now() < until; time.Sleep(100 * time.Millisecond) {
					var from, to unix.Timespec
					signer.Sign(message)
					signer.Sign(message)
					check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &from))
					for range 4 {
						signer.Sign(message)
					}
					check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &to))
					spent.Add(to.Nano() - from.Nano())
					count.Add(4)
				}
			}()
		}
	}
	time.Sleep(time.Duration(until - now()))
	fmt.Printf("%.1f", float64(spent.Load())/float64(count.Load())/1e3)
}

type reading struct {
	done int64
	of   map[string]float64
	// These are read apart from the rest.
	checks, at, coordinator, own float64
}

func (r *reading) cpu(j job, done *atomic.Int64) {
	r.checks, r.at = float64(done.Load()), float64(now())/1e9
	r.coordinator, r.own = float64(must(cluster.ProcessUsage(j.PID)).CPU)/1e3, float64(must(cluster.ProcessUsage(os.Getpid())).CPU)/1e3
}

func get(url string) []byte {
	response := must(http.Get(url))
	defer response.Body.Close()
	return must(io.ReadAll(response.Body))
}

func read(j job, done *atomic.Int64) reading {
	r := reading{of: map[string]float64{}}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	r.done, r.of["time"], r.of["ownAllocs"], r.of["ownBytes"] = done.Load(), float64(now())/1e9, float64(memory.Mallocs), float64(memory.TotalAlloc)
	r.of["cpu"], r.of["own"] = float64(must(cluster.ProcessUsage(j.PID)).CPU)/1e3, float64(must(cluster.ProcessUsage(os.Getpid())).CPU)/1e3
	for line := range strings.Lines(string(must(os.ReadFile(fmt.Sprint("/proc/", j.PID, "/io")))) + string(get(j.Ops+"/metrics"))) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); name != "#" {
			r.of[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	for _, path := range must(filepath.Glob(fmt.Sprint("/proc/", j.PID, "/task/*/status"))) {
		status, _ := os.ReadFile(path)
		var n float64
		_, rest, _ := strings.Cut(string(status), "\nvoluntary_ctxt_switches:")
		_, _ = fmt.Sscan(rest, &n)
		r.of["switches"] += n
	}
	return r
}

func spread(waits []int64) string {
	if len(waits) == 0 {
		return "-"
	}
	slices.Sort(waits)
	return fmt.Sprintf("%.2f/%.2f", float64(waits[len(waits)/2])/1e6, float64(waits[len(waits)*99/100])/1e6)
}
