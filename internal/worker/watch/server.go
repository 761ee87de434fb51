package watch

import (
	"cmp"
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/worker/watch/state"
)

var (
	// servers are kept by tenant and name.
	servers = catalog.NewKind[server](catalog.ServerKind).WithQuota(catalog.Quota{What: "servers", Each: api.MaxServers, All: api.MaxServers + 2*api.LargeFleet}).ListedAs(listEdits).
		Audited(api.ChangeServer, func(id string, s *server) catalog.Shown {
			return catalog.Shown{Tenant: path.Dir(id), Name: s.Name, Value: s.Server}
		})
	// formerServers are the versions that an edit has ended, by formerID.
	formerServers = catalog.NewBulk[server]("formerserver").Unlisted()
	// watchers has an entry for each tenant with servers, until the day on which its last was removed is stored. Every
	// change to them writes it, so two changes never pass each other.
	watchers = catalog.NewKind[struct{}]("fleet").Unlisted()
)

const never = int64(math.MaxInt64)

func scoped(tenant, id string) string { return tenant + "/" + id }

// formerID sorts a tenant's former servers by their ends.
func formerID(tenant string, endedMs int64, version string) string {
	return scoped(tenant, fmt.Sprintf("~%015d/%s", endedMs, version))
}

// server is one version of an enrolment, which is a name under one key, region, position and kind of proof. Every edit
// makes a new version.
type server struct {
	api.Server
	// Stamp is random. It is the context of the server's challenges, so that a verdict earned
	// under another enrolment never counts for this one.
	Stamp string `json:"stamp"`
	// The enrolment lasts from the date SinceMs to UntilMs, which only its last version has.
	SinceMs int64 `json:"since_ms"`
	UntilMs int64 `json:"until_ms,omitzero"`
	// KeySinceMs is when the name got its key, if that was in an earlier enrolment.
	KeySinceMs int64 `json:"key_since_ms,omitzero"`
	// KeyHistory is the ledger's history in which it did, from cluster version 4 on.
	KeyHistory entry.History `json:"key_history,omitzero"`
	// The version lasts from the edit Began to the edit Ended.
	Began mark `json:"began,omitzero"`
	Ended mark `json:"ended,omitzero"`
	// DataSinceMs is when its commitment was enrolled. 0.2.0 did not keep it.
	DataSinceMs int64 `json:"data_since_ms,omitzero"`
	// ErasedAs is the same for all that is left of one name after its erasure.
	ErasedAs string `json:"erased_as,omitzero"`
	// OldSeconds is the interval that the agent was told, if it asked before that was shortened at the steady time ShortenedMs.
	OldSeconds  int   `json:"old_seconds,omitzero"`
	ShortenedMs int64 `json:"shortened_ms,omitzero"`
	// Unpolled says that it was enrolled into a large fleet. Its agent's polls would cost several times what its checks do, so
	// it learns of another interval only at its next check. An agent with data asks for its slots all the same.
	Unpolled bool `json:"unpolled,omitzero"`
	// Stated is the last enrolment that added or changed it, from cluster version 2 on.
	Stated statedTerms `json:"stated,omitzero"`
}

// keySinceMs is when the name was last enrolled afresh or given another key. No other edit changes it.
func (s *server) keySinceMs() int64 { return cmp.Or(s.KeySinceMs, s.SinceMs) }

// version is the stamp alone for one that 0.2.0 made.
func (s *server) version() string {
	if s.Began.Number == 0 {
		return s.Stamp
	}
	return s.Stamp + "/" + strconv.FormatUint(s.Began.Number, 10)
}

// unmarkedEndMs is when 0.2.0 ended the enrolment, or never.
func (s *server) unmarkedEndMs() int64 {
	if s.Ended.Number != 0 || s.UntilMs == 0 {
		return never
	}
	return s.UntilMs
}

func (s *server) terms() state.Terms {
	return state.Terms{
		Enrolment: s.Stamp, Key: s.Key, Region: s.Region, Position: s.Position, Data: s.Data, ExpectAddress: s.ExpectAddress,
		IntervalMs: s.Interval().Milliseconds(), ShortenedMs: s.ShortenedMs, OldIntervalMs: 1000 * int64(s.OldSeconds), Unpolled: s.Unpolled && s.Data == "",
		EditedMs: s.Began.AtMs,
	}
}

func (s *server) context() string { return api.ServerContext + s.Stamp }

// followUpSuffix ends the context of a follow-up.
const followUpSuffix = "/follow-up"

func isFollowUp(rec *record.Record) bool {
	return strings.HasSuffix(rec.Challenge.Context, followUpSuffix)
}

// owns reports whether a verdict is of the enrolment. One that its tenant asked for with a waiver
// is not, unless it is from before the protections were the default.
func (s *server) owns(rec *record.Record) bool {
	terms := &rec.Challenge
	if len(terms.Policy.Waive) > 0 && terms.Format() != challenge.FirstFormat {
		return false
	}
	if terms.Proof() != s.Proof() && !isFollowUp(rec) {
		return false
	}
	return terms.Subject == s.Name && strings.TrimSuffix(terms.Context, followUpSuffix) == s.context() &&
		terms.Region == s.Region && terms.Key().String() == s.Key
}

// checkServer refuses a server that cannot be enrolled, and fills in the default interval.
func checkServer(tx *catalog.Tx, tenant string, s *api.Server) error {
	if err := catalog.CheckName("the server's name", s.Name); err != nil {
		return err
	}
	if s.Key != "" {
		if _, err := sig.ParsePublicKey(s.Key); err != nil {
			return api.Refuse(api.CodeBadKey, "the key: %v", err)
		}
	}
	return checkPlacement(tx, tenant, &s.Placement)
}

// checkLabels also puts them in order, each once.
func checkLabels(tx *catalog.Tx, p *api.Placement) error {
	if p.Labels = slices.Compact(slices.Sorted(slices.Values(p.Labels))); len(p.Labels) > api.MaxLabels {
		return api.Refuse(api.CodeBadRequest, "a server can have %d labels, and this one has %d", api.MaxLabels, len(p.Labels))
	}
	if isLong(p.Labels) {
		if err := longLists.Require(tx.Version()); err != nil {
			return err
		}
	}
	for _, label := range p.Labels {
		if err := catalog.CheckName("the label", label); err != nil {
			return err
		}
	}
	return nil
}

func checkPlacement(tx *catalog.Tx, tenant string, p *api.Placement) error {
	p.IntervalSeconds = cmp.Or(p.IntervalSeconds, int(api.DefaultInterval.Seconds()))
	switch {
	case p.Site == "" || len(p.Site) > api.MaxSiteBytes || strings.ContainsFunc(p.Site, unicode.IsControl):
		return api.Refuse(api.CodeBadRequest, "the site %.80q must be one line of 1 to %d bytes", p.Site, api.MaxSiteBytes)
	case p.IntervalSeconds < int(api.MinInterval.Seconds()) || p.IntervalSeconds > int(api.MaxInterval.Seconds()):
		return api.Refuse(api.CodeBadRequest, "the interval of %d s must be from %v to %v", p.IntervalSeconds, api.MinInterval, api.MaxInterval)
	case !geo.Point(p.Position).Valid():
		return api.Refuse(api.CodeBadRequest, "the position %v,%v needs a latitude from -90 to 90 and a longitude from -180 to 180",
			p.Position.Lat, p.Position.Lon)
	}
	if err := checkLabels(tx, p); err != nil {
		return err
	}
	if _, err := p.ExpectAddress.Prefixes(); err != nil {
		return api.Refuse(api.CodeBadRequest, "expect_address %v", err)
	}
	entry, ok := catalog.RegionFor(tx.Snapshot(), tenant, p.Region)
	if !ok {
		return catalog.NoRegion(p.Region)
	}
	shape, err := tx.Shape(tenant, entry.Current())
	if err != nil || shape.Region.Contains(geo.Point(p.Position)) {
		return err
	}
	_, km := shape.Region.NearestBorder(geo.Point(p.Position))
	return api.Refuse(api.CodeBadRequest, "the site %q at latitude %v, longitude %v is %.1f km outside the promised region %s",
		p.Site, p.Position.Lat, p.Position.Lon, km, p.Region)
}
