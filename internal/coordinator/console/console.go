// Package console serves a read-only web page about the cluster and its tenants.
//
// The page itself is public and holds no data. It sends an API key in a header with each call, to
// the API's own routes and to those here, so a key sees only what its scopes allow.
//
// This package runs in the coordinator's own process, since it reads that process's metrics and must be able to say what
// is wrong while the worker is down. The routes that search verdicts and draw maps are in internal/worker/console.
package console

import (
	"context"
	"embed"
	"io/fs"
	"net/http"
	"path"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/tally"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/identity"
)

// contentPolicy lets the page load only from its own coordinator, and run only its own files.
const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed page/*.html page/*.css page/*.js page/*.svg
var page embed.FS

// contentTypes are fixed here, since the mime package takes the machine's word for them.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".css": "text/css; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".svg": "image/svg+xml",
}

// Ledger is the part of a ledger.Client that the console reads.
type Ledger interface {
	NowMs() int64
}

// Config holds the parts of a coordinator that the console reads.
type Config struct {
	Identity *identity.Identity
	Ledger   Ledger
	Catalog  *catalog.Catalog
	// Counts is coordinator.Coordinator.Counts.
	Counts func() (checks *tally.Tally, waits prometheus.Metric)
	// Losses returns the regions of which less can be confirmed than if every verifier were in service.
	Losses func(context.Context) ([]api.Drop, error)
}

type service struct {
	Config
	peers   *enrol.Caller
	history *history
}

// Mount adds the page and the routes about health, and keeps the history of checks until ctx ends.
func Mount(ctx context.Context, rt *web.Router, config Config) {
	s := &service{Config: config, peers: enrol.NewCaller(config.Identity), history: &history{started: time.Now(), listed: map[string]int64{}}}
	go s.history.keep(ctx, config)

	rt.Stream("GET /console/{file...}", web.Public, serveFile)
	rt.JSON("GET /v1/console/key", web.AnyKey, s.key)
	rt.JSON("GET /v1/console/activity", web.AnyKey, s.activity)
	// This takes a coordinator's certificate in place of an API key.
	rt.JSON(http.MethodPost+" "+peerPath, web.Public, s.peerSlots)
}

func serveFile(w http.ResponseWriter, r *web.Request) error {
	name := r.PathValue("file")
	if name == "" {
		name = "index.html"
	}
	content, err := fs.ReadFile(page, "page/"+name)
	if err != nil {
		return api.Refuse(api.CodeNotFound, "there is nothing at %.200q", r.URL.Path)
	}
	w.Header().Set("Content-Type", contentTypes[path.Ext(name)])
	w.Header().Set("Content-Security-Policy", contentPolicy)
	w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
	w.Header().Set("Referrer-Policy", "no-referrer")
	_, err = w.Write(content)
	return err
}
