// Package glob selects nodes by their names, or by patterns such as "abq-*".
package glob

import (
	"path"
	"slices"
)

// Select returns the items whose names fit any of the patterns, in their own order, and the
// patterns that fit none. Callers refuse those, since a misspelt name must not pass as no node.
func Select[T any](items []T, name func(T) string, patterns ...string) (selected []T, idle []string) {
	idle = slices.Clone(patterns)
	for _, item := range items {
		fits := func(pattern string) bool {
			ok, _ := path.Match(pattern, name(item)) // A malformed pattern fits nothing.
			return ok
		}
		if slices.ContainsFunc(patterns, fits) {
			selected, idle = append(selected, item), slices.DeleteFunc(idle, fits)
		}
	}
	return selected, idle
}

// Names is Select for items that are names.
func Names(names []string, patterns ...string) (selected, idle []string) {
	return Select(names, func(name string) string { return name }, patterns...)
}
