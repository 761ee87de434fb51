package challenge

import (
	"net/netip"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
)

// In formats 1 to 3, one byte says which optional fields follow it, and has the number of spares in its upper half.
const (
	hadHint = 1 << iota
	hadData
	wasSlot
)

// readOlder reads what follows the format of a body in formats 1 to 3. It returns how many bytes the picks take.
func (t *Terms) readOlder(r *codec.Reader, format int) (picksSize int) {
	t.Epoch = r.Uint64()
	r.Fill(t.Random[:])
	t.readTimes(r)
	t.Speed = r.Float()
	t.Tenant = string(r.Bytes())
	t.Region = string(r.Bytes())
	r.Fill(t.RegionHash[:])
	t.Subject = string(r.Bytes())
	r.Fill(t.SubjectKey[:])
	t.Context = string(r.Bytes())
	had := r.Below(256)
	t.Spares, had = had>>sparesShift, had&(1<<sparesShift-1)
	t.Slot = had&wasSlot != 0
	r.Require(had < 2*wasSlot && (!t.Slot || had&hadData != 0) && (format > secondFormat || t.Spares == 0 && !t.Slot))
	if had&hadHint != 0 {
		t.Hint = &api.Point{Lat: r.Float(), Lon: r.Float()}
	}
	if had&hadData != 0 {
		r.Require(format != FirstFormat)
		t.Data = readData(r)
	}
	if format != FirstFormat {
		t.Expect = readExpect(r)
	} else if raw := r.Bytes(); len(raw) > 0 {
		t.Expect = []netip.Prefix{prefixOf(r, raw, 8*len(raw))}
	}
	t.Policy = policyOf(r, r.Below(256), r.Bool(), r.Below(256))

	picksSize = r.Len()
	t.Picks = make([]Pick, r.Below(api.MaxVerifiers+1))
	r.Require(t.Spares <= len(t.Picks))
	for i := range t.Picks {
		pick := &t.Picks[i]
		pick.Verifier = string(r.Bytes())
		r.Fill(pick.Listing[:])
		pick.Run = r.Uint64()
		pick.Clock = time.Duration(r.Uvarint())
	}
	return picksSize
}
