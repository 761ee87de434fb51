package coordinator

import (
	"fmt"
	"io"
	"net/http"

	"regioncheck/api"
	"regioncheck/internal/coordinator/queue"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/protocol/calls"
)

// Mount adds the routes of a check. ready answers the pings on streams.
func (c *Coordinator) Mount(router *web.Router, ready func() error) {
	router.Calls(c.queue, ready,
		web.Service{Word: calls.Ask, Path: "/v1/challenges", Scope: api.ScopeCheck, Take: c.takeAsks, Refused: c.metrics.countUnreadAsks},
		web.Service{Word: calls.Prepare, Path: "/v1/preparations", Scope: api.ScopeCheck, Take: into(c.preparations)},
		// The token is the credential here, so that a prover can submit without the tenant's key.
		web.Service{Word: calls.Submit, Path: "/v1/verdicts", Scope: web.Public, Take: into(c.submissions), Refused: c.metrics.countUnreadSubmissions},
	)
	router.Stream("GET /v1/keys", web.Public, c.getKeys)
	router.Stream("GET /.well-known/jwks.json", web.Public, c.getKeys)
	router.Stream("GET /v1/openapi.yaml", web.Public, getOpenAPI)
}

func into(line *queue.Line[web.Call]) func([]web.Call) error {
	return func(batch []web.Call) error {
		line.AddFor(batch[0].Caller, batch...)
		return nil
	}
}

func (c *Coordinator) takeAsks(batch []web.Call) error {
	err := c.refuseUnread(batch[0].Tenant, len(batch))
	if err == nil {
		c.asks.AddFor(batch[0].Caller, batch...)
	}
	return err
}

func getOpenAPI(w http.ResponseWriter, _ *web.Request) error {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = io.WriteString(w, api.OpenAPI) // A caller that has gone needs no answer.
	return nil
}

func (c *Coordinator) getKeys(w http.ResponseWriter, _ *web.Request) error {
	if err := web.NeedFresh(c.Catalog); err != nil {
		return err
	}
	// A cache on the way would add its own time to that for which a gate keeps a revoked key.
	w.Header().Set("Cache-Control", fmt.Sprintf("private, max-age=%.0f", api.JWKSLife.Seconds()))
	return web.WriteJSON(w, c.Keys.JWKS())
}
