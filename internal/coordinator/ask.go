package coordinator

import (
	"net/netip"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
)

// checkAsk refuses an ask that is malformed, in all that is cheap to see.
func checkAsk(ask *api.Ask) error {
	switch policy := ask.Policy; {
	case ask.Region == "":
		return api.Refuse(api.CodeBadRequest, "region is missing")
	case ask.Subject == "":
		return api.Refuse(api.CodeBadRequest, "subject is missing")
	case ask.SubjectKey == "":
		return api.Refuse(api.CodeBadKey, "subject_key is missing")
	case len(ask.Subject) > api.MaxSubjectBytes:
		return api.Refuse(api.CodeBadRequest, "subject is over the limit of %d bytes", api.MaxSubjectBytes)
	case len(ask.Context) > api.MaxContextBytes:
		return api.Refuse(api.CodeBadRequest, "context is over the limit of %d bytes", api.MaxContextBytes)
	case ask.Hint != nil && !geo.Point(*ask.Hint).Valid():
		return api.Refuse(api.CodeBadRequest, "hint needs lat from -90 to 90 and lon from -180 to 180")
	case policy.MinVerifiers != 0 && (policy.MinVerifiers < api.MinVerifiers || policy.MinVerifiers > api.MaxVerifiers):
		return api.Refuse(api.CodeBadRequest, "policy.min_verifiers must be from %d to %d", api.MinVerifiers, api.MaxVerifiers)
	}
	return nil
}

// termsOf returns the terms that the ask itself sets.
func termsOf(ask *api.Ask) (challenge.Terms, error) {
	terms := challenge.Terms{Region: ask.Region, Subject: ask.Subject, Context: ask.Context, Hint: ask.Hint, Policy: ask.Policy}
	var err error
	if terms.SubjectKey, err = sig.ParsePublicKey(ask.SubjectKey); err != nil {
		return terms, api.Refuse(api.CodeBadKey, "subject_key: %v", err)
	}
	if ask.ExpectAddress != "" {
		addr, err := netip.ParseAddr(ask.ExpectAddress)
		if err != nil || addr.Zone() != "" {
			return terms, api.Refuse(api.CodeBadRequest, "expect_address %.60q is not an IP address without a port", ask.ExpectAddress)
		}
		terms.ExpectAddr = addr.Unmap()
	}
	return terms, nil
}
