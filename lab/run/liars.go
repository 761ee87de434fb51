package run

import (
	"context"

	"regioncheck/internal/cluster/credentials"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster/faults"
	"regioncheck/lab/run/scenario"
)

// lyingStage adds the fault lie to a stage. The verifier itself runs on unharmed: its host gives its secret to the
// hosts that play the cheaters.
type lyingStage struct {
	faults.Stage
	host *host
	ctx  context.Context
}

func (s lyingStage) Injure(action scenario.Action, node string) (here bool) {
	if action != scenario.Lie {
		return s.Stage.Injure(action, node)
	}
	h, fact := s.host, factSecret.Of(node)
	dir, here := h.cluster.CredentialsDir(node)
	if here {
		var secret []byte
		_, state, err := credentials.Load(dir)
		if err == nil {
			secret = state.Secrets[0]
		}
		h.found.AddEach(history.FaultNotDone, fact.Post(s.ctx, h.board, secret, err))
	}
	if h.Load {
		secret, err := fact.Await(s.ctx, h.board)
		if h.found.AddEach(history.FaultNotDone, err); err == nil {
			h.generator.SetLiar(node, credentials.ReportSigner(secret))
		}
	}
	return here
}

func (s lyingStage) Heal(action scenario.Action, node string) error {
	if action != scenario.Lie {
		return s.Stage.Heal(action, node)
	}
	if s.host.Load {
		s.host.generator.SetLiar(node, nil)
	}
	return nil
}
