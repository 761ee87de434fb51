package evidence_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
)

var errStoreDown = errors.New("the store is down")

// A sessionPlay takes the steps of api/session-cases.json. It is also its sessions' store.
type sessionPlay struct {
	t       *testing.T
	table   *gateTable
	session *evidence.Session

	asks     chan api.Ask
	answers  chan string
	calls    map[string]chan string
	verdicts []string

	stored   string
	storeErr error
	behind   bool
	raced    bool
}

func newSessionPlay(t *testing.T) *sessionPlay {
	t.Helper()
	p := &sessionPlay{t: t, table: newGateTable(t), asks: make(chan api.Ask, 10), answers: make(chan string), calls: map[string]chan string{}}
	p.open()
	return p
}

func (p *sessionPlay) Load(context.Context) (string, error) { return p.stored, p.storeErr }

func (p *sessionPlay) Swap(_ context.Context, old, next string) (bool, error) {
	if p.raced {
		p.raced = false
		p.stored = p.newVerdict("REJECTED")
	}
	swaps := p.storeErr == nil && !p.behind && p.stored == old
	if swaps {
		p.stored = next
	}
	return swaps, p.storeErr
}

func (p *sessionPlay) open() {
	_, want := p.table.usual(p.t)
	session, err := evidence.NewSession(evidence.SessionConfig{Gate: p.table.gate(), Wants: []evidence.Want{want}, NearKm: 2500, Check: p.check, Previous: p})
	require.NoError(p.t, err)
	p.session = session
	p.t.Cleanup(session.Close)
}

func (p *sessionPlay) check(ctx context.Context, ask api.Ask) (*api.Verdict, error) {
	p.asks <- ask
	var with string
	select {
	case with = <-p.answers:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	switch with {
	case "replay":
		return &api.Verdict{Token: p.verdicts[0]}, nil
	case "CONFIRMED", "REJECTED":
		return &api.Verdict{Token: p.newVerdict(with)}, nil
	}
	return nil, api.Refuse(api.Code(with), "refused")
}

func (p *sessionPlay) newVerdict(outcome string) (token string) {
	claims, _ := p.table.usual(p.t)
	claims["outcome"], claims["seq"] = outcome, len(p.verdicts)+1
	token = p.table.sign(p.t, "own", claims)
	p.verdicts = append(p.verdicts, token)
	return token
}

func (p *sessionPlay) call(ctx context.Context, verb, name, place string) {
	session, ended := p.session, make(chan string, 1)
	p.calls[name] = ended
	end := func(found *evidence.Location, err error) {
		if err != nil {
			ended <- codeOf(err)
		} else {
			ended <- string(found.Result)
		}
	}
	address := map[string]string{"home": homeAddress, "away": otherAddress}[place]
	go func() {
		if verb == "locate" {
			end(session.Locate(ctx, address))
		} else {
			end(session.Recheck(ctx, address, api.TriggerMovement))
		}
	}()
}

func (p *sessionPlay) play(steps ...string) {
	for _, step := range steps {
		synctest.Wait()
		p.take(step)
	}
	synctest.Wait()
	require.Empty(p.t, p.asks)
}

func (p *sessionPlay) take(step string) {
	switch words := strings.Fields(step); words[0] {
	case "locate", "recheck":
		p.call(p.t.Context(), words[0], words[1], words[2])
	case "asks":
		require.Len(p.t, p.asks, 1, step)
		ask, previous := <-p.asks, "-"
		if ask.Previous != "" {
			previous = strconv.Itoa(slices.Index(p.verdicts, ask.Previous) + 1)
		}
		require.Equal(p.t, words[1:], []string{cmp.Or(string(ask.Trigger), "-"), previous})
	case "answer":
		p.answers <- words[1]
	case "ends":
		require.Len(p.t, p.calls[words[1]], 1, step)
		require.Equal(p.t, words[2], <-p.calls[words[1]], step)
	case "wait":
		sleepSeconds(p.t, words[1])
	case "timer":
		for i := 0; i < 300 && len(p.asks) == 0; i++ {
			time.Sleep(time.Second)
		}
	case "close":
		p.session.Close()
	case "open":
		p.open()
	case "saved":
		p.stored = ""
		if words[1] == "verdict" {
			p.stored = p.newVerdict("REJECTED")
		}
	case "store":
		p.storeErr = map[string]error{"down": errStoreDown}[words[1]]
		p.behind = words[1] == "behind"
		p.raced = words[1] == "raced"
	default:
		require.Fail(p.t, "unknown step", step)
	}
}

// Every other session runs the same table.
func TestASessionGivesTheTablesAnswers(t *testing.T) {
	var table struct{ Cases []sequence }
	readTable(t, "session-cases.json", &table)
	require.NotEmpty(t, table.Cases)
	for _, c := range table.Cases {
		t.Run(c.Name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { newSessionPlay(t).play(c.Steps...) })
		})
	}
}

func TestACallerThatLeavesFailsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newSessionPlay(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		p.call(ctx, "locate", "a", "home")
		p.play("asks sign_in -", "locate b home", "wait 1", "ends a timeout", "asks sign_in -", "answer CONFIRMED", "ends b confirmed")
	})
}
