// Package admin is the part of the HTTP API that changes and describes the cluster itself:
// tenants, API keys, regions, nodes and the keyring.
package admin

import (
	"context"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/api"
	"regioncheck/internal/base/cpu"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/reach"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
)

// maxBodyBytes bounds every request but a region's upload.
const maxBodyBytes = 64 << 10

// Replicas is the part of the ledger that says and changes who its replicas are, and its version.
type Replicas interface {
	Status(ctx context.Context) (ledger.Status, error)
	Reaches(name string) bool
	StoresNothing(ctx context.Context, spare string) bool
	AddMember(ctx context.Context, name, addr string) error
	RemoveMember(ctx context.Context, name string) error
	RaiseVersion(ctx context.Context, to version.Cluster) (version.Cluster, error)
}

// Config holds the parts of a coordinator that the routes use.
type Config struct {
	Identity *identity.Identity
	Catalog  *catalog.Catalog
	Registry *enrol.Registry
	Roster   *roster.Roster
	Reach    *reach.Monitor
	Replicas Replicas
	// Program is the path of regioncheck, which parses uploads. Without it they are parsed in this process.
	Program string
	// Ready says why this coordinator takes no checks, if it does not.
	Ready func() error
	// Unreachable says why clients cannot connect to it, if it knows that they cannot.
	Unreachable func() error
	// RestsOnOne says whether every proof in a region would rest on one verifier.
	RestsOnOne func(ctx context.Context, tenant, region string) bool
	Log        *slog.Logger
	Metrics    prometheus.Registerer
}

type service struct {
	Config
	peers     *enrol.Caller
	weighings weighings
	cores     cpu.Gauge
}

// Mount adds the routes that run the cluster.
func Mount(rt *web.Router, config Config) Losses {
	s := &service{Config: config, peers: enrol.NewCaller(config.Identity)}
	config.Metrics.MustRegister(statusMetrics{s})

	rt.JSON("GET /v1/tenants", api.ScopeMonitor, s.tenants)
	rt.JSON("PUT /v1/tenants/{name}", api.ScopeAdmin, s.putTenant)
	rt.JSON("GET /v1/api-keys", api.ScopeAdmin, s.apiKeys)
	rt.JSON("POST /v1/api-keys", api.ScopeAdmin, s.createAPIKey)
	rt.JSON("DELETE /v1/api-keys/{id}", api.ScopeAdmin, web.OnceArchived(s.revokeAPIKey))

	rt.JSON("GET /v1/ready", web.Public, s.ready)
	rt.JSON("GET /v1/coordinators", api.ScopeCheck, s.coordinators)
	rt.JSON("GET /v1/status", api.ScopeMonitor, s.status)
	rt.JSON("GET /v1/impact", api.ScopeMonitor, s.impactOfStopping)
	rt.JSON("POST /v1/impact", api.ScopeMonitor, s.impactOfProposal)
	rt.JSON("GET /v1/nodes", api.ScopeMonitor, s.nodes)
	rt.JSON("GET /v1/in-service", web.AnyKey, s.inService)
	rt.JSON("POST /v1/join-tokens", api.ScopeAdmin, s.invite)
	rt.JSON("GET /v1/join-tokens", api.ScopeAdmin, s.invitations)
	rt.JSON("DELETE /v1/join-tokens/{name}", api.ScopeAdmin, web.OnceArchived(s.revokeInvitation))
	rt.JSON("PUT /v1/nodes/{name}", api.ScopeAdmin, s.editNode)
	rt.JSON("DELETE /v1/nodes/{name}", api.ScopeAdmin, web.OnceArchived(s.removeNode))
	rt.JSON("POST /v1/nodes/{name}/rotate", api.ScopeAdmin, s.rotateNode)
	rt.JSON("POST /v1/nodes/{name}/revoke", api.ScopeAdmin, web.OnceArchived(s.revokeVerifier))
	rt.JSON("POST /v1/nodes/{name}/resurvey", api.ScopeAdmin, s.resurvey)
	rt.JSON("POST /v1/drain", api.ScopeDrain, s.drain)
	rt.JSON("POST /v1/undrain", api.ScopeDrain, s.undrain)
	rt.JSON("POST /v1/upgrade/finish", api.ScopeAdmin, s.finishUpgrade)

	rt.JSON("GET /v1/keyring", api.ScopeMonitor, s.keyring)
	rt.JSON("POST /v1/keyring", api.ScopeAdmin, s.stageKey)
	rt.JSON("PUT /v1/keyring/endorsements", api.ScopeAdmin, s.endorse)
	rt.JSON("PUT /v1/keyring/recovery", api.ScopeAdmin, web.OnceArchived(s.setRecoveryKey))
	rt.JSON("POST /v1/keyring/{id}/activate", api.ScopeAdmin, s.activateKey)
	rt.JSON("POST /v1/keyring/{id}/revoke", api.ScopeAdmin, web.OnceArchived(s.revokeKey))

	// These take the recovery key, a join token or a node's certificate in place of an API key.
	rt.JSON("POST /v1/api-keys/recover", web.Public, s.recoverAdminKey)
	rt.JSON(http.MethodPost+" "+enrol.JoinPath, web.Public, s.join)
	rt.JSON(http.MethodPost+" "+enrol.CheckInPath, web.Public, s.checkIn)
	rt.JSON(http.MethodPost+" "+healthPath, web.Public, s.health)
	return s.currentLosses
}

// done is the answer of a route that has nothing to say.
type done struct{}

func forced(r *web.Request) bool { return r.URL.Query().Get("force") == "true" }
