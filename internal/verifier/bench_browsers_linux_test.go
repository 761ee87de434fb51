package verifier

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"regioncheck/internal/protocol/wire"
)

const siteVariable = "REGIONCHECK_TEST_BROWSERS"

// A copy of this program is the verifier of BenchmarkBrowsers.
func init() {
	if os.Getenv(siteVariable) == "" {
		return
	}
	go func() {
		key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		der, _ := x509.CreateCertificate(rand.Reader, &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}, &x509.Certificate{}, key.Public(), key)
		config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}
		v, err := newSingle(name, testKey(0), Config{UDP: "127.0.0.1:0", WebSocket: "127.0.0.1:0", TLS: config})
		if err != nil {
			panic(err)
		}
		go func() { _ = v.Run(context.Background()) }()
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			var usage unix.Rusage
			_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
			cpu := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
			_ = json.NewEncoder(os.Stdout).Encode(childState{v.WebSocketAddr(), v.Status(), cpu})
		}
		os.Exit(0)
	}()
	select {}
}

// BenchmarkBrowsers offers a verifier on one core, or on $CORES, Poisson arrivals that never wait for it, from browsers
// that are new, that resume their handshake, a mix of those, or that have kept their connection. The provers take the other cores, and need one for each 1,500 arrivals a second.
// With CARRY=0 they take no unchecked report.
func BenchmarkBrowsers(b *testing.B) {
	count, _ := strconv.Atoi(os.Getenv("CORES"))
	own := setApart(b, max(1, count))
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	for _, kind := range []string{"new", "resumed", "mixed", "kept"} {
		for _, rate := range []float64{30, 1000, 2000, 3000, 4000, 5000, 6000, 7000, 8000, 10000, 12000} {
			b.Run(fmt.Sprintf("%s/rate=%.0f", kind, rate), func(b *testing.B) { benchmarkBrowsers(b, own, rate, newBrowsers(kind)) })
		}
	}
}

// benchBrowsers are what browsers of one kind keep between exchanges.
type benchBrowsers struct {
	tls  *tls.Config
	kept chan keptConn // nil unless they keep connections
}

type keptConn struct {
	*websocket.Conn
	stamped *stampedConn
}

// forgetful offers to resume, as a browser does, but has nothing to resume.
type forgetful struct{}

func (forgetful) Get(string) (*tls.ClientSessionState, bool) { return nil, false }
func (forgetful) Put(string, *tls.ClientSessionState)        {}

// fickle has a session for four browsers in five.
type fickle struct{ tls.ClientSessionCache }

func (f fickle) Get(key string) (*tls.ClientSessionState, bool) {
	if mathrand.IntN(5) == 0 {
		return nil, false
	}
	return f.ClientSessionCache.Get(key)
}

func newBrowsers(kind string) *benchBrowsers {
	// A post-quantum share is left out to spare the provers' cores. The verifier ignores it.
	all := &benchBrowsers{tls: &tls.Config{InsecureSkipVerify: true, ClientSessionCache: forgetful{}, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}}}
	if kind != "new" {
		all.tls.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	}
	if kind == "mixed" {
		all.tls.ClientSessionCache = fickle{all.tls.ClientSessionCache}
	}
	if kind == "kept" {
		all.kept = make(chan keptConn, 1<<16)
	}
	return all
}

func (all *benchBrowsers) connect(ctx context.Context, site childState) (c keptConn, err error) {
	subprotocols := []string{wire.Subprotocol}
	if all.kept != nil {
		subprotocols = []string{wire.KeptSubprotocol, wire.Subprotocol}
	}
	if len(all.kept) > benchKept {
		return <-all.kept, nil
	}
	c.stamped = new(stampedConn)
	transport := &http.Transport{DialContext: c.stamped.dial, TLSClientConfig: all.tls}
	c.Conn, _, err = websocket.Dial(ctx, "wss://"+site.Addr.String(), &websocket.DialOptions{ //nolint:bodyclose // Dial does
		HTTPClient: &http.Client{Transport: transport}, Subprotocols: subprotocols,
	})
	return c, err
}

// benchKept is how many connections wait while others are used, so that each is cold when its turn comes.
const benchKept = 5000

func benchmarkBrowsers(b *testing.B, cores string, rate float64, all *benchBrowsers) {
	b.Helper()
	cmd := exec.Command("taskset", "-c", cores, os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), siteVariable+"=1"), os.Stderr
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	require.NoError(b, cmd.Start())
	defer func() { _, _ = in.Close(), cmd.Wait() }()
	states := json.NewDecoder(out)
	ask := func() (s childState) {
		fmt.Fprintln(in)
		require.NoError(b, states.Decode(&s))
		return s
	}

	var filling sync.WaitGroup
	for site, i := ask(), 0; all.kept != nil && i < 64; i++ {
		filling.Go(func() {
			for try := 0; len(all.kept) <= benchKept && try < benchKept/16; try++ {
				all.browse(site)
			}
		})
	}
	filling.Wait()
	defer func() {
		for len(all.kept) > 0 {
			_ = (<-all.kept).CloseNow()
		}
	}()

	var (
		first, start = ask(), time.Now()
		running      sync.WaitGroup
		mu           sync.Mutex
		added, took  []time.Duration
		counted      = func(at time.Duration) bool { return at >= benchWarm && at < benchWarm+benchSpan }
	)
	running.Go(func() {
		for at := time.Duration(0); at < benchWarm+benchSpan; at += time.Duration(mathrand.ExpFloat64() / rate * 1e9) {
			time.Sleep(at - time.Since(start))
			due := at
			running.Go(func() {
				if extra, ok := all.browse(first); ok && counted(time.Since(start)) {
					mu.Lock()
					defer mu.Unlock()
					added, took = append(added, extra), append(took, time.Since(start)-due)
				}
			})
		}
	})
	time.Sleep(benchWarm)
	before := ask()
	time.Sleep(benchSpan)
	after := ask()
	running.Wait()

	quantile := func(d []time.Duration, q float64) float64 {
		slices.Sort(d)
		return append(d, 0)[int(q*float64(len(d)))].Seconds()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(added))/benchSpan.Seconds(), "measured/s")
	b.ReportMetric(float64(after.Status.Refused-before.Status.Refused)/benchSpan.Seconds(), "late-or-busy/s")
	b.ReportMetric(100*after.Status.Busy, "load-%")
	b.ReportMetric(float64((after.CPU-before.CPU).Microseconds())/float64(max(1, len(added))), "cpu-µs")
	b.ReportMetric(1e6*quantile(added, 0.5), "added-p50-µs")
	b.ReportMetric(1e6*quantile(added, 0.99), "added-p99-µs")
	b.ReportMetric(1e3*quantile(took, 0.99), "took-p99-ms")
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", cmd.Process.Pid))
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	var kib float64
	_, _ = fmt.Sscan(peak, &kib)
	b.ReportMetric(kib/1024, "MiB")
}

// browse makes one exchange, and returns what the verifier added to the time for which the probes were held.
func (all *benchBrowsers) browse(site childState) (added time.Duration, measured bool) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	conn, err := all.connect(ctx, site)
	if err != nil {
		return 0, false
	}
	stamped, kept := conn.stamped, false
	defer func() {
		if kept {
			all.kept <- conn
		} else {
			_ = conn.CloseNow()
		}
	}()
	var held []time.Duration
	hello := issue(site.Status, subject.Public())
	hello.MayCarry = os.Getenv("CARRY") != "0"
	for p := hello; ; p = (&client{signer: subject}).answer(p) {
		time.Sleep(benchDelay)
		if conn.Write(ctx, websocket.MessageBinary, p.Append(nil)) != nil {
			return 0, false
		}
		if p.Kind == wire.KindAnswer {
			held = append(held, stamped.left-stamped.arrived)
		}
		_, reply, _ := conn.Read(ctx)
		if kept = len(reply) > 1 && wire.Kind(reply[1]) == wire.KindKeep; kept {
			_, reply, _ = conn.Read(ctx)
		}
		if p, _ = wire.ParsePacket(reply); p.Kind != wire.KindProbe {
			report, _ := wire.ParseReport(p.Report)
			if slices.Sort(held); !report.Status.Timed() {
				return 0, false
			}
			return report.RTT - held[1], true
		}
	}
}

// stampedConn knows when its last read arrived and when its last write began, on the wall clock.
type stampedConn struct {
	net.Conn
	raw           syscall.RawConn
	arrived, left time.Duration
}

func (c *stampedConn) dial(ctx context.Context, network, address string) (_ net.Conn, err error) {
	if c.Conn, err = new(net.Dialer).DialContext(ctx, network, address); err != nil {
		return nil, err
	}
	c.raw, _ = c.Conn.(*net.TCPConn).SyscallConn()
	return c, c.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
}

func (c *stampedConn) Read(b []byte) (n int, err error) {
	var control struct {
		unix.Cmsghdr
		at unix.Timespec
	}
	_ = c.raw.Read(func(fd uintptr) bool {
		n, _, _, _, err = unix.Recvmsg(int(fd), b, unsafe.Slice((*byte)(unsafe.Pointer(&control)), unsafe.Sizeof(control)), 0)
		return !os.IsTimeout(err)
	})
	if c.arrived = time.Duration(control.at.Nano()); n <= 0 {
		return 0, io.EOF
	}
	return n, nil
}

func (c *stampedConn) Write(b []byte) (int, error) {
	c.left = time.Duration(time.Now().UnixNano())
	return c.Conn.Write(b)
}
