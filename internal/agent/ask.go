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

// ask returns a challenge with its token opened, and the interval that the tenant has set.
func (a *Agent) ask(ctx context.Context, followUp ...string) (*api.Challenge, time.Duration, error) {
	now, err := a.Service.ServiceTime(ctx)
	if err != nil {
		return nil, 0, err
	}
	public, private, err := box.GenerateKey(rand.Reader)
	if err != nil {
		return nil, 0, err
	}
	ask := api.AgentAsk{Tenant: a.Tenant, Name: a.Name, NowMs: now.NowMs, ReplyKey: public[:], FollowUp: followUp}
	signature := a.Key.Sign(Signed(&ask))
	ask.Signature = signature[:]
	answer, err := a.Service.AgentChallenge(ctx, ask)
	if err != nil {
		return nil, 0, err
	}
	token, ok := box.OpenAnonymous(nil, answer.SealedToken, public, private)
	if !ok {
		return nil, 0, errors.New("the challenge's token is not sealed for this ask")
	}
	answer.Token = string(token)
	return &answer.Challenge, max(time.Duration(answer.IntervalSeconds)*time.Second, api.MinInterval), nil
}
