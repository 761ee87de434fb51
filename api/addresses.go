package api

import (
	"fmt"
	"net/netip"

	"github.com/go-json-experiment/json"
)

// Limits on Addresses. A wider prefix would hold whole providers, and check next to nothing.
const (
	MaxAddresses    = 8
	LeastIPv4Prefix = 16
	LeastIPv6Prefix = 32
)

// Addresses are IP addresses, or prefixes such as 192.0.2.0/24. In JSON, one may stand alone as a string.
type Addresses []string

// UnmarshalJSON reads an array of strings, or one string.
func (a *Addresses) UnmarshalJSON(data []byte) error {
	if len(data) > 0 && data[0] == '"' {
		*a = Addresses{""}
		return json.Unmarshal(data, &(*a)[0])
	}
	return json.Unmarshal(data, (*[]string)(a))
}

// Prefixes parses the list. Only a nil list gives none: an empty list or entry is a mistake.
func (a Addresses) Prefixes() ([]netip.Prefix, error) {
	if a != nil && (len(a) == 0 || len(a) > MaxAddresses) {
		return nil, fmt.Errorf("must have from 1 to %d addresses or prefixes", MaxAddresses)
	}
	var prefixes []netip.Prefix
	for _, text := range a {
		prefix, err := netip.ParsePrefix(text)
		if addr, notAddr := netip.ParseAddr(text); notAddr == nil && addr.Zone() == "" {
			prefix, err = netip.PrefixFrom(addr, addr.BitLen()), nil
		}
		if err != nil {
			return nil, fmt.Errorf("%.60q is not an IP address without a port, or a prefix such as 192.0.2.0/24", text)
		}
		if prefix.Addr().Is4In6() {
			prefix = netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-96)
		}
		least := LeastIPv6Prefix
		if prefix.Addr().Is4() {
			least = LeastIPv4Prefix
		}
		if prefix.Bits() < least {
			return nil, fmt.Errorf("%q is wider than the limit of /%d", text, least)
		}
		prefixes = append(prefixes, prefix.Masked())
	}
	return prefixes, nil
}
