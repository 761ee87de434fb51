package record

import (
	"net/netip"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
)

// A measurement's first byte has its Discard in the lower half, and then the form of its report and two flags.
const (
	discardBits = 0x0f
	formBits    = 0x30
	hasHealth   = 0x40
	hasDisc     = 0x80
)

// Nearly every report gives a round trip, and otherwise repeats what its challenge says. Such a report is stored without
// what is known already, and rebuilt to the bytes that were signed. Any other is stored whole.
const (
	noReport = iota << 4
	// sameAddress is a round trip and a signature. The address is that of the last report which gave one.
	sameAddress
	// newAddress is a round trip, an address and a signature.
	newAddress
	wholeReport
)

// In CarriedFormat, each of those two is followed by a byte that says which further parts it has. Each part has its
// length, so that packing can pass over it.
const (
	hasCarried = 1 << iota
	endOfParts
)

// formOf says how report i is stored, given the last address that was.
func (rec *Record) formOf(i int, last netip.Addr) (form byte, report wire.Report) {
	if len(rec.Measurements[i].Report) == 0 {
		return noReport, report
	}
	switch report, err := rec.parse(i); {
	case err != nil, report != rec.usualReport(i, report.RTT, report.Addr, &report.Signature, report.Carried):
		return wholeReport, report
	case report.Addr == last:
		return sameAddress, report
	default:
		return newAddress, report
	}
}

// usualReport is the report of pick i that has those parts.
func (rec *Record) usualReport(i int, rtt time.Duration, addr netip.Addr, signature *[sig.Size]byte, carried *wire.Carried) wire.Report {
	pick, status := &rec.Challenge.Picks[i], wire.Measured
	if carried != nil {
		status = wire.Unchecked
	}
	return wire.Report{
		Verifier: pick.Verifier, Run: pick.Run, Status: status, Data: rec.Challenge.Data != nil, RTT: rtt, Addr: addr, Signature: *signature, Carried: carried,
	}
}

func (rec *Record) appendMeasurements(b []byte) []byte {
	var last netip.Addr
	for i := range rec.Measurements {
		w := &rec.Measurements[i]
		form, report := rec.formOf(i, last)
		b = append(b, codeOf(discards, w.Discard)|form|codec.Flag(w.Health != "", hasHealth)|codec.Flag(w.hasDisc, hasDisc))
		if w.Health != "" {
			b = append(b, codeOf(discards, w.Health))
		}
		if w.hasDisc {
			b = codec.AppendDecimal(b, w.errorKm)
		}
		switch form {
		case wholeReport:
			b = codec.AppendBytes(b, w.Report)
		case sameAddress, newAddress:
			if b = codec.AppendUvarints(b, uint64(report.RTT/time.Microsecond)); form == newAddress {
				b, last = codec.AppendBytes(b, report.Addr.AsSlice()), report.Addr
			}
			if b = append(b, report.Signature[:]...); rec.carries {
				b = appendParts(b, &report)
			}
		}
	}
	return b
}

func appendParts(b []byte, report *wire.Report) []byte {
	if b = append(b, codec.Flag(report.Carried != nil, hasCarried)); report.Carried != nil {
		var buffer [wire.MaxReply]byte
		b = codec.AppendBytes(b, report.Carried.Append(buffer[:0]))
	}
	return b
}

func readParts(r *codec.Reader) *wire.Carried {
	if r.Below(endOfParts)&hasCarried == 0 {
		return nil
	}
	part := r.Bytes()
	carried, size := wire.ReadCarried(part)
	r.Require(carried != nil && size == len(part))
	return carried
}

func (rec *Record) readMeasurements(r *codec.Reader) {
	var last netip.Addr
	rebuilt := make([]byte, 0, 104*len(rec.Measurements))
	for i := range rec.Measurements {
		w, head := &rec.Measurements[i], r.Below(256)
		if w.Discard = wordOf(r, discards, head&discardBits); head&hasHealth != 0 {
			w.Health = readWord(r, discards)
			r.Require(w.Health != "")
		}
		if w.hasDisc = head&hasDisc != 0; w.hasDisc {
			w.errorKm = r.Decimal()
		}
		var report wire.Report
		switch form := byte(head & formBits); form {
		case wholeReport:
			w.Report = r.Bytes()
			form, report = rec.formOf(i, last)
			r.Require(form == wholeReport)
		case sameAddress, newAddress:
			report = rec.readUsualReport(r, i, form, last)
			start := len(rebuilt)
			rebuilt, last = report.Append(rebuilt), report.Addr
			w.Report = rebuilt[start:len(rebuilt):len(rebuilt)]
		}
		if w.hasDisc {
			w.RadiusKm = judge.RadiusKm(report.RTT, rec.Challenge.Speed, w.errorKm)
		}
	}
}

func (rec *Record) readUsualReport(r *codec.Reader, i int, form byte, last netip.Addr) wire.Report {
	micros, addr := r.Uvarint(), last
	if form == newAddress {
		addr, _ = netip.AddrFromSlice(r.Bytes())
		r.Require(addr != last && !addr.Is4In6())
	}
	var signature [sig.Size]byte
	r.Fill(signature[:])
	var carried *wire.Carried
	if rec.carries {
		carried = readParts(r)
	}
	name := rec.Challenge.Picks[i].Verifier
	r.Require(micros <= uint64(wire.MaxRTT/time.Microsecond) && addr.IsValid() && name != "" && len(name) <= wire.MaxName)
	return rec.usualReport(i, time.Duration(micros)*time.Microsecond, addr, &signature, carried)
}
