package main

// This file gives datagrams between a node and a verifier the same cuts and delays as their connections.

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"
)

// flowLife is how long a relay keeps a caller's socket after the caller's last datagram.
const flowLife = 3 * time.Second

// A datagramRelay has a verifier's listed UDP port. Provers are no nodes, so it passes their datagrams on at once.
type datagramRelay struct {
	*network
	verifier string
	front    *net.UDPConn
	behind   *net.UDPAddr
	bySource map[string]string // nodes' names
	flows    sync.Map          // a caller's netip.AddrPort to its *net.UDPConn to the verifier
}

// relayDatagrams stands in front of a verifier until ctx ends, and has it listen behind.
func (n *nodes) relayDatagrams(ctx context.Context, verifier string, bySource map[string]string) error {
	ip, port := net.ParseIP(loopback(0)), verifierPort+number(verifier)
	front, err := net.ListenUDP("udp4", &net.UDPAddr{IP: ip, Port: port})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = front.Close() })
	r := &datagramRelay{network: &n.network, verifier: verifier, front: front, behind: &net.UDPAddr{IP: ip, Port: port + relayOffset}, bySource: bySource}
	n.byName[verifier].flags = append(n.byName[verifier].flags, "--listen", r.behind.String())
	go func() {
		if err := r.serve(); !errors.Is(err, net.ErrClosed) {
			n.fail(fmt.Errorf("the relay of %s: %w", verifier, err))
		}
	}()
	return front.SetReadBuffer(4 << 20)
}

func (r *datagramRelay) serve() error {
	buffer := make([]byte, packetSize)
	for {
		n, caller, err := r.front.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return err
		}
		back, err := r.flowOf(caller)
		if err != nil {
			return err
		}
		_ = back.SetReadDeadline(time.Now().Add(flowLife)) // If it has just ended, one datagram is lost.
		r.pass(r.bySource[caller.Addr().String()], r.verifier, buffer[:n], func(datagram []byte) { _, _ = back.Write(datagram) })
	}
}

// flowOf returns a socket to the verifier that has the caller's IP address.
func (r *datagramRelay) flowOf(caller netip.AddrPort) (*net.UDPConn, error) {
	if back, open := r.flows.Load(caller); open {
		return back.(*net.UDPConn), nil
	}
	back, err := net.DialUDP("udp4", &net.UDPAddr{IP: caller.Addr().AsSlice()}, r.behind)
	if err != nil {
		return nil, err
	}
	r.flows.Store(caller, back)
	go r.returnReplies(back, caller)
	return back, nil
}

func (r *datagramRelay) returnReplies(back *net.UDPConn, caller netip.AddrPort) {
	defer back.Close()
	defer r.flows.Delete(caller)
	name, buffer := r.bySource[caller.Addr().String()], make([]byte, packetSize)
	for {
		n, err := back.Read(buffer)
		if os.IsTimeout(err) {
			return
		}
		if err == nil { // Otherwise the verifier is down.
			r.pass(r.verifier, name, buffer[:n], func(datagram []byte) { _, _ = r.front.WriteToUDPAddrPort(datagram, caller) })
		}
	}
}

// pass delivers a datagram when it arrives, unless the two ends are parted. A prover's name is empty.
func (w *network) pass(sender, receiver string, datagram []byte, deliver func([]byte)) {
	switch {
	case sender == "" || receiver == "":
		deliver(datagram)
	case !w.parted(sender, receiver):
		held := slices.Clone(datagram)
		time.AfterFunc(time.Until(w.arrival(sender)), func() { deliver(held) })
	}
}
