package verifier

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
)

// MaxCells is how many cells one verifier serves. A hello does not name its cell, so a false one costs a MAC for each.
const MaxCells = 16

// A Cell is one run of the verifier, as one cluster sees it. Passes for another run are void.
type Cell struct {
	verifier *Verifier
	account  *account
	key      ed25519.PrivateKey
}

// Join begins to serve a cell, which knows the verifier by that name. The key signs reports, and answers the probes
// of peers in a survey.
func (v *Verifier) Join(name string, key ed25519.PrivateKey) (*Cell, error) {
	switch {
	case name == "" || len(name) > wire.MaxName:
		return nil, fmt.Errorf("a verifier's name has 1 to %d bytes, and %q does not", wire.MaxName, name)
	case len(key) != ed25519.PrivateKeySize:
		return nil, errors.New("a verifier needs an Ed25519 key")
	}
	return &Cell{verifier: v, account: v.engine.join(name, sig.NewSigner(key)), key: key}, nil
}

// Status returns what the next heartbeat to the cell would say.
func (c *Cell) Status() beat.Status {
	s := c.verifier.engine.status(c.account)
	c.verifier.checkTick(&s)
	s.Unstamped = c.verifier.stamps.update(s.Unstamped, c.verifier.cfg.Log)
	return s
}

// Stalled yields when a stall has been noticed. A beat should then go at once: a report
// that was about to leave as the stall began says nothing of it.
func (c *Cell) Stalled() <-chan struct{} { return c.account.stalled }

// Void has the cell's coordinators discard the reports of exchanges that began before its clock read until.
func (c *Cell) Void(until time.Duration) { c.verifier.engine.void(c.account, until) }

// StayAwake has it beat at once if it is resting, and rest no more.
func (c *Cell) StayAwake() {
	e := c.verifier.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	c.account.stayAwake(never)
}

// Leave refuses the cell's new exchanges, says so in its Status, and waits for the open ones, though not for abandoned
// ones on a slowed map. It then stays a little longer, because a coordinator does not count the report of a verifier
// that has gone. Keep sending beats until it returns.
func (c *Cell) Leave() {
	e := c.verifier.engine
	for began := time.Now(); e.stop(c.account) > 0 && time.Since(began) < exchangeLife; {
		time.Sleep(tickEvery)
	}
	time.Sleep(2 * beat.IdleInterval)
	e.leave(c.account)
}
