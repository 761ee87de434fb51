package enrol

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/identity"
)

// A Report is what a node says of its credentials folder when it checks in.
type Report struct {
	// Coordinators are the addresses that it has saved, and so the only ones at which it will ever check in.
	// They go to Node.Knows, and coordinators keep the rest only in memory.
	Coordinators []string `json:"-"`
	// Start goes to the catalog too.
	Start Start `json:"-"`
	// Failing says why it has been unable to act on its news or to save its marks for some time, if it has.
	Failing string `json:"failing,omitzero"`
	// Release is its program's, and Supports the newest cluster version of that.
	Release  string          `json:"release,omitzero"`
	Supports version.Cluster `json:"supports,omitzero"`
	// AgeMs is how long ago a coordinator heard it.
	AgeMs int64 `json:"age_ms"`
}

// Query is how a node sends a report, and ReportIn reads that.
func (r Report) Query() string {
	return url.Values{
		"knows": r.Coordinators, "failing": {fmt.Sprintf("%.300s", r.Failing)}, "release": {r.Release}, "supports": {fmt.Sprint(r.Supports)},
		"run": {r.Start.Run}, "found": {r.Start.Found},
	}.Encode()
}

// ReportIn returns the report in a check-in's query.
func ReportIn(query url.Values) Report {
	supports, _ := strconv.ParseUint(query.Get("supports"), 10, 8)
	return Report{
		Coordinators: query["knows"], Start: Start{Run: query.Get("run"), Found: query.Get("found")},
		Failing: query.Get("failing"), Release: query.Get("release"), Supports: version.Cluster(supports),
	}
}

// kept returns what a coordinator keeps in memory. It stops a node from filling a coordinator's memory, or an operator's terminal, with its own inventions.
func (r Report) kept() Report {
	return Report{Failing: printable(r.Failing, 300), Release: printable(r.Release, 40), Supports: r.Supports}
}

func printable(text string, most int) string {
	quoted := fmt.Sprintf("%.*q", most, text)
	return quoted[1 : len(quoted)-1]
}

// Heard is what one coordinator has heard from the nodes.
type Heard struct {
	// Reports has each node's last, by its name.
	Reports map[string]Report `json:"reports"`
	// ForMs is how long it has listened, with the coordinators as they are now. Before that, nodes may have reported to another.
	ForMs int64 `json:"for_ms"`
}

type reports struct {
	mu           sync.Mutex
	last         map[string]timedReport
	coordinators []string
	since        time.Time
}

type timedReport struct {
	Report
	at time.Time
}

func (rs *reports) note(name string, report Report) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.last == nil {
		rs.last = map[string]timedReport{}
	}
	rs.last[name] = timedReport{report, time.Now()}
}

// Heard returns what this coordinator has heard from the nodes of a snapshot. Its own check-ins call it too.
func (r *Registry) Heard(s *catalog.Snapshot) Heard {
	var coordinators []string
	for _, node := range WithRole(s, identity.Coordinator) {
		coordinators = append(coordinators, node.Spec.Name+node.Joined)
	}
	rs := &r.reports
	rs.mu.Lock()
	defer rs.mu.Unlock()
	// Its own check-ins stop while the ledger is down, and so do everyone's.
	if own := rs.last[r.Name]; !slices.Equal(rs.coordinators, coordinators) || time.Since(own.at) > deafAfter {
		rs.coordinators, rs.since = coordinators, time.Now()
	}
	heard := Heard{Reports: map[string]Report{}, ForMs: time.Since(rs.since).Milliseconds()}
	for name, last := range rs.last {
		if _, member := Nodes.Get(s, name); member {
			last.AgeMs = time.Since(last.at).Milliseconds()
			heard.Reports[name] = last.Report
		}
	}
	return heard
}

// deafAfter is a few times the longest pause between a node's check-ins.
const deafAfter = 10 * time.Second
