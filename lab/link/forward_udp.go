package link

import (
	"net/netip"
	"time"
)

// sessionLife is how long a caller's socket to the server is kept after its last packet in either direction.
const sessionLife = 2 * time.Second

// A udpPort has a session for each caller that has lately sent to it.
type udpPort struct {
	*Forwarder
	port     Port
	front    *socket
	sessions map[netip.AddrPort]*udpSession
}

// A udpSession carries one caller's packets and the server's replies.
type udpSession struct {
	*udpPort
	caller netip.AddrPort
	route  Route
	back   *socket
	// lastDue is when its latest packet arrives.
	lastDue Time
}

// timeToExpire is a session's timer. Its other tags are each a Direction.
const timeToExpire = -1

func (f *Forwarder) serveUDP(port Port) (err error) {
	p := &udpPort{Forwarder: f, port: port, sessions: map[netip.AddrPort]*udpSession{}}
	p.front, err = f.line.listen(port.Front, p.takeFromCaller)
	return err
}

func (p *udpPort) takeFromCaller(packet []byte, caller netip.AddrPort, arrived Time) {
	if p.sessions[caller] == nil {
		if err := p.openSession(caller); err != nil {
			p.complain(p.port, err)
			return
		}
	}
	p.sessions[caller].carry(ToServer, packet, arrived)
}

func (p *udpPort) openSession(caller netip.AddrPort) (err error) {
	s := &udpSession{udpPort: p, caller: caller, route: p.port.RouteFrom(caller.Addr())}
	s.back, err = p.line.listen(netip.AddrPortFrom(p.port.standInFor(caller.Addr()), 0), func(packet []byte, _ netip.AddrPort, arrived Time) {
		s.carry(ToCaller, packet, arrived)
	})
	if err != nil {
		return err
	}
	p.sessions[caller] = s
	p.line.holdRelaxed(Now()+sessionLife, s, timeToExpire, nil)
	return nil
}

func (s *udpSession) carry(d Direction, packet []byte, sent Time) {
	if s.route.Open() {
		due, _ := s.route.Send(d, sent, len(packet))
		s.lastDue = max(s.lastDue, due)
		s.line.holdRelaxed(due, s, int(d), packet)
	}
}

func (s *udpSession) deliver(tag int, packet []byte, due Time) {
	if tag == timeToExpire {
		s.expire()
		return
	}
	if !s.route.Open() {
		return
	}
	s.noteLateness(Now() - due)
	if Direction(tag) == ToServer {
		s.back.send(packet, s.port.Back)
	} else {
		s.front.send(packet, s.caller)
	}
}

func (s *udpSession) expire() {
	if end := s.lastDue + sessionLife; end > Now() {
		s.line.holdRelaxed(end, s, timeToExpire, nil)
		return
	}
	s.back.close()
	delete(s.sessions, s.caller)
}
