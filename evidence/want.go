package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/decision"
)

// Want is what a verdict must be about. The first four fields must equal the verdict's, so an
// empty Context matches only a verdict without one. SubjectKey is required too. The rest are checked
// unless they are nil or zero, so an empty string among them refuses every verdict and never turns a check off.
type Want struct {
	Tenant, Subject, Region, Context string
	// SubjectKey is the key that the tenant has enrolled for the subject.
	SubjectKey *string
	// AnySubjectKey waives SubjectKey, and is off because that is unsafe. The verdict may then be of any key that a
	// challenge was asked for under the subject's name, such as an accomplice's.
	AnySubjectKey bool
	// Address must hold every address that the verifiers saw.
	Address api.Addresses
	// RegionHash is the version of the region's border.
	RegionHash *string
	// ZonesHashes are the versions of the region's zones to accept. While the zones change, list the old and the new.
	ZonesHashes []string
	// ZonesByDevice takes the device's word that it is clear of the region's zones. It is off because a faked position then
	// passes from inside a zone. Turn it on if you trust the device: timing seldom rules a zone out. See journal/exclusion-zones.md.
	ZonesByDevice bool
	// NearDespite lists the doubts that Gate.Near lets through, of DoubtImpossibleTravel, DoubtDeviceFlagged and DoubtDeviceStale.
	NearDespite []Doubt
	// ConfirmedDespite lists the doubts that do not stop a CONFIRMED, of those three, DoubtDeviceOutside and DoubtDeviceContradicted.
	// Each may be the only sign that the key is on a rented machine. See journal/doubted-confirmations.md.
	ConfirmedDespite []Doubt
	// MaxTCPGapMs is the widest limit on the gap that the challenge may have been asked with. A gate always holds a verdict to its ask's.
	MaxTCPGapMs int
	// Data is the commitment whose blocks must have been located too.
	Data *string
	// Policy is the least that the challenge must have asked for. Its Waive lists the waivers to accept.
	Policy api.Policy
	// MaxAge shortens how long after the challenge's issue the verdict is fresh.
	MaxAge time.Duration
}

// check finds mistakes, and parses the address.
func (w *Want) check() ([]netip.Prefix, error) {
	prefixes, err := w.Address.Prefixes()
	if err != nil {
		return nil, fmt.Errorf("address %w", err)
	}
	switch {
	case w.SubjectKey == nil && !w.AnySubjectKey:
		return nil, errors.New("SubjectKey is missing: give the key that is enrolled for the subject, or set AnySubjectKey to let any key pass")
	case w.SubjectKey != nil && w.AnySubjectKey:
		return nil, errors.New("it has both SubjectKey and AnySubjectKey")
	case w.MaxTCPGapMs < 0 || w.MaxTCPGapMs > api.MaxTCPGapMs:
		return nil, fmt.Errorf("MaxTCPGapMs must be from 1 to %d", api.MaxTCPGapMs)
	case w.MaxAge < 0:
		return nil, errors.New("the greatest age is negative")
	}
	for _, doubt := range w.NearDespite {
		if doubt != DoubtImpossibleTravel && doubt != DoubtDeviceFlagged && doubt != DoubtDeviceStale {
			return nil, fmt.Errorf("NearDespite has %q, which is no doubt that Near looks for", doubt)
		}
	}
	for _, doubt := range w.ConfirmedDespite {
		if !slices.Contains(decision.AgainstConfirmed, doubt) {
			return nil, fmt.Errorf("ConfirmedDespite has %q, which is not one of %v", doubt, decision.AgainstConfirmed)
		}
	}
	return prefixes, w.Policy.Check()
}

func (w *Want) match(claims *api.Claims) error {
	for _, field := range [...]struct {
		name, got string
		want      *string
	}{
		{"issuer", claims.Issuer, new(api.Issuer)},
		{"tenant", claims.Tenant, &w.Tenant},
		{"subject", claims.Subject, &w.Subject},
		{"region", claims.Region, &w.Region},
		{"context", claims.Context, &w.Context},
		{"subject key", claims.SubjectKey, w.SubjectKey},
		{"data", cmp.Or(claims.Data, api.NoData), w.Data},
		{"region hash", claims.RegionHash, w.RegionHash},
	} {
		if field.want != nil && field.got != *field.want {
			return fmt.Errorf("its %s is %q, not %q", field.name, field.got, *field.want)
		}
	}
	if w.ZonesHashes != nil && (claims.Zones == nil || !slices.Contains(w.ZonesHashes, claims.Zones.Hash)) {
		return errors.New("it was not judged by a version of the zones that is wanted")
	}
	if w.MaxTCPGapMs != 0 && (claims.MaxTCPGapMs == 0 || claims.MaxTCPGapMs > w.MaxTCPGapMs) {
		return errors.New("it was not asked with the limit on TCP's gap that is wanted")
	}
	// A token states each protection that applied, so one from before they were the default lacks them too.
	switch got := claims.Policy; {
	case !got.Anchor && w.Policy.Anchors() > 0:
		return fmt.Errorf("it goes without %s, and that waiver is not wanted", api.WaiveAnchor)
	case !got.SurviveLiar && w.Policy.SurvivesLiar():
		return fmt.Errorf("it goes without %s, and that waiver is not wanted", api.WaiveSurviveLiar)
	case !got.TwoAnchors && w.Policy.TwoAnchors, max(got.MinVerifiers, api.MinVerifiers) < w.Policy.MinVerifiers:
		return errors.New("its policy is weaker than the one wanted")
	}
	return nil
}

// doubtAgainstNear returns the doubt for which Gate.Near refuses a verdict, if there is one.
func (w *Want) doubtAgainstNear(claims *api.Claims) Doubt {
	if claims.Outcome == api.Confirmed {
		return decision.ConfirmedDoubt(&claims.Finding, claims.Device, slices.Concat(w.NearDespite, w.ConfirmedDespite)...)
	}
	if decision.HasTCPGap(&claims.Finding) {
		return DoubtTCPGap
	}
	return decision.StatedDoubt(&claims.Finding, w.NearDespite...)
}

// finding returns what the claims prove, which is no bound if fewer reports count than are wanted. The ask may have named
// no number, and before the third rule a bound took no notice of one.
func (w *Want) finding(claims *api.Claims) *api.Finding {
	f := claims.Finding
	if claims.Counted < w.Policy.MinVerifiers {
		f.MaxKmOutside = nil
	}
	return &f
}
