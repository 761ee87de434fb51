package watch

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/base/spelling"
	"regioncheck/internal/cluster/catalog"
)

// A site only groups a status, so its spellings are joined there. A statement takes a label byte for byte, and a name is a
// server's identity, so a second spelling of either is refused when it is brought in.

// spellings are the labels and the names of some servers.
type spellings struct{ labels, names map[string]bool }

func spellingsOf(all iter.Seq2[string, *server]) spellings {
	found := spellings{labels: map[string]bool{}, names: map[string]bool{}}
	for _, s := range all {
		found.names[s.Name] = true
		for _, label := range s.Labels {
			found.labels[label] = true
		}
	}
	return found
}

// storedSpellings are those of the servers that a tenant has.
func storedSpellings(snapshot *catalog.Snapshot, tenant string) spellings {
	return spellingsOf(servers.All(snapshot, scoped(tenant, "")))
}

// checkSpellings refuses a change that adds a second spelling. One that replaces a label on every server passes.
func (c *change) checkSpellings() error {
	before, after := storedSpellings(c.Snapshot(), c.tenant), spellingsOf(maps.All(c.all))
	return cmp.Or(
		refuseRespelt("label", before.labels, after.labels, spelling.Key),
		refuseRespelt("server", before.names, after.names, strings.ToLower), // As for host names, only case does not matter.
	)
}

// checkTokenLabels is checkSpellings for the labels that a join token will give.
func checkTokenLabels(snapshot *catalog.Snapshot, tenant string, labels []string) error {
	before := storedSpellings(snapshot, tenant).labels
	after := maps.Clone(before)
	for _, label := range labels {
		after[label] = true
	}
	return refuseRespelt("label", before, after, spelling.Key)
}

func refuseRespelt(what string, before, after map[string]bool, key func(string) string) error {
	seen := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(after)) {
		if other, found := seen[key(name)]; found && (!before[name] || !before[other]) {
			return api.Refuse(api.CodeConflict, "%s and %s would be two spellings of one %s: use one of them throughout", other, name, what)
		}
		seen[key(name)] = name
	}
	return nil
}

// joinSites gives each site of a status its usual spelling, and one row.
func joinSites(status *api.FleetStatus) {
	typed := make([]string, len(status.Servers))
	for i, s := range status.Servers {
		typed[i] = s.Site
	}
	usual, respelt := spelling.Usual(typed), map[string]string{}
	for i := range status.Sites {
		site := &status.Sites[i]
		respelt[site.Site] = usual.Of(site.Site)
		site.Site = respelt[site.Site]
	}
	for i := range status.Servers {
		status.Servers[i].Site = respelt[status.Servers[i].Site]
	}
	slices.SortFunc(status.Servers, func(a, b api.ServerStatus) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name))
	})
	order := func(a, b api.SiteStatus) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Site, b.Site))
	}
	slices.SortStableFunc(status.Sites, order)
	joined := status.Sites[:0]
	for _, site := range status.Sites {
		last := len(joined) - 1
		if last < 0 || order(joined[last], site) != 0 {
			joined = append(joined, site)
			continue
		}
		joined[last].Flagged += site.Flagged
		for state, count := range site.States {
			joined[last].States[state] += count
		}
	}
	status.Sites = joined
}
