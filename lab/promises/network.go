package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// relayOffset is how far above its listed port a node listens, when a relay has that port.
const relayOffset = 100

// A network knows which nodes cannot reach one another.
type network struct {
	mu    sync.Mutex
	sides [][2][]string
	links map[string]*rate.Limiter // of what a node sends, if that is capped
	lines map[string]line          // of what a node sends, if that is delayed

	replicated atomic.Int64 // the bytes that replicas have sent one another

	// These callers reach the twin when they call the original.
	original string
	diverted []string
}

// A line delays what it carries. A packet that it loses holds up its connection until TCP would have sent it again.
type line struct {
	delay, jitter time.Duration
	loss          float64
}

// lengthen puts what the nodes send on such a line, and takes the others off theirs.
func (w *network) lengthen(l line, names ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lines = map[string]line{}
	for _, name := range names {
		w.lines[name] = l
	}
}

// arrival draws when a packet that is sent now arrives.
func (w *network) arrival(sender string) time.Time {
	const resendAfter = 200 * time.Millisecond
	w.mu.Lock()
	defer w.mu.Unlock()
	l := w.lines[sender]
	wait := l.delay + rand.N(l.jitter+1)
	if rand.Float64() < l.loss {
		wait += resendAfter
	}
	return time.Now().Add(wait)
}

func (w *network) divert(original string, callers ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.original, w.diverted = original, callers
}

// reached names the node that the caller finds at the callee's address.
func (w *network) reached(caller, callee string) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if callee == w.original && slices.Contains(w.diverted, caller) {
		return twin
	}
	return callee
}

// narrow caps the bytes a second that each of the nodes sends, and lifts the others' caps.
func (w *network) narrow(bytesPerSecond rate.Limit, names ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.links = map[string]*rate.Limiter{}
	for _, name := range names {
		w.links[name] = rate.NewLimiter(bytesPerSecond, 16*packetSize)
	}
}

// packetSize is how much of one connection a capped link carries before the others have their turn.
const packetSize = 1500

// carry reads what the sender's link has room for.
func (w *network) carry(sender string, from net.Conn, buffer []byte) (int, error) {
	w.mu.Lock()
	link := w.links[sender]
	w.mu.Unlock()
	if link == nil {
		return from.Read(buffer)
	}
	n, err := from.Read(buffer[:packetSize])
	time.Sleep(link.ReserveN(time.Now(), n).Delay())
	return n, err
}

func (w *network) cut(some, others []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sides = append(w.sides, [2][]string{some, others}, [2][]string{others, some})
}

func (w *network) heal() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sides = nil
}

func (w *network) parted(a, b string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.sides, func(s [2][]string) bool { return slices.Contains(s[0], a) && slices.Contains(s[1], b) })
}

// relay stands in front of every port on which nodes hear other nodes, and has those listen behind it.
func (n *nodes) relay(ctx context.Context) error {
	n.relayed = true
	bySource := map[string]string{}
	for name, node := range n.byName {
		bySource[node.source] = name
	}
	behind := map[string]string{}
	for _, name := range slices.Concat(replicaNames, coordinatorNames, []string{twin}) {
		flag, port := "--listen", replicaPort+number(name)
		if roleOf(name) == "coordinator" {
			flag, port = "--listen-nodes", heartbeatPort+number(name)
		}
		behind[name] = fmt.Sprint(loopback(0), ":", port+relayOffset)
		listener, err := net.Listen("tcp", fmt.Sprint(loopback(0), ":", port))
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		n.byName[name].flags = append(n.byName[name].flags, flag, behind[name])
		go func() {
			for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
				from := bySource[caller.RemoteAddr().(*net.TCPAddr).IP.String()]
				go n.forward(caller, from, name, behind)
			}
		}()
	}
	for _, name := range verifierNames {
		if err := n.relayDatagrams(ctx, name, bySource); err != nil {
			return err
		}
	}
	return nil
}

// forward is silent while the two ends are parted, and afterwards closes a connection that lost bytes.
func (w *network) forward(caller net.Conn, callerName, called string, addresses map[string]string) {
	defer caller.Close()
	calleeName := w.reached(callerName, called)
	parted := func() bool { return w.parted(callerName, calleeName) }
	callee, err := net.Dial("tcp", addresses[calleeName])
	if err != nil {
		return
	}
	defer callee.Close()
	replicates := slices.Contains(replicaNames, callerName) && slices.Contains(replicaNames, calleeName)
	ended := make(chan struct{}, 2)
	pump := func(sender string, from, to net.Conn) {
		type packet struct {
			bytes []byte
			due   time.Time
		}
		inFlight := make(chan packet, 1024)
		defer close(inFlight)
		go func() {
			for p := range inFlight {
				time.Sleep(time.Until(p.due))
				if _, err := to.Write(p.bytes); err != nil {
					_ = from.Close()
				}
			}
			ended <- struct{}{}
		}()
		buffer := make([]byte, 32<<10)
		for {
			n, err := w.carry(sender, from, buffer)
			if err != nil || parted() || w.reached(callerName, called) != calleeName {
				return
			}
			if replicates {
				w.replicated.Add(int64(n))
			}
			inFlight <- packet{slices.Clone(buffer[:n]), w.arrival(sender)}
		}
	}
	go pump(callerName, caller, callee)
	go pump(calleeName, callee, caller)
	for <-ended; parted(); {
		time.Sleep(20 * time.Millisecond)
	}
}
