package catalog

import (
	"fmt"
	"strings"

	"regioncheck/internal/ledger"
)

// Decode returns a pointer to the value of a stored entry.
func Decode(entry ledger.Entry) (any, error) {
	kind, _, _ := strings.Cut(entry.Key, "/")
	decode, declared := decoders[kind]
	if !declared {
		return nil, fmt.Errorf("no kind of entry is called %q", kind)
	}
	return decode(entry.Value)
}
