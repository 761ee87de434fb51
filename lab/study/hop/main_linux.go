// Hop measures one link between replicas, over real TCP on a route that it delays and that loses packets.
// It needs a network namespace of its own:
//
//	go build -o hop ./lab/study/hop && unshare -Urn ./hop -round-trip 19ms -loss 0.01
//
// See journal/lanes.md.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

const (
	port = 7400
	// The load comes as one entry in entryEvery. As in a replica, only mostQueued of it is left with the link.
	entryEvery = 4 * time.Millisecond
	mostQueued = 75 * time.Millisecond
	megabyte   = 1e6
)

var (
	load      = flag.Float64("load", 77, "MB a second")
	roundTrip = flag.Duration("round-trip", 19*time.Millisecond, "of the route")
	grown     = flag.Duration("grown", 0, "the round trip from the end of the warm-up on")
	loss      = flag.Float64("loss", 0, "the share of packets that are lost")
	capacity  = flag.Float64("capacity", 0, "of the route, in MB a second")
	buffer    = flag.Duration("buffer", 250*time.Millisecond, "how long a full route queues")
	mtu       = flag.Int("mtu", 60000, "the largest packet")
	warmUp    = flag.Duration("warm-up", 2*time.Second, "which is not measured")
	length    = flag.Duration("for", 6*time.Second, "how long to measure")
)

func main() {
	flag.Parse()
	r := &route{loss: *loss, capacity: *capacity * megabyte, buffer: *buffer}
	r.roundTrip.Store(int64(*roundTrip))
	if err := r.open(*mtu); err != nil {
		log.Fatal(err)
	}
	authority := must(identity.NewAuthority())
	issue := func(name string) *identity.Identity {
		id := must(authority.NewIdentity(identity.Ledger, name, nil))
		id.Version.Hear(version.Newest)
		return id
	}
	far := &receiver{id: issue("far"), began: time.Now()}
	go far.accept(must(far.id.Listen(fmt.Sprint(nearAddr, ":", port), identity.Ledger)))
	link := rpc.NewLink(issue("near"), fmt.Sprint(farAddr, ":", port), func(string, *rpc.Announcement) {})
	for link.Err() != nil {
		time.Sleep(time.Millisecond)
	}
	go offer(link, far.began)

	time.Sleep(*warmUp)
	r.roundTrip.Store(int64(max(*roundTrip, *grown)))
	far.reset()
	r.carried.Store(0)
	var pings []time.Duration
	began := time.Now()
	for time.Since(began) < *length {
		sent := time.Now()
		_, _ = link.Call(context.Background(), nil, rpc.KindPing, nil) // A link that breaks shows in the rate.
		pings = append(pings, time.Since(sent))
		time.Sleep(10 * time.Millisecond)
	}
	waits, bytes := far.reset()
	fmt.Printf("%6.1f MB/s  entries %s  pings %s  %2d connections  %4.1f%% more sent\n", float64(bytes)/megabyte/time.Since(began).Seconds(),
		percentiles(waits), percentiles(pings), far.conns.Load(), 100*float64(r.carried.Load())/float64(bytes)-100)
}

// offer sends entries that say when they were due.
func offer(link *rpc.Link, began time.Time) {
	size := int(*load * megabyte * entryEvery.Seconds())
	for due := time.Now(); ; due = due.Add(entryEvery) {
		time.Sleep(time.Until(due))
		for link.Backlog() > size*int(mostQueued/entryEvery) {
			time.Sleep(time.Millisecond)
		}
		entry := make([]byte, size)
		binary.BigEndian.PutUint64(entry, uint64(due.Sub(began)))
		link.Send(rpc.KindAppend, entry)
	}
}

// A receiver notes how long after it was due each entry is passed on in order.
type receiver struct {
	id       *identity.Identity
	began    time.Time
	arrivals rpc.Arrivals
	conns    atomic.Int32

	mu    sync.Mutex
	waits []time.Duration
	bytes int
}

func (r *receiver) accept(listener net.Listener) {
	for {
		go r.serve(rpc.NewConn(must(listener.Accept()), 0, &r.id.Version))
	}
}

func (r *receiver) serve(conn *rpc.Conn) {
	r.conns.Add(1)
	go conn.Drain(context.Background())
	go func() {
		for conn.Write(rpc.Frame{Kind: rpc.KindAnnouncement, Payload: rpc.Announcement{}.Encode()}) == nil {
			time.Sleep(rpc.AnnouncementEvery)
		}
	}()
	inlet := r.arrivals.Connect(r.note)
	defer inlet.Close()
	for f, err := conn.Read(); err == nil; f, err = conn.Read() {
		if f.Kind == rpc.KindPing {
			conn.Queue(rpc.Frame{Kind: rpc.KindReply, ID: f.ID})
		}
		if f.Kind == rpc.KindAppend && inlet.Take(time.Now(), f) != nil {
			return
		}
	}
}

func (r *receiver) note(entry []byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waits = append(r.waits, time.Since(r.began)-time.Duration(binary.BigEndian.Uint64(entry)))
	r.bytes += len(entry)
	return nil
}

// reset returns what has been noted, and forgets it.
func (r *receiver) reset() (waits []time.Duration, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	waits, bytes = r.waits, r.bytes
	r.waits, r.bytes = nil, 0
	return waits, bytes
}

// percentiles gives the median, the 99th and the longest, in ms.
func percentiles(waits []time.Duration) string {
	if len(waits) == 0 {
		return "none"
	}
	slices.Sort(waits)
	at := func(percent int) int64 { return waits[(len(waits)-1)*percent/100].Milliseconds() }
	return fmt.Sprintf("%4d %4d %4d", at(50), at(99), at(100))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
