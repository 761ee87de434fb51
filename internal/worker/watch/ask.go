package watch

import (
	"context"
	"crypto/rand"
	"time"

	"golang.org/x/crypto/nacl/box"

	"regioncheck/api"
	"regioncheck/internal/agent"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/worker/watch/serving"
)

// askLife is how long an ask is taken for. Within it, a repeat gets only a challenge that nobody
// but the agent can open.
const askLife = time.Minute

// errStranger does not say which names are enrolled.
var errStranger = api.Refuse(api.CodeUnauthorized, "the tenant has no server of that name with that key")

func (s *Service) getTime(*web.Request) (any, error) {
	if err := web.NeedFresh(s.Catalog); err != nil {
		return nil, err
	}
	return api.ServiceTime{NowMs: s.Ledger.NowMs()}, nil
}

func (s *Service) postAsk(r *web.Request) (any, error) {
	var ask api.AgentAsk
	if err := r.Decode(&ask, api.MaxCheckBytes); err != nil {
		return nil, err
	}
	return s.challenge(r.Context(), &ask)
}

func (s *Service) challenge(ctx context.Context, ask *api.AgentAsk) (*api.AgentChallenge, error) {
	var replyKey [32]byte
	if copy(replyKey[:], ask.ReplyKey); len(ask.ReplyKey) != len(replyKey) || len(ask.Signature) != sig.Size {
		return nil, api.Refuse(api.CodeBadRequest, "reply_key has %d bytes, and signature %d", len(replyKey), sig.Size)
	}
	var asker *server
	var written uint64
	id := scoped(ask.Tenant, ask.Name)
	err := s.Catalog.Seek(ctx, func(snapshot *catalog.Snapshot) bool {
		asker, written = signerOf(snapshot, ask), servers.RevisionOf(snapshot, id)
		return asker != nil
	})
	if err != nil {
		return nil, err
	}
	if asker == nil {
		return nil, errStranger
	}
	if err := checkCurrent(s.Catalog.Snapshot(), ask.Tenant, asker); err != nil {
		return nil, err
	}
	if now, life := s.Ledger.NowMs(), askLife.Milliseconds(); ask.NowMs < now-life || ask.NowMs > now+life {
		// The agent may have done nothing wrong, since the ledger's time can be set between its two calls.
		return nil, api.RetryLater(api.CodeUnavailable, time.Second, "now_ms is not the service's time from the last minute: get the time again")
	}
	if ask.UnlessIntervalSeconds == asker.IntervalSeconds {
		return nil, api.RetryLater(api.CodeNotDue, agent.LongestSleep, "the server's interval is unchanged")
	}
	issued, slotLeft, err := s.issue(ctx, asker, ask)
	if err != nil {
		return nil, err
	}
	// The token names a later revision of the catalog than the one that the server was read from, so it must hold there too.
	if servers.RevisionOf(s.Catalog.Snapshot(), id) != written {
		return nil, api.RetryLater(api.CodeUnavailable, time.Second, "the server has just been changed: ask again")
	}
	answer := &api.AgentChallenge{Challenge: *issued, IntervalSeconds: asker.IntervalSeconds, NextSlotMs: min(slotLeft, agent.LongestSleep).Milliseconds()}
	answer.Token = ""
	answer.NoPolls = asker.terms().Unpolled
	answer.SealedToken, err = box.SealAnonymous(nil, []byte(issued.Token), &replyKey, rand.Reader)
	return answer, err
}

func (s *Service) issue(ctx context.Context, asker *server, ask *api.AgentAsk) (issued *api.Challenge, slotLeft time.Duration, err error) {
	if len(ask.FollowUp) > 0 {
		issued, err = s.followUp(ctx, asker, ask)
		return issued, 0, err
	}
	return s.serving.Issue(ctx, asker.served(ask.Tenant), ask.NowMs)
}

func (s *server) served(tenant string) *serving.Server {
	return &serving.Server{Server: s.Server, Tenant: tenant, Stamp: s.Stamp, EditedMs: s.Began.AtMs}
}

// signerOf returns the server that signed the ask, or nil.
func signerOf(snapshot *catalog.Snapshot, ask *api.AgentAsk) *server {
	named, ok := servers.Get(snapshot, scoped(ask.Tenant, ask.Name))
	if !ok {
		return nil
	}
	key, err := sig.ParsePublicKey(named.Key)
	if err != nil {
		return nil
	}
	if checker, err := sig.NewChecker(key); err != nil || !checker.Check(agent.Signed(ask), [sig.Size]byte(ask.Signature)) {
		return nil
	}
	return named
}
