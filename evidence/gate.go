package evidence

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/decision"
	"regioncheck/internal/protocol/signed"
)

const (
	// clockSlack is how far ahead of this machine's clock a verdict may be dated.
	clockSlack = time.Minute
	// refetchPause keeps tokens with made-up key ids from turning into requests for the keys.
	refetchPause = time.Second
)

// The errors of a Gate, to be tested with errors.Is. See also NotConfirmedError, DoubtedError, NotNearError and NotClearError.
var (
	ErrBadWant  = errors.New("what is wanted of the verdict is not valid")
	ErrForged   = errors.New("the verdict is not one that the service signed")
	ErrMismatch = errors.New("the verdict is for something else")
	ErrStale    = errors.New("the verdict is not fresh")
	ErrLab      = errors.New("the verdict comes from a lab, where signals are taken to be slower than in real fibre")
)

// NotConfirmedError is a true, fresh verdict for what was wanted, whose outcome is not CONFIRMED.
type NotConfirmedError struct{ Claims *api.Claims }

func (e *NotConfirmedError) Error() string {
	return fmt.Sprintf("the verdict is %s (%s)", e.Claims.Outcome, e.Claims.Reason)
}

// DoubtedError is a CONFIRMED that would pass, but that the ask's device or previous verdict speaks against.
type DoubtedError struct {
	Claims *api.Claims
	Doubt  Doubt
}

func (e *DoubtedError) Error() string {
	return fmt.Sprintf("the verdict is CONFIRMED, but has the doubt %s", e.Doubt)
}

// NotNearError is a true, fresh verdict for what was wanted, which proves no holder of the key within Km, or has a Doubt.
type NotNearError struct {
	Claims *api.Claims
	Km     float64
	// Doubt is set if the key is near enough, but the ask's device or previous verdict speaks against the subject.
	Doubt Doubt
}

func (e *NotNearError) Error() string {
	if e.Doubt != "" {
		return fmt.Sprintf("the verdict has the doubt %s", e.Doubt)
	}
	return fmt.Sprintf("the verdict (%s) does not prove the key within %v km of the region", e.Claims.Reason, e.Km)
}

// NotClearError is a verdict that would pass, but for its region's exclusion zones.
type NotClearError struct{ Claims *api.Claims }

func (e *NotClearError) Error() string {
	return fmt.Sprintf("the verdict does not prove the key clear of the region's zones: its status is %s", e.Claims.Zones.Status)
}

// Gate checks verdicts' tokens for a service that relies on them. It is safe for concurrent use.
type Gate struct {
	// Keys fetches the published keys, as client.Client.Keys does. The gate uses them for a minute, or for api.JWKSLife while its fetches fail.
	Keys func(context.Context) (api.JWKS, error)
	// Lab accepts verdicts from a slowed map.
	Lab bool

	published keyCache
}

// Pass returns the claims of a verdict's token if it is a fresh CONFIRMED for what is wanted, clear of any zones and with no
// doubt against it, and otherwise an error. See Want.ConfirmedDespite. A token passes as often as it is shown: to spend it
// once, give each challenge a Context that is used once, such as the wager's id.
func (g *Gate) Pass(ctx context.Context, token string, want Want) (*api.Claims, error) {
	claims, err := g.readAtAddress(ctx, token, &want)
	if err != nil {
		return nil, err
	}
	switch doubt := decision.ConfirmedDoubt(&claims.Finding, claims.Device, want.ConfirmedDespite...); {
	case claims.Outcome != api.Confirmed:
		return nil, &NotConfirmedError{claims}
	case !decision.ClearOfZones(&claims.Finding, want.ZonesByDevice):
		return nil, &NotClearError{claims}
	case doubt != "":
		return nil, &DoubtedError{claims, doubt}
	}
	return claims, nil
}

// Near returns the claims of a fresh verdict for what is wanted if it proves, with the protections
// of CONFIRMED, that a holder of the key was within km of the region. That is not CONFIRMED: every
// neighbouring place is near too, even one that the verdict shows to be outside. Use it only to
// back or contradict another check of location.
//
// It refuses a gap over the ask's limit, impossible travel and a flagged or stale device, and a CONFIRMED for the doubts that Pass does. See Want.NearDespite.
func (g *Gate) Near(ctx context.Context, token string, want Want, km float64) (*api.Claims, error) {
	if err := checkDistance(km); err != nil {
		return nil, err
	}
	claims, err := g.readAtAddress(ctx, token, &want)
	if err != nil {
		return nil, err
	}
	switch doubt := want.doubtAgainstNear(claims); {
	case decision.BoundKm(want.finding(claims)) > km:
		return nil, &NotNearError{Claims: claims, Km: km}
	case !decision.ClearOfZones(&claims.Finding, want.ZonesByDevice):
		return nil, &NotClearError{claims}
	case doubt != "":
		return nil, &NotNearError{Claims: claims, Km: km, Doubt: doubt}
	}
	return claims, nil
}

func checkDistance(km float64) error {
	if err := decision.CheckNearKm(km); err != nil {
		return fmt.Errorf("%w: the distance %w", ErrBadWant, err)
	}
	return nil
}

// readAtAddress is read, for callers to whom another address is an error.
func (g *Gate) readAtAddress(ctx context.Context, token string, want *Want) (*api.Claims, error) {
	claims, wanted, err := g.read(ctx, token, want)
	if err == nil && !decision.AtAddress(&claims.Finding, wanted) {
		return nil, fmt.Errorf("%w: its verifiers saw %v, not %v", ErrMismatch, claims.Addresses, want.Address)
	}
	return claims, err
}

// read returns the claims of a true, fresh verdict for what is wanted, whatever its outcome and its addresses.
// It also returns the addresses that are wanted.
func (g *Gate) read(ctx context.Context, token string, want *Want) (_ *api.Claims, addresses []netip.Prefix, _ error) {
	prefixes, err := want.check()
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrBadWant, err)
	}
	claims, err := g.open(ctx, token, api.JWKSLife)
	if errors.Is(err, signed.ErrUnknownKey) {
		claims, err = g.open(ctx, token, refetchPause)
	}
	if err != nil {
		return nil, nil, err
	}
	if err := want.match(claims); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrMismatch, err)
	}
	now, issued := time.Now(), time.Unix(claims.IssuedAt, 0)
	switch {
	case want.MaxAge != 0 && now.Sub(issued) > want.MaxAge, issued.Sub(now) > clockSlack:
		return nil, nil, fmt.Errorf("%w: its challenge was issued at %s", ErrStale, issued.UTC().Format(time.RFC3339))
	case !now.Before(claims.FreshUntil()):
		return nil, nil, fmt.Errorf("%w: its challenge was issued at %s, with a life of %d s, which the tenant's fresh_seconds and the region's rule limit",
			ErrStale, issued.UTC().Format(time.RFC3339), claims.FreshUntil().Unix()-claims.IssuedAt)
	case claims.Speed < api.LeastSpeed && !g.Lab:
		return nil, nil, ErrLab
	}
	return claims, prefixes, nil
}

// open checks the token against keys that are at most maxAge old.
func (g *Gate) open(ctx context.Context, token string, maxAge time.Duration) (*api.Claims, error) {
	keys, err := g.published.get(ctx, g.Keys, maxAge)
	if err != nil {
		return nil, fmt.Errorf("fetch the published keys: %w", err)
	}
	claims, err := signed.Open[api.Claims](token, keys, api.VerdictType)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrForged, err)
	}
	return claims, nil
}
