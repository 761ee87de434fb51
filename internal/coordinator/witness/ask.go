package witness

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/beat"
)

// AskLimit bounds the wait for another coordinator's notes.
const AskLimit = time.Second

// AskAll takes in the notes of the coordinators at addrs.
func (b *Book) AskAll(ctx context.Context, addrs []string) {
	var asking sync.WaitGroup
	for _, addr := range addrs {
		asking.Go(func() { b.Ask(ctx, addr) })
	}
	asking.Wait()
}

// Ask takes in a coordinator's notes, and says whether it had any. The hearing is for no time unless that one is Ready.
func (b *Book) Ask(ctx context.Context, addr string) (hearing beat.Hearing, noted, timedOut bool) {
	deadline := time.Now().Add(AskLimit)
	hearing, noted, _ = b.ask(ctx, addr)
	return hearing, noted, !time.Now().Before(deadline)
}

// ask also reports whether that coordinator is a witness. One that is absent is none.
func (b *Book) ask(ctx context.Context, addr string) (hearing beat.Hearing, noted, vouches bool) {
	ctx, cancel := context.WithTimeout(ctx, AskLimit)
	defer cancel()
	conn, err := b.cfg.Identity.Dial(ctx, addr, identity.Coordinator)
	if err != nil {
		return hearing, false, false // the verifiers have its notes
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	var absent bool
	for range beat.Topics + 2 {
		var msg beat.Message
		switch msg, err = beat.Read(conn); msg := msg.(type) {
		case beat.Relay:
			if absent = len(msg.Note) == 0; !absent {
				b.takeNote(msg.Note, true)
				noted = true
			}
		case beat.Hearing:
			hearing = msg
		}
	}
	if vouches = noted && !absent && errors.Is(err, io.EOF); vouches { // It has notes only once it has learnt.
		b.vouchings.Add(1)
	}
	return hearing, noted, vouches
}

// Answer gives a coordinator that has not been listening this one's notes, and a hearing if there is one.
// An empty note follows if this one may have missed verdicts itself, or does not serve yet.
// refresh brings the notes up to date, and reports whether this coordinator has begun to write any.
func (b *Book) Answer(conn net.Conn, refresh func() (hearing *beat.Hearing, writing bool)) {
	absent := b.cfg.Absent != nil && b.cfg.Absent()
	hearing, writing := refresh()
	if !writing {
		return
	}
	absent = absent || b.hasYetToTell()
	notes, _ := b.Unsent(Versions{})
	answer := beat.RelaysOf(notes)
	if hearing != nil {
		answer = append(answer, *hearing)
	}
	if absent {
		answer = append(answer, beat.Relay{})
	}
	_ = conn.SetDeadline(time.Now().Add(AskLimit))
	_ = beat.Write(conn, answer...) // it can do without
}
