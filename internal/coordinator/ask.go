package coordinator

import (
	"cmp"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/decision"
)

// isServer reports whether a check with that context is of a watched server.
func isServer(context string) bool { return strings.HasPrefix(context, api.ServerContext) }

// checkTenantsAsk is checkAsk for one that a caller wrote. A verdict with a server's context would count for that
// server, whatever the ask's terms and however many tries it took.
func checkTenantsAsk(ask *api.Ask) error {
	if isServer(ask.Context) {
		return api.Refuse(api.CodeBadRequest, "a context that begins with %q is a server's, and only its agent can ask with it", api.ServerContext)
	}
	if ask.Region != "" && ask.Regions != nil {
		return api.Refuse(api.CodeBadRequest, "an ask may have region or regions, and not both")
	}
	return checkAsk(ask)
}

// checkAsk refuses an ask that is malformed, in all that is cheap to see.
func checkAsk(ask *api.Ask) error {
	switch {
	case ask.Region == "" && len(ask.Regions) == 0:
		return api.Refuse(api.CodeBadRequest, "region is missing")
	case len(ask.Regions) > api.MaxRegions:
		return api.Refuse(api.CodeBadRequest, "regions is over the limit of %d", api.MaxRegions)
	case len(ask.Regions) > 0 && ask.Device == nil:
		return api.Refuse(api.CodeBadRequest, "regions needs device, whose position chooses one")
	case !slices.Contains(challenge.Triggers, ask.Trigger):
		return api.Refuse(api.CodeBadRequest, "trigger must be one of %q, not %.40q", challenge.Triggers[1:], ask.Trigger)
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
	case ask.After != nil && (ask.Hint != nil || ask.Device != nil):
		return api.Refuse(api.CodeBadRequest, "an ask may have after or hint, and not both: a device counts as a hint")
	case len(ask.Prepared) > api.MaxVerifiers:
		return api.Refuse(api.CodeBadRequest, "prepared is over the limit of %d verifiers", api.MaxVerifiers)
	case ask.FreshSeconds != nil && *ask.FreshSeconds < 1:
		return api.Refuse(api.CodeBadRequest, "fresh_seconds must be 1 or more")
	}
	if err := ask.Policy.Check(); err != nil {
		return api.Refuse(api.CodeBadRequest, "%v", err)
	}
	return cmp.Or(checkLink(ask), checkDecisionFields(ask))
}

func checkDecisionFields(ask *api.Ask) error {
	if ask.Reference != "" && ask.Reference != api.ReferencePass && ask.Reference != api.ReferenceFail {
		return api.Refuse(api.CodeBadRequest, "reference must be %q or %q, not %.40q", api.ReferencePass, api.ReferenceFail, ask.Reference)
	}
	if ask.NearKm != nil {
		if err := decision.CheckNearKm(*ask.NearKm); err != nil {
			return api.Refuse(api.CodeBadRequest, "near_km %v", err)
		}
	}
	if ask.Previous != "" && ask.NearKm == nil {
		return api.Refuse(api.CodeBadRequest, "previous needs near_km, without which a verdict has no decision and no doubt")
	}
	if ask.Device == nil {
		return nil
	}
	for _, flag := range ask.Device.Flags {
		if !slices.Contains(challenge.DeviceFlags, flag) {
			return api.Refuse(api.CodeBadRequest, "device.flags takes %q, not %.40q", challenge.DeviceFlags, flag)
		}
	}
	if ask.NearKm == nil {
		return api.Refuse(api.CodeBadRequest, "device needs near_km, the distance from the region within which timing must place the key")
	}
	if err := decision.CheckDevice(*ask.Device); err != nil {
		return api.Refuse(api.CodeBadRequest, "device %v", err)
	}
	if ask.Device.AccuracyKm > api.MaxAccuracyKm {
		return api.Refuse(api.CodeBadRequest, "device.accuracy_km is over the limit of %d, which holds the whole Earth", api.MaxAccuracyKm)
	}
	return nil
}

// termsOf returns the terms that the ask itself sets.
func termsOf(ask *api.Ask) (challenge.Terms, error) {
	terms := challenge.Terms{
		Region: ask.Region, Subject: ask.Subject, Context: ask.Context, Hint: ask.Hint, Policy: ask.Policy,
		NearKm: ask.NearKm, Reference: ask.Reference,
	}
	if d := ask.Device; d != nil {
		terms.Device = &api.DevicePosition{Position: d.Position, AccuracyKm: d.AccuracyKm}
	}
	key, err := sig.ParseSubjectKey(ask.SubjectKey)
	if err != nil {
		return terms, api.Refuse(api.CodeBadKey, "subject_key: %v", err)
	}
	terms.SubjectKey, terms.KeyForm = key.Bytes, key.Form
	if ask.Data != "" {
		if key.Form.IsP256() { // A verifier would have to check 32 signatures one by one.
			return terms, api.Refuse(api.CodeBadKey, "subject_key: a proof of data needs an Ed25519 key")
		}
		data, err := dataproof.Parse(ask.Data)
		if err != nil {
			return terms, api.Refuse(api.CodeBadRequest, "data: %v", err)
		}
		terms.Data = &data
	}
	if terms.Expect, err = ask.ExpectAddress.Prefixes(); err != nil {
		return terms, api.Refuse(api.CodeBadRequest, "expect_address %v", err)
	}
	return terms, nil
}

// freshSeconds is the life of the ask's verdict. An ask may shorten the tenant's setting.
func freshSeconds(ask *api.Ask, most uint32) uint32 {
	if ask.FreshSeconds == nil {
		return most
	}
	return uint32(min(int64(*ask.FreshSeconds), int64(most)))
}
