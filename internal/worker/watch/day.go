package watch

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/zstd"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
)

const dayMs = int64(24 * time.Hour / time.Millisecond)

// days are kept by their page's id, and never change.
var days = catalog.NewBulk[packed[day]]("fleetday").Unlisted()

func midnightBefore(ms int64) int64 { return ms - ms%dayMs }

// id is the day's date alone until the clocks first leap.
func (p page) id(tenant string) string {
	id := scoped(tenant, time.UnixMilli(p.dayMs).UTC().Format(time.DateOnly))
	if p.run > 0 {
		id += "/" + strconv.Itoa(p.run)
	}
	return id
}

// The rules by which a day was counted. Releases up to 0.5.1 named none.
const (
	// excusingRules count a server's alerts, and leave out slots that the service took for its own fault. A day that this
	// release begins before cluster version 4 has them too, since 0.7.0 may go on with it. It adds no slots to such a day.
	excusingRules = 1
	// measuringRules count only what was measured.
	measuringRules = 2
)

var measuredDays = version.Since(version.V4, "statements' clean slots and distances")

// day is what a statement needs of one page of the calendar, so that it reads no verdicts. It names no server, and so
// outlasts erasure and retention. Its times are steady.
type day struct {
	// Rules are those that it was begun under.
	Rules int `json:"rules,omitzero"`
	// FromMs is when its page begins, or later. It is whole up to ToMs, which 0.2.0 did not keep.
	FromMs int64 `json:"from_ms"`
	ToMs   int64 `json:"to_ms,omitzero"`
	// Its verdicts are those after After, up to Last. Erased counts those that had been redacted.
	After  uint64 `json:"after"`
	Last   uint64 `json:"last"`
	Erased int    `json:"erased,omitzero"`
	// Accounts are stored in Parts from cluster version 2. Whoever reads those may load only some.
	Accounts accounts       `json:"accounts"`
	Parts    layout         `json:"parts,omitzero"`
	Borders  []borderUse    `json:"borders"`
	Outages  []listedOutage `json:"outages"`
}

type borderUse struct {
	Region string   `json:"region"`
	Hash   [32]byte `json:"hash"`
	FromMs int64    `json:"from_ms"`
	ToMs   int64    `json:"to_ms"`
}

func newDay(fromMs int64, after uint64, rules int) day {
	return day{Rules: rules, FromMs: fromMs, After: after, Accounts: accounts{}.Empty()}
}

func (f *fold) newDay(fromMs int64, after uint64) day {
	if measuredDays.On(f.snapshot.Version()) {
		return newDay(fromMs, after, measuringRules)
	}
	return newDay(fromMs, after, excusingRules)
}

func (d *day) endMs() int64 { return cmp.Or(d.ToMs, midnightBefore(d.FromMs)+dayMs) }

func stampOf(serverVersion string) string {
	stamp, _, _ := strings.Cut(serverVersion, "/")
	return stamp
}

func (d *day) enrolments() int {
	stamps := make(map[string]bool, d.Accounts.Len())
	for id := range d.Accounts.Records() {
		stamps[stampOf(id)] = true
	}
	return len(stamps)
}

// use notes that a border was used at a time.
func (d *day) use(region string, hash [32]byte, atMs int64) {
	d.Borders = withUse(d.Borders, borderUse{region, hash, atMs, atMs})
}

// withUse adds a use of a border to a list.
func withUse(uses []borderUse, use borderUse) []borderUse {
	i := slices.IndexFunc(uses, func(u borderUse) bool { return u.Hash == use.Hash && u.Region == use.Region })
	if i < 0 {
		return append(uses, use)
	}
	uses[i].FromMs, uses[i].ToMs = min(uses[i].FromMs, use.FromMs), max(uses[i].ToMs, use.ToMs)
	return uses
}

// packed is a large value as compressed JSON.
type packed[T any] struct {
	Zstd []byte `json:"zstd"`
}

// mostUnpacked is several times what the largest value takes.
const mostUnpacked = 512 << 20

// Neither fails with these options.
var (
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(mostUnpacked), zstd.WithDecoderConcurrency(readsAtOnce))
)

func pack[T any](value *T) (packed[T], error) {
	text, err := json.Marshal(value)
	return packed[T]{packer.EncodeAll(text, nil)}, err
}

func (p packed[T]) unpack() (*T, error) {
	value := new(T)
	text, err := unpacker.DecodeAll(p.Zstd, nil)
	if err == nil {
		err = json.Unmarshal(text, value)
	}
	if err != nil {
		return nil, fmt.Errorf("a stored %T is damaged: %w", *value, err)
	}
	return value, nil
}
