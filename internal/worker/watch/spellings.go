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

func labelsOf(all iter.Seq2[string, *server]) map[string]bool {
	found := map[string]bool{}
	for _, s := range all {
		for _, label := range s.Labels {
			found[label] = true
		}
	}
	return found
}

// checkSpellings refuses a change that adds a second spelling. One that replaces a label on every server passes.
func (c *change) checkSpellings() error { return cmp.Or(c.checkNewLabels(), c.checkNewNames()) }

func (c *change) checkNewLabels() error {
	var before map[string]bool
	for name, next := range c.changed {
		if old := c.was(name); next == nil || len(next.Labels) == 0 || old != nil && slices.Equal(old.Labels, next.Labels) {
			continue
		}
		if before == nil {
			before = labelsOf(servers.All(c.Snapshot(), scoped(c.tenant, "")))
		}
		if slices.ContainsFunc(next.Labels, func(label string) bool { return !before[label] }) {
			return refuseRespelt("label", before, labelsOf(c.all), spelling.Key)
		}
	}
	return nil
}

// checkNewNames compares them as host names are: only case does not matter.
func (c *change) checkNewNames() error {
	added := map[string]bool{}
	for name, next := range c.changed {
		if next != nil && c.was(name) == nil {
			added[strings.ToLower(name)] = true
		}
	}
	if len(added) == 0 {
		return nil
	}
	before, after := map[string]bool{}, map[string]bool{}
	for name := range c.all {
		if added[strings.ToLower(name)] {
			before[name], after[name] = c.was(name) != nil, true
		}
	}
	return refuseRespelt("server", before, after, strings.ToLower)
}

// checkTokenLabels is checkSpellings for the labels that a join token will give.
func checkTokenLabels(snapshot *catalog.Snapshot, tenant string, labels []string) error {
	before := labelsOf(servers.All(snapshot, scoped(tenant, "")))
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
