package load

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/link"
	"regioncheck/lab/load/keys"
	"regioncheck/lab/world"
)

// echo is a verifier that checks nothing, and serves in turns.
func echo(b *testing.B, id string) netip.AddrPort {
	b.Helper()
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(b, err)
	require.NoError(b, conn.SetReadBuffer(4<<20))
	b.Cleanup(func() { _ = conn.Close() })
	report := wire.Report{Verifier: id, Status: wire.Measured, RTT: time.Millisecond, Addr: stationAddress}.Append(nil)
	go func() {
		for buffer := make([]byte, wire.MaxPacket); ; {
			asked := time.Now()
			n, from, err := conn.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			if time.Since(asked) > 30*time.Microsecond { // It had none waiting.
				time.Sleep(time.Millisecond)
			}
			got, _ := wire.ParsePacket(buffer[:n])
			reply := wire.Packet{Kind: wire.KindProbe, Challenge: got.Challenge, Number: got.Number + 1}
			if got.Number == wire.UsualProbes {
				reply.Kind, reply.Report = wire.KindReport, report
			}
			_, _ = conn.WriteToUDPAddrPort(reply.Append(buffer[:0]), from)
		}
	}()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

// BenchmarkLine plays checks of five exchanges on one line, which has all five verifiers or, as at a station, two.
// At a rate that it cannot keep, ns/op is what a check costs it. It needs four cores.
func BenchmarkLine(b *testing.B) {
	five, err := world.MatchVerifiers("den-1", "slc-1", "abq-1", "cpr-1", "ict-1")
	require.NoError(b, err)
	fibre, _ := world.MapNamed("fibre")
	j := job{Path: &link.Path{Map: fibre, Position: denver.Position}, Key: keys.Ed25519("ann")}
	var verifiers []link.Verifier
	var ids []string
	template := api.Challenge{SubjectKey: j.Key.Subject().String()}
	for _, v := range five {
		verifiers, ids = append(verifiers, link.Verifier{ID: v.ID, Metro: v.Metro, Position: v.Position, UDP: echo(b, v.ID)}), append(ids, v.ID)
		template.Verifiers = append(template.Verifiers, api.Target{ID: v.ID, Pass: make([]byte, wire.PassSize), ExpectMicros: 7000, BoundMicros: 15000})
	}
	for _, here := range []int{5, 2} {
		for _, rate := range []int{2000, 4000, 8000, 1e6} {
			b.Run(fmt.Sprintf("verifiers=%d/rate=%d", here, rate), func(b *testing.B) {
				l, err := startLines(link.PoolConfig{Fleet: link.NewFleet(verifiers), Only: ids[:here], CPUs: orAnyCPU(nil)})
				require.NoError(b, err)
				defer l.Close()
				var open sync.WaitGroup
				room, late, began := make(chan struct{}, 1000), make([]float64, b.N), time.Now()
				b.ResetTimer()
				for i := range b.N {
					time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(rate))))
					room <- struct{}{}
					open.Go(func() {
						defer func() { <-room }()
						var id wire.ChallengeID
						_, _ = rand.Read(id[:])
						challenge := template
						challenge.ID = id.String()
						if m, err := l.play(context.Background(), &challenge, j); err != nil {
							b.Error(err)
						} else if len(m.Links) > 0 {
							late[i] = m.Links[i%len(m.Links)].LateUs
						}
					})
				}
				open.Wait()
				slices.Sort(late)
				b.ReportMetric(late[b.N*9/10], "µs-late-p90")
				b.ReportMetric(late[b.N*99/100], "µs-late-p99")
			})
		}
	}
}
