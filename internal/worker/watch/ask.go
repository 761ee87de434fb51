package watch

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"golang.org/x/crypto/nacl/box"

	"regioncheck/api"
	"regioncheck/internal/agent"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/sig"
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
	err := s.Catalog.Seek(ctx, func(snapshot *catalog.Snapshot) bool {
		asker = signerOf(snapshot, ask)
		return asker != nil
	})
	if err != nil {
		return nil, err
	}
	if asker == nil {
		return nil, errStranger
	}
	if lossOf(s.Catalog.Snapshot(), ask.Tenant, asker) != nothingLost {
		return nil, errOutdated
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
	answer := &api.AgentChallenge{Challenge: *issued, IntervalSeconds: asker.IntervalSeconds, NextSlotMs: min(slotLeft, agent.LongestSleep).Milliseconds()}
	answer.Token = ""
	answer.SealedToken, err = box.SealAnonymous(nil, []byte(issued.Token), &replyKey, rand.Reader)
	return answer, err
}

func (s *Service) issue(ctx context.Context, asker *server, ask *api.AgentAsk) (issued *api.Challenge, slotLeft time.Duration, err error) {
	if len(ask.FollowUp) > 0 {
		issued, err = s.followUp(ctx, asker, ask)
		return issued, 0, err
	}
	terms := &api.Ask{
		Region: asker.Region, Subject: asker.Name, SubjectKey: asker.Key, Hint: &asker.Position, Context: asker.context(),
		ExpectAddress: asker.ExpectAddress, Data: asker.Data,
	}
	before, first := s.Catalog.Snapshot(), false
	if asker.Data == "" {
		issued, err = s.Checks.Issue(ctx, ask.Tenant, terms)
	} else {
		var issuedMs int64
		if issuedMs, slotLeft, err = s.slotDue(asker, ask); err != nil {
			return nil, 0, err
		}
		if before, err = s.Catalog.Sync(ctx); err != nil { // So no coordinator gives it under terms that ended before its moment.
			return nil, 0, err
		}
		given, _ := s.given.Load(asker.Stamp)
		first = given != issuedMs
		issued, err = s.Checks.IssueSlot(ctx, ask.Tenant, terms, issuedMs, first)
		if err == nil {
			s.given.Store(asker.Stamp, issuedMs)
			err = s.checkNoted(ask.Tenant, asker.Region, issuedMs+leadMs, slotLeft)
		}
	}
	if s.noteAnswer(before, ask.Tenant, asker.Region, first, err); err != nil {
		return nil, 0, err
	}
	return issued, slotLeft, nil
}

// noteAnswer keeps what the answer to an ask shows of the service, for its record of outages.
func (s *Service) noteAnswer(before *catalog.Snapshot, tenant, region string, firstOfSlot bool, err error) {
	area, after := scoped(tenant, region), s.Catalog.Snapshot()
	switch problem, refused := errors.AsType[*api.Problem](err); {
	case refused && problem.Code == api.CodeOverloaded && firstOfSlot && !errors.Is(err, catalog.ErrLargeRegions):
		s.refused.Store(refusal{area, lostSlots}, true)
	case refused && problem.Code == api.CodeOverloaded:
		s.refused.Store(refusal{area, overload}, true)
	case redrawn(before, after, tenant, region):
	case refused && problem.Code == api.CodeNoCoverage && s.owed(after, tenant, region):
		s.refused.Store(refusal{area, fault}, true)
	case err == nil:
		s.tried.Store(area, settingsOf(before, tenant, region).Border)
	}
}

// slotDue is due, by the noted secret.
func (s *Service) slotDue(asker *server, ask *api.AgentAsk) (issuedMs int64, left time.Duration, err error) {
	times, nowMs := slotsOf(asker), s.Ledger.NowMs()
	secret, known := s.secretOf(times.start(times.at(nowMs)))
	if !known {
		return 0, 0, api.RetryLater(api.CodeNotDue, api.SlotPoll(asker.Interval()), errUnnoted.Detail)
	}
	return due(asker, secret, ask.NowMs, nowMs)
}

// forgetGiven drops the slots' challenges that have expired.
func (s *Service) forgetGiven() {
	for stamp, issuedMs := range s.given.Range {
		if issuedMs.(int64) < s.Ledger.NowMs()-lifeMs {
			s.given.CompareAndDelete(stamp, issuedMs)
		}
	}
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
