package coordload

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"sync/atomic"

	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/lab/load/cheat"
	"regioncheck/lab/load/keys"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// These shares of the checks have no hint, come from outside their region, and have one forged report.
const unhinted, outsiders, forgers = 0.1, 0.02, 0.001

// A crowd has so many keys, and so many places outside each region.
const crowdKeys, outsidePlaces = 1 << 16, 200

// A home is a region and those who claim it.
type home struct {
	id       string
	towns    *world.Towns
	outsides []outsider
}

type outsider struct{ at, disguise geo.Point }

// A crowd draws provers, each a new subject. It is not safe for concurrent use.
type crowd struct {
	homes    []home
	weights  world.Weights
	keys     []sig.PublicKey
	subjects int
	rng      *rand.Rand
}

// newCrowd spreads provers evenly over those regions, or with none as the scenario three-sites does.
func newCrowd(regions []string) (*crowd, error) {
	weights := map[string]float64{}
	for _, id := range regions {
		weights[id] = 1
	}
	if len(regions) == 0 {
		s, err := scenario.Load("three-sites")
		if err != nil {
			return nil, err
		}
		weights = s.Load[0].Regions
	}
	c := &crowd{rng: rand.New(rand.NewPCG(1, 1))}
	for _, id := range slices.Sorted(maps.Keys(weights)) {
		if err := c.addHome(id); err != nil {
			return nil, err
		}
		c.weights.Add(weights[id])
	}
	for i := range crowdKeys {
		c.keys = append(c.keys, keys.Ed25519(strconv.Itoa(i)).Subject().Bytes)
	}
	return c, nil
}

func (c *crowd) addHome(id string) error {
	r, err := world.Region(id)
	if err != nil {
		return err
	}
	h, border := home{id: id}, cheat.NewBorder(r)
	if h.towns, err = world.TownsOf(id); err != nil {
		return err
	}
	for range outsidePlaces {
		at := border.Draw(c.rng)
		h.outsides = append(h.outsides, outsider{at, cheat.Disguise(r, at)})
	}
	c.homes = append(c.homes, h)
	return nil
}

func (c *crowd) regions() (ids []string) {
	for _, h := range c.homes {
		ids = append(ids, h.id)
	}
	return ids
}

// A check is one subject's. Without a hint it has two looks.
type check struct {
	backend         *backend
	ask             []byte // JSON, without its last brace
	at              geo.Point
	key             sig.PublicKey
	address         netip.Addr
	hinted, outside bool

	openLooks          atomic.Int32
	confirmed, refused atomic.Bool
}

func (c *crowd) draw() *check {
	rng, h := c.rng, &c.homes[c.weights.Draw(c.rng)]
	k := &check{key: c.keys[rng.IntN(len(c.keys))], hinted: rng.Float64() >= unhinted, outside: rng.Float64() < outsiders}
	k.address = netip.AddrFrom4([4]byte{100, byte(64 + rng.IntN(64)), byte(rng.IntN(256)), byte(rng.IntN(256))}) // only written in reports
	var hint geo.Point
	if k.outside {
		o := h.outsides[rng.IntN(len(h.outsides))]
		k.at, hint = o.at, o.disguise
	} else {
		k.at = h.towns.Draw(rng)
		hint = geo.Destination(k.at, rng.Float64()*360, world.HintErrorKm*rng.Float64())
	}
	c.subjects++
	k.ask = fmt.Appendf(make([]byte, 0, 200), `{"region":"%s","subject":"bettor-%d","subject_key":"%s"`, h.id, c.subjects, k.key)
	if k.hinted {
		k.ask = fmt.Appendf(k.ask, `,"hint":{"lat":%v,"lon":%v}`, hint.Lat, hint.Lon)
	}
	return k
}
