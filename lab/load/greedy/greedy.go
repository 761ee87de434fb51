// Package greedy plays a tenant that asks the lab's own cluster for all that it can.
package greedy

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/base/sleep"
	"regioncheck/lab/cluster"
	"regioncheck/lab/run/report"
)

const (
	// smallFleets is how many other tenants have a server.
	smallFleets = 1000
	// home is a shared region that holds every server.
	home = "greedy-home"
)

var denver = api.Point{Lat: 39.74, Lon: -104.99}

// Tenant is ready to play. Its bodies are made beforehand, so that it takes little from the lab's provers.
type Tenant struct {
	in       *cluster.Installation
	key      string
	http     *http.Client
	lists    [2][]byte // the same servers, at two positions
	border   []byte    // of a million points
	megabyte []byte

	mu      sync.Mutex
	answers map[string]int
}

// New enrols the small fleets beside the tenant that has the API key.
func New(ctx context.Context, in *cluster.Installation, key string) (*Tenant, error) {
	t := &Tenant{in: in, key: key, border: circle(1_000_000, 2), megabyte: bytes.Repeat([]byte{' '}, 1<<20)}
	t.http = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: in.Roots()}, MaxIdleConnsPerHost: 1000}}
	for i := range t.lists {
		t.lists[i] = []byte("name,country,site,lat,lon\n")
		for n := range api.MaxServers {
			t.lists[i] = fmt.Appendf(t.lists[i], "server-%05d,%s,Denver,%.2f,%v\n", n, home, denver.Lat+float64(i)/100, denver.Lon)
		}
	}
	admin, err := in.Client(in.AdminKey)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	if _, err := admin.PutRegion(ctx, home, circle(100, 2), api.RegionOptions{}); err != nil {
		return nil, err
	}
	var fleets errgroup.Group
	fleets.SetLimit(16)
	for n := range smallFleets {
		fleets.Go(func() error {
			name := fmt.Sprint("small-", n)
			_, err := operator.For(admin).PutTenant(ctx, name, api.TenantSettings{})
			request := t.request(ctx, in.AdminKey, "POST", "/v1/fleet/csv", strings.NewReader("name,country,site,lat,lon\nonly,"+home+",Denver,39.7,-105\n"))
			if request.Header.Set(api.TenantHeader, name); err == nil {
				err = t.send(request)
			}
			return err
		})
	}
	return t, fleets.Wait()
}

// circle returns the GeoJSON of a ring around Denver. It is ragged, so that no point is dropped as lying on an edge.
func circle(points int, degrees float64) []byte {
	text := []byte(`{"type":"Polygon","coordinates":[[`)
	for i := range points {
		i %= points - 1
		y, x := math.Sincos(2 * math.Pi * float64(i) / float64(points-1))
		radius := degrees + float64(i%2)/1e5
		text = fmt.Appendf(text, "[%.7f,%.7f],", denver.Lon+radius*x, denver.Lat+radius*y)
	}
	return append(text[:len(text)-1], "]]}"...)
}

// Play gives equal time to doing nothing, to each act alone, and to all at once. The times count from start.
func (t *Tenant) Play(ctx context.Context, start time.Time, from, to time.Duration) (played []report.Act) {
	defer t.http.CloseIdleConnections()
	each := (to - from) / time.Duration(len(acts)+2)
	play := func(name string, together ...act) {
		_ = sleep.Until(ctx, start.Add(from))
		ctx, cancel := context.WithDeadline(ctx, start.Add(from+each))
		defer cancel()
		t.answers = map[string]int{}
		var all sync.WaitGroup
		for _, a := range together {
			for n := range a.callers {
				all.Go(func() { t.repeat(ctx, a, n) })
			}
		}
		all.Wait()
		played = append(played, report.Act{Name: name, FromMs: from.Seconds() * 1000, ToMs: (from + each).Seconds() * 1000, Answers: t.answers})
		from += each
	}
	play("nothing")
	for _, a := range acts {
		play(a.name, a)
	}
	play("all at once", acts...)
	return played
}

// repeat plays one caller, who pays no heed to Retry-After.
func (t *Tenant) repeat(ctx context.Context, a act, caller int) {
	for n, next := caller, time.Now().Add(rand.N(a.every)); sleep.Until(ctx, next) == nil; n += a.callers {
		next = time.Now().Add(a.every)
		answer := "ok"
		if err := a.do(ctx, t, n); err != nil {
			answer = "no answer"
			if problem, ok := errors.AsType[*api.Problem](err); ok {
				answer = string(problem.Code)
			}
		}
		t.mu.Lock()
		t.answers[answer]++
		t.mu.Unlock()
	}
}

// request returns a request to any coordinator.
func (t *Tenant) request(ctx context.Context, key, method, path string, body io.Reader) *http.Request {
	request, _ := http.NewRequestWithContext(ctx, method, t.in.URLs[rand.N(len(t.in.URLs))]+path, body) // The lab made the URL.
	if key != "" {
		request.Header.Set("Authorization", "Bearer "+key)
	}
	return request
}

func (t *Tenant) call(ctx context.Context, method, path string, body []byte) error {
	return t.send(t.request(ctx, t.key, method, path, bytes.NewReader(body)))
}

func (t *Tenant) send(request *http.Request) error {
	response, err := t.http.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusOK {
		_, err := io.Copy(io.Discard, response.Body)
		return err
	}
	problem := new(api.Problem)
	if err := json.UnmarshalRead(response.Body, problem); err != nil {
		return err
	}
	return problem
}
