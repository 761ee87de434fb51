package api

// RouteCause says why provers cannot use one of a verifier's addresses.
type RouteCause string

// The causes.
const (
	// RouteNoReply means that an exchange got no answer, or was refused a connection.
	RouteNoReply RouteCause = "no_reply"
	// RouteNoAddress means that the host name does not resolve.
	RouteNoAddress RouteCause = "no_address"
	// RouteCertificate means that the certificate has expired, is for another name or is not trusted.
	RouteCertificate RouteCause = "certificate"
	// RouteWrongService means that something other than this verifier answers there.
	RouteWrongService RouteCause = "wrong_service"
	// RouteRewritten means that the verifier does not see provers' own addresses.
	RouteRewritten RouteCause = "address_rewritten"
	// RouteIPVersion means that it is listed by other IP versions than most verifiers, which must all see one address.
	RouteIPVersion RouteCause = "ip_version"
	// RouteUntested means that the coordinator has no network of that IP version, or that its name server fails. It says nothing against the verifier.
	RouteUntested RouteCause = "untested"
)

// RouteProblem is a way to a verifier on which a coordinator, acting as a prover, could not get a good report.
type RouteProblem struct {
	// Route is a transport and an IP version, such as "udp/ipv6", or "udp/dns" for the lookup of its host.
	Route  string     `json:"route"`
	Cause  RouteCause `json:"cause"`
	Detail string     `json:"detail"`
}
