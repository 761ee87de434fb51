package scenario

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"regioncheck/internal/base/glob"
)

// Role is a kind of node, as scenarios name it.
type Role string

// The kinds of node.
const (
	Verifier    Role = "verifier"
	Coordinator Role = "coordinator"
	Replica     Role = "replica"
)

// NodeName names the nth coordinator or replica, counting from 1. Verifiers go by their ids.
func NodeName(role Role, n int) string { return fmt.Sprintf("%s-%d", role, n) }

// Ways to choose victims other than by name.
const (
	Any      = "any"
	Busiest  = "busiest"
	Leader   = "leader"
	Follower = "follower"
)

var choices = map[Role][]string{
	Verifier:    {Any, Busiest},
	Coordinator: {Any},
	Replica:     {Any, Leader, Follower},
}

// Who is a fault's victims: every node of Role whose name matches Pattern, or else the one that Choice picks,
// or else every node of Zone.
type Who struct {
	Role    Role
	Pattern string
	Choice  string
	Zone    string
}

// ParseWho reads a fault's "who".
func ParseWho(text string) (Who, error) {
	before, after, qualified := strings.Cut(text, ":")
	if !qualified {
		if _, err := path.Match(text, ""); err != nil || text == "" {
			return Who{}, fmt.Errorf("%q is not a verifier's id or pattern", text)
		}
		return Who{Role: Verifier, Pattern: text}, nil
	}
	if before == "zone" && after != "" {
		return Who{Zone: after}, nil
	}
	role := Role(before)
	allowed, known := choices[role]
	if !known {
		return Who{}, fmt.Errorf("%q: the kinds of node are verifier, coordinator and replica", text)
	}
	if after == "all" {
		return Who{Role: role, Pattern: "*"}, nil
	}
	if slices.Contains(allowed, after) {
		return Who{Role: role, Choice: after}, nil
	}
	if n, err := strconv.Atoi(after); err == nil && n >= 1 {
		return Who{Role: role, Choice: "", Pattern: NodeName(role, n)}, nil
	}
	return Who{}, fmt.Errorf("%q: a %s is chosen by all, %s or a number from 1", text, role, strings.Join(allowed, ", "))
}

// Match returns the names that fit any of the patterns, in their own order. A pattern that fits none is an error.
func Match(names []string, patterns ...string) ([]string, error) {
	selected, idle := glob.Names(names, patterns...)
	if len(idle) > 0 {
		return nil, fmt.Errorf("%q names no node", idle[0])
	}
	return selected, nil
}
