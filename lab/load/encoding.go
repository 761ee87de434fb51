package load

// This file has the form in which jobs go to a line, and in which what they earned comes back.

import (
	"encoding/binary"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/load/cheat"
	"regioncheck/lab/load/keys"
)

// appendTo leaves out what the order itself carries.
func (j job) appendTo(b []byte) []byte {
	b = codec.AppendBytes(codec.AppendBytes(codec.AppendUvarints(b, j.Seed, uint64(j.Key.Form)), j.Key.Secret), j.Key.Public)
	b = codec.AppendList(codec.AppendList(b, j.Reads.Near, appendDuration), j.Reads.Far, appendDuration)
	c := j.Cheater
	if b = codec.AppendBool(b, c == nil); c == nil {
		return j.Path.Append(b)
	}
	b = link.AppendPoint(link.AppendPoint(codec.AppendBytes(codec.AppendBytes(b, c.Kind), c.Region), c.Position), c.Disguise)
	return c.Own.Append(codec.AppendList(codec.AppendFloat(b, c.Slow), c.Stolen, codec.AppendBytes))
}

// readJob returns a job that shares memory with b.
func readJob(b []byte) (job, error) {
	r := codec.NewReader(b)
	duration := func() time.Duration { return time.Duration(r.Uvarint()) }
	j := job{
		Seed: r.Uvarint(), Key: keys.Pair{Form: sig.Form(r.Uvarint()), Secret: r.Bytes(), Public: r.Bytes()},
		Reads: Reads{codec.List(&r, duration), codec.List(&r, duration)},
	}
	if r.Bool() {
		j.Path = new(link.ReadPath(&r))
	} else {
		j.Cheater = &cheat.Cheater{
			Kind: string(r.Bytes()), Region: string(r.Bytes()), Position: link.ReadPoint(&r), Disguise: link.ReadPoint(&r),
			Slow: r.Float(), Stolen: codec.List(&r, r.Bytes), Own: link.ReadPath(&r),
		}
	}
	return j, r.Close()
}

func appendDuration(b []byte, d time.Duration) []byte { return binary.AppendUvarint(b, uint64(d)) }

func appendFloats(b []byte, numbers ...float64) []byte {
	for _, f := range numbers {
		b = codec.AppendFloat(b, f)
	}
	return b
}

// appendTo has what a line knows.
func (m *measured) appendTo(b []byte, fleet *link.Fleet) []byte {
	b = appendDuration(appendFloats(b, m.FlightMs, m.QueuedMs, m.VerifierMs, m.ProverMs), m.Took)
	b = codec.AppendList(b, m.Submissions, func(b []byte, s api.Submission) []byte {
		return codec.AppendList(codec.AppendBytes(b, s.Token), s.Reports, codec.AppendBytes)
	})
	b = codec.AppendList(b, m.Links, func(b []byte, l history.Link) []byte {
		return appendFloats(fleet.AppendID(b, l.Verifier), l.InjectedUs, l.LateUs, l.ProbeMs, l.ReportMs)
	})
	return codec.AppendList(b, m.Copies, link.AppendPoint)
}

// readMeasured returns reports that share memory with b.
func readMeasured(b []byte, fleet *link.Fleet) (measured, error) {
	r := codec.NewReader(b)
	m := measured{FlightMs: r.Float(), QueuedMs: r.Float(), VerifierMs: r.Float(), ProverMs: r.Float(), Took: time.Duration(r.Uvarint())}
	m.Submissions = codec.List(&r, func() api.Submission {
		return api.Submission{Token: string(r.Bytes()), Reports: codec.List(&r, r.Bytes)}
	})
	m.Links = codec.List(&r, func() history.Link {
		return history.Link{Verifier: fleet.ReadID(&r), InjectedUs: r.Float(), LateUs: r.Float(), ProbeMs: r.Float(), ReportMs: r.Float()}
	})
	m.Copies = codec.List(&r, func() geo.Point { return link.ReadPoint(&r) })
	r.Require(len(m.Submissions) > 0)
	return m, r.Close()
}
