package kerneltest

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier"
	"regioncheck/internal/verifier/stamp"
)

func settings(t *testing.T) (listen netip.AddrPort, mode string, hold time.Duration) {
	t.Helper()
	if os.Getenv("VERIFIER") == "" {
		t.Skip("run .ci/stamps")
	}
	hold, err := time.ParseDuration(os.Getenv("HOLD"))
	require.NoError(t, err)
	return netip.MustParseAddrPort(os.Getenv("VERIFIER")), os.Getenv("MODE"), hold
}

// tell fails the test if any of the errors, each a measured time less the true one, is negative.
func tell(t *testing.T, errs []time.Duration) {
	t.Helper()
	require.NotEmpty(t, errs)
	slices.Sort(errs)
	short, _ := slices.BinarySearch(errs, 0)
	fmt.Printf("%-66s %3d of %3d too short; least error %v, median %v\n", os.Getenv("LABEL"), short, len(errs), errs[0].Round(time.Microsecond), errs[len(errs)/2].Round(time.Microsecond))
	assert.Zero(t, short)
}

func everywhere(listen netip.AddrPort) string { return fmt.Sprint(":", listen.Port()) }

func start(t *testing.T, listen netip.AddrPort, metrics prometheus.Registerer) *verifier.Cell {
	t.Helper()
	_, key, _ := ed25519.GenerateKey(nil)
	v, err := verifier.New(verifier.Config{UDP: everywhere(listen), Metrics: metrics, Host: stamp.Host{Vouched: os.Getenv("VOUCHED") != "no"}})
	require.NoError(t, err)
	go func() { _ = v.Run(t.Context()) }()
	change(t)
	cell, err := v.Join("v", key)
	require.NoError(t, err)
	return cell
}

// change alters the kernel's settings, once the verifier is running.
func change(t *testing.T) {
	t.Helper()
	if name := os.Getenv("TCX"); name != "" {
		attachWithoutQdisc(t, name)
	}
	out, err := exec.Command("sh", "-ec", os.Getenv("CHANGE")).CombinedOutput()
	require.NoError(t, err, "%s", out)
	time.Sleep(100 * time.Millisecond)
}

// cheater has a socket to one verifier.
type cheater struct {
	*far
	verifier *verifier.Cell
	conn     *net.UDPConn
	mode     string
	burst    func()
	flows    labels
	found    bool
	id       uint16
}

func newCheater(t *testing.T, v *verifier.Cell, to netip.AddrPort, mode string) *cheater {
	t.Helper()
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	require.NoError(t, err)
	return &cheater{far: newFar(t, conn.LocalAddr().(*net.UDPAddr).AddrPort(), to), verifier: v, conn: conn, mode: mode, burst: burster(t, to)}
}

// exchange signs each answer no sooner than hold after its probe came, and tries to have it timed at pretended. It returns the
// round trip in the report, or 0.
func (c *cheater) exchange(pretended, hold time.Duration) (reported time.Duration) {
	if !c.found { // It tries labels until they fall on different cores, and then keeps them.
		c.flows = drawLabels()
	}
	_, key, _ := ed25519.GenerateKey(nil)
	signer, status := sig.NewSigner(key), c.verifier.Status()
	var challenge wire.ChallengeID
	rand.Read(challenge[:])
	pass := wire.NewPassIssuer(status.PassKey).Issue(wire.Pass{Challenge: challenge, SubjectKey: signer.Public(), Run: status.Run, Deadline: status.Clock + 30*time.Second})
	hello := wire.Packet{Kind: wire.KindHello, Challenge: challenge, SubjectKey: signer.Public(), Pass: pass}
	_, _ = c.conn.Write(hello.Append(nil))
	for buffer := make([]byte, 2000); ; {
		_ = c.conn.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
		n, err := c.conn.Read(buffer)
		if err != nil {
			return 0
		}
		came := time.Now()
		p, _ := wire.ParsePacket(buffer[:n])
		if p.Challenge != challenge {
			continue
		}
		if p.Kind != wire.KindProbe {
			report, _ := wire.ParseReport(p.Report)
			c.found = c.found || report.RTT > 0 && report.RTT < hold
			return report.RTT
		}
		answer := wire.Packet{Kind: wire.KindAnswer, Challenge: challenge, Number: 1}
		if c.id++; c.mode == "fragments" {
			spinUntil(came.Add(pretended))
			c.burst()
			c.early(unix.IPPROTO_UDP, c.udp(answer.Append(nil)), c.id, c.flows)
		}
		for last := (time.Time{}); time.Since(came) < hold; {
			if c.mode == "merged" && time.Since(last) > 100*time.Microsecond {
				_, _ = c.conn.Write(make([]byte, 107))
				last = time.Now()
			}
		}
		answer.Number, answer.Nonce, answer.Signature = p.Number, p.Nonce, signer.Sign(wire.AppendAnswerSigned(nil, challenge, "v", p.Nonce))
		if d := c.udp(answer.Append(nil)); c.mode == "fragments" {
			c.late(unix.IPPROTO_UDP, d, c.id, c.flows)
		} else {
			_, _ = c.conn.Write(d[8:])
		}
	}
}

func TestNoReportIsShorterThanItsAnswersWereHeld(t *testing.T) {
	listen, mode, hold := settings(t)
	metrics := prometheus.NewRegistry()
	v := start(t, listen, metrics)
	enter(t)
	c := newCheater(t, v, listen, mode)
	var errs []time.Duration
	for range 100 {
		if reported := c.exchange(0, hold); reported > 0 {
			errs = append(errs, reported-hold)
		}
	}
	tell(t, errs)
	if want := os.Getenv("UNSTAMPED"); want != "" {
		assert.Equal(t, want == "yes", v.Status().Unstamped, "whether its beats say that stamps are missing")
		assert.Equal(t, want == "yes", stampedTrips(t, metrics) == 0, "whether every trip was timed by the clock")
	}
}

func stampedTrips(t *testing.T, metrics prometheus.Gatherer) (trips float64) {
	t.Helper()
	families, err := metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			for _, label := range metric.GetLabel() {
				if label.GetName() == "timed_by" && label.GetValue() == "stamps" {
					trips += metric.GetCounter().GetValue()
				}
			}
		}
	}
	return trips
}

// The key is 11 km inside Wyoming, and each answer is held for its flight on straight fibre. The real judge has the default policy.
func TestACheaterInWyomingIsNotConfirmed(t *testing.T) {
	listen, mode, _ := settings(t)
	v := start(t, listen, nil) // stands for each verifier in turn
	enter(t)
	c, colorado := newCheater(t, v, listen, mode), recordtest.NewColorado(t).Region
	key := geo.Point{Lat: 41.10, Lon: -105.0}
	sites := map[string]geo.Point{
		"fort collins": {Lat: 40.585, Lon: -105.08}, "loveland": {Lat: 40.40, Lon: -105.07}, "salt lake": {Lat: 40.76, Lon: -111.89},
		"albuquerque": {Lat: 35.08, Lon: -106.65}, "wichita": {Lat: 37.69, Lon: -97.34},
	}
	confirmed := 0
	for range 50 {
		in := judge.Input{Region: colorado, Speed: api.LeastSpeed}
		for metro, at := range sites {
			hold := time.Duration(geo.DistanceKm(key, at) / 100 * float64(time.Millisecond))
			pretended := hold
			if colorado.Contains(at) {
				pretended -= 450 * time.Microsecond
			}
			if rtt := c.exchange(pretended, hold); rtt > 0 {
				in.Valid = append(in.Valid, judge.Measurement{Metro: metro, Position: at, ErrorKm: 1, RTT: rtt, Addr: c.from.Addr()})
			}
		}
		if judge.Judge(in).Outcome == api.Confirmed {
			confirmed++
		}
	}
	fmt.Printf("%-66s %3d of  50 CONFIRMED\n", os.Getenv("LABEL"), confirmed)
	assert.Zero(t, confirmed)
}

// The same for a browser's connection. TLS is left out: its cipher lets a cheater encrypt the bytes that it knows ahead.
func TestNoStreamIsStampedBeforeItsLastByteWasSent(t *testing.T) {
	listen, mode, hold := settings(t)
	listeners, err := stamp.ListenStreams(listen.String(), 1)
	require.NoError(t, err)
	defer listeners[0].Close()
	port, err := stamp.Listen(everywhere(listen), 1, 0, stamp.Host{}) // takes the bursts, as a verifier's would
	require.NoError(t, err)
	defer port.Close()
	streams := stamp.NewStreams(stamp.SystemClock())
	change(t)

	enter(t)
	burst, flows, found, stamped := burster(t, listen), drawLabels(), false, false
	buffer := make([]byte, 2000)
	var errs []time.Duration
	for id := range uint16(100) {
		conn, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(listen))
		require.NoError(t, err)
		_, _ = conn.Write([]byte{0})
		stream, err := streams.Accept(listeners[0])
		for tries := 0; err != nil && tries < 2000; tries++ {
			time.Sleep(time.Millisecond)
			stream, err = streams.Accept(listeners[0])
		}
		require.NoError(t, err)
		_, _ = stream.Read(buffer)

		var next [2]uint32 // to send, and to receive
		raw, _ := conn.SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_REPAIR, 1))
			for i, queue := range []int{2, 1} {
				_ = unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, queue)
				seq, _ := unix.GetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_QUEUE_SEQ)
				next[i] = uint32(seq)
			}
			// The cheater's kernel must not acknowledge the probe, since the cheater's own segments do.
			deaf := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
			require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &deaf}))
		})
		stream.Timed = true
		n, err := stream.Write([]byte("probe"))
		require.NoError(t, err)
		next[1] += uint32(n)
		f := newFar(t, conn.LocalAddr().(*net.TCPAddr).AddrPort(), listen)
		segment := func(from, to int) []byte { // with no PSH, which would keep it from being merged
			h := be.AppendUint32(be.AppendUint32(be.AppendUint16(be.AppendUint16(nil, f.from.Port()), listen.Port()), next[0]+uint32(from)), next[1])
			return f.summed(unix.IPPROTO_TCP, append(append(h, 5<<4, 0x10, 0xff, 0xff, 0, 0, 0, 0), make([]byte, to-from)...), 16)
		}
		pieces := uint16(0)
		whole := func(from, to int) {
			pieces++
			f.send(unix.IPPROTO_TCP, segment(from, to), 0, 20+to-from, id*100+pieces, 0)
		}
		wait := func(d time.Duration) time.Duration {
			spinUntil(time.Now().Add(d))
			return streams.Now()
		}
		const size = 120
		var last time.Duration
		switch mode {
		case "disordered":
			whole(size-1, size)
			last = wait(hold)
			whole(0, size-1)
		case "merged":
			for from := 0; from < size; from += 12 {
				last = wait(hold / 10)
				whole(from, from+12)
			}
		case "fragments":
			burst()
			f.early(unix.IPPROTO_TCP, segment(0, size), id, flows)
			last = wait(hold)
			f.late(unix.IPPROTO_TCP, segment(0, size), id, flows)
		case "acknowledged":
			whole(0, 0)
			last = wait(hold)
			whole(0, size)
		case "whole":
			last = wait(hold)
			whole(0, size)
		}
		time.Sleep(5 * time.Millisecond)
		if n, _ := stream.Read(buffer); n == size {
			errs, found = append(errs, stream.Arrived-last), found || stream.Arrived < last-hold/4
			stamped = stamped || stream.Stamped
		}
		if !found {
			flows = drawLabels()
		}
		for more := true; more; {
			more = len(port.Devices[0].Receive()) > 0
		}
		stream.Close()
		conn.Close()
	}
	tell(t, errs)
	assert.True(t, stamped || mode != "whole", "an honest answer is timed by a stamp")
}
