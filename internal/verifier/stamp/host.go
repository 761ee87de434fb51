package stamp

import "time"

// InspectEvery is how often InspectHost must run for verifiers to go on using stamps.
const InspectEvery = time.Second

// Host is what the operator says of the machine. By default nothing is taken on trust.
type Host struct {
	// Vouched stands in for InspectHost's word that the host has no joiner. It keeps the stamps where nobody has root, as in
	// the lab, and with them a fifth of the provable checks. It is off because a wrong word can time a cheater short. Turn
	// it on only for a host that is known to have none. See journal/clean-hosts.md.
	Vouched bool
}
