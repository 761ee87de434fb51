// Package greedy plays a tenant that asks the lab's own cluster for all that it can.
package greedy

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/client/operator"
	"regioncheck/internal/base/sleep"
	"regioncheck/lab/cluster"
	"regioncheck/lab/run/report"
	"regioncheck/lab/run/scenario"
)

const (
	// smallTenants is how many other tenants have a server.
	smallTenants = 1000
	// home is a shared region that holds every server.
	home = "greedy-home"
	// otherTenant has the verdicts and erasures that the lab must not find in the logs that it audits.
	otherTenant = "greedy-too"
	allAtOnce   = "all at once"
)

var denver = api.Point{Lat: 39.74, Lon: -104.99}

// Tenant makes the requests.
type Tenant struct {
	in       *cluster.Installation
	key      string
	http     *http.Client
	lists    [2][]byte // the same servers, at two positions
	border   []byte    // of a million points
	megabyte []byte
	bomb     []byte
	// other has the key of otherTenant.
	other  *Tenant
	client *client.Client
	// expired are batches of submissions, which are no good from expiry on.
	expired [][]byte
	expiry  time.Time
	logSize func() uint64

	mu      sync.Mutex
	answers map[string]int
}

func newTenant(in *cluster.Installation, key string) *Tenant {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: in.Roots()}, MaxIdleConnsPerHost: 1000, DialContext: dial}
	return &Tenant{in: in, key: key, http: &http.Client{Transport: transport}}
}

// dial gives the tenant an address of its own, also on the provers' machine.
func dial(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	if to, err := netip.ParseAddrPort(address); err == nil && to.Addr().Is4() && to.Addr().IsLoopback() {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 1, 1)}
	}
	return dialer.DialContext(ctx, network, address)
}

func (t *Tenant) makeBodies() {
	t.border, t.megabyte = circle(1_000_000, 2), bytes.Repeat([]byte{' '}, 1<<20)
	t.bomb = bomb()
	for i := range t.lists {
		t.lists[i] = []byte("name,country,site,lat,lon\n")
		for n := range api.LargeFleet {
			t.lists[i] = fmt.Appendf(t.lists[i], "server-%05d,%s,Denver,%.2f,%v\n", n, home, denver.Lat+float64(i)/100, denver.Lon)
		}
	}
}

// SetUp enrols the small tenants that stand beside the greedy one.
func SetUp(ctx context.Context, in *cluster.Installation) error {
	t := newTenant(in, "")
	defer t.http.CloseIdleConnections()
	admin, err := in.Client(in.AdminKey)
	if err != nil {
		return err
	}
	defer admin.Close()
	if _, err := admin.PutRegion(ctx, home, circle(100, 2), api.RegionOptions{}); err != nil {
		return err
	}
	if _, err := operator.For(admin).PutTenant(ctx, otherTenant, api.TenantSettings{}); err != nil {
		return err
	}
	upload := t.request(ctx, in.AdminKey, "PUT", "/v1/regions/comb?centre=39.5,-105", bytes.NewReader(comb(640_000)))
	upload.Header.Set(api.TenantHeader, otherTenant)
	if err := t.send(upload); err != nil {
		return err
	}
	var tenants errgroup.Group
	tenants.SetLimit(16)
	for n := range smallTenants {
		tenants.Go(func() error {
			name := fmt.Sprint("small-", n)
			_, err := operator.For(admin).PutTenant(ctx, name, api.TenantSettings{})
			request := t.request(ctx, in.AdminKey, "POST", "/v1/fleet/csv", strings.NewReader("name,country,site,lat,lon\nonly,"+home+",Denver,39.7,-105\n"))
			if request.Header.Set(api.TenantHeader, name); err == nil {
				err = t.send(request)
			}
			return err
		})
	}
	return tenants.Wait()
}

// play gives equal time to doing nothing, to each chosen act alone, and to all at once.
func (t *Tenant) play(ctx context.Context, job Job) (played []report.Act) {
	chosen := func(name string) bool { return len(job.Acts) == 0 || slices.Contains(job.Acts, name) }
	parts := [][]act{nil}
	for _, a := range acts {
		if chosen(a.name) {
			parts = append(parts, []act{a})
		}
	}
	if chosen(allAtOnce) {
		parts = append(parts, acts)
	}
	start, from := job.Start, scenario.Duration(job.From)
	each := (scenario.Duration(job.To) - from) / time.Duration(len(parts))
	for _, together := range parts {
		name := "nothing"
		if len(together) == 1 {
			name = together[0].name
		} else if len(together) > 1 {
			name = allAtOnce
		}
		_ = sleep.Until(ctx, start.Add(from))
		ctx, cancel := context.WithDeadline(ctx, start.Add(from+each))
		t.answers = map[string]int{}
		var all sync.WaitGroup
		for _, a := range together {
			for n := range a.callers {
				all.Go(func() { t.repeat(ctx, a, n) })
			}
		}
		all.Wait()
		cancel()
		played = append(played, report.Act{Name: name, FromMs: from.Seconds() * 1000, ToMs: (from + each).Seconds() * 1000, Answers: t.answers})
		from += each
	}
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
