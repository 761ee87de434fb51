package agent

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/crypto/nacl/box"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/sleep"
)

const askPurpose = "regioncheck agent ask v1\x00"

// Signed returns what an ask's signature covers.
func Signed(ask *api.AgentAsk) []byte {
	b := codec.AppendBytes(codec.AppendBytes([]byte(askPurpose), ask.Tenant), ask.Name)
	b = append(binary.BigEndian.AppendUint64(b, uint64(ask.NowMs)), ask.ReplyKey...)
	for _, id := range ask.FollowUp {
		b = codec.AppendBytes(b, id)
	}
	return b
}

// askWhenDue asks until it is not told that it is too soon. A server with data does not know when its challenge comes.
func (a *Agent) askWhenDue(ctx context.Context) (*api.AgentChallenge, error) {
	for {
		answer, err := a.ask(ctx, api.AgentAsk{})
		problem, ok := errors.AsType[*api.Problem](err)
		if !ok || problem.Code != api.CodeNotDue {
			return answer, err
		}
		if !a.slotted {
			a.Log.Info("waiting for the challenge of a time slot, which comes within the server's interval")
		}
		a.JoinToken, a.slotted = "", true
		a.Service.Close()
		if err := sleep.For(ctx, problem.RetryAfter()); err != nil {
			return nil, err
		}
	}
}

// intervalChanged gives up at a deadline. If the service is too busy to tell, it returns how long to leave it alone.
func (a *Agent) intervalChanged(ctx context.Context, deadline time.Time) (changed, failed bool, retryAfter time.Duration) {
	defer a.Service.Close()
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	answer, err := a.ask(ctx, api.AgentAsk{UnlessIntervalSeconds: int(a.interval.Seconds())})
	switch problem, refused := errors.AsType[*api.Problem](err); {
	case !refused:
		return err == nil && answer.IntervalSeconds != int(a.interval.Seconds()), err != nil, 0
	case problem.Code == api.CodeNotDue: // A shorter wait is for the moment of a slot.
		return problem.RetryAfter() < LongestSleep, false, 0
	default:
		return false, problem.Temporary(), problem.RetryAfter()
	}
}

// ask completes an ask, and returns its challenge with the token opened.
func (a *Agent) ask(ctx context.Context, ask api.AgentAsk) (*api.AgentChallenge, error) {
	now, err := a.Service.ServiceTime(ctx)
	if err != nil {
		return nil, err
	}
	public, private, err := box.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	ask.Tenant, ask.Name, ask.NowMs, ask.ReplyKey = a.Tenant, a.Name, now.NowMs, public[:]
	signature := a.Key.Sign(Signed(&ask))
	ask.Signature = signature[:]
	answer, err := a.Service.AgentChallenge(ctx, ask)
	if err != nil {
		return nil, err
	}
	token, ok := box.OpenAnonymous(nil, answer.SealedToken, public, private)
	if !ok {
		return nil, errors.New("the challenge's token is not sealed for this ask")
	}
	answer.Token = string(token)
	return &answer, nil
}
