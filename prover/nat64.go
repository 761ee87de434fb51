package prover

import (
	"context"
	"net/netip"
	"slices"
	"time"
)

// On a network that has only IPv6, a name server gives a NAT64's addresses for names. For a verifier that is listed by its
// IPv4 address, the prover must make one itself, from the address that it gets for a name that all know (RFC 7050).
const (
	nat64Name = "ipv4only.arpa."
	nat64Wait = time.Second
)

var (
	nat64Known     = [][4]byte{{192, 0, 0, 170}, {192, 0, 0, 171}}
	wellKnownNAT64 = nat64{netip.MustParseAddr("64:ff9b::").As16(), nat64Places[0]}
	// nat64Places are the bytes that hold the IPv4 address, for each length of prefix (RFC 6052, 2.2).
	nat64Places = [][4]int{{12, 13, 14, 15}, {9, 10, 11, 12}, {7, 9, 10, 11}, {6, 7, 9, 10}, {5, 6, 7, 9}, {4, 5, 6, 7}}
)

// A nat64 is one of a translator's addresses, and where the IPv4 address is in it.
type nat64 struct {
	sample [16]byte
	places [4]int
}

func nat64Of(sample netip.Addr) (nat64, bool) {
	for _, places := range nat64Places {
		n := nat64{sample.As16(), places}
		if slices.ContainsFunc(nat64Known, func(known [4]byte) bool { return n.embed(known) == sample }) {
			return n, true
		}
	}
	return nat64{}, false
}

func (n nat64) embed(v4 [4]byte) netip.Addr {
	for i, place := range n.places {
		n.sample[place] = v4[i]
	}
	return netip.AddrFrom16(n.sample)
}

func (n nat64) translate(to netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(n.embed(to.Addr().As4()), to.Port())
}

// addNAT64 gives an IPv6 address to each verifier that has none, if IPv4 has no route and the network has a NAT64.
func (p Prover) addNAT64(ctx context.Context, found [][]netip.AddrPort) {
	onlyIPv4 := func(addrs []netip.AddrPort) bool {
		return len(addrs) > 0 && !slices.ContainsFunc(addrs, func(addr netip.AddrPort) bool { return addr.Addr().Is6() })
	}
	hasRoute := func(to netip.AddrPort) bool {
		_, err := sourceFor(p.SourceIP, to)
		return err == nil
	}
	first := slices.IndexFunc(found, onlyIPv4)
	// Any prefix would take the default route. Where there is none, the name server may not answer either.
	if first < 0 || hasRoute(found[first][0]) || !hasRoute(wellKnownNAT64.translate(found[first][0])) {
		return
	}
	translator, ok := p.findNAT64(ctx)
	for i, addrs := range found {
		if ok && onlyIPv4(addrs) {
			found[i] = slices.Insert(addrs, 0, translator.translate(addrs[0]))
		}
	}
}

func (p Prover) findNAT64(ctx context.Context) (nat64, bool) {
	ctx, cancel := context.WithTimeout(ctx, nat64Wait)
	defer cancel()
	samples, _ := p.Resolver.LookupNetIP(ctx, "ip6", nat64Name) // A network with no NAT64 has none.
	for _, sample := range samples {
		if translator, ok := nat64Of(sample); ok {
			return translator, true
		}
	}
	return nat64{}, false
}
