package watch

// A REJECTED holds until the server is confirmed. If that is under another border, it holds again when its own comes back.

import "slices"

// mostRejections is for how many borders a server's memory keeps one, beside its last.
const mostRejections = 4

// rejection is the last REJECTED under a border.
type rejection struct {
	In    [32]byte `json:"in"`
	AtMs  int64    `json:"at_ms"`
	Cited citation `json:"cited,omitzero"`
}

// reject makes a rejection its last, and keeps the one before if that was under another border.
func (m *memory) reject(next rejection) {
	if m.forgetRejection(next.In); m.RejectedIn != next.In && m.RejectedIn != [32]byte{} && m.OutsideMs+m.OverruledMs != 0 {
		m.Rejections = append(m.Rejections, rejection{m.RejectedIn, max(m.OutsideMs, m.OverruledMs), m.Rejection})
	}
	if len(m.Rejections) > mostRejections {
		m.DroppedMs, m.Rejections = max(m.DroppedMs, m.Rejections[0].AtMs), m.Rejections[1:]
	}
	m.OutsideMs, m.Rejection, m.RejectedIn, m.OverruledMs = next.AtMs, next.Cited, next.In, 0
}

// forgetRejection leaves the list of any copy of the memory as it is.
func (m *memory) forgetRejection(in [32]byte) {
	m.Rejections = slices.DeleteFunc(slices.Clone(m.Rejections), func(r rejection) bool { return r.In == in || r.AtMs == 0 })
}

// overrule takes in a confirmation under the border ConfirmedIn.
func (m *memory) overrule() {
	if m.OverruledMs = max(m.OverruledMs, m.OutsideMs); m.RejectedIn == m.ConfirmedIn || m.RejectedIn == [32]byte{} {
		m.OverruledMs = 0
	}
	m.OutsideMs = 0
	m.forgetRejection(m.ConfirmedIn)
}

// reinstate brings back the rejection under a border that is in force. One that was dropped may have been under any but that
// of its last confirmation.
func (m *memory) reinstate(s *server, b border) {
	switch i := slices.IndexFunc(m.Rejections, func(r rejection) bool { return r.In == b.hash && r.AtMs > m.OutsideMs }); {
	case m.OldFlagMs != 0:
	case m.OverruledMs != 0 && m.RejectedIn == b.hash:
		m.OutsideMs, m.OverruledMs = m.OverruledMs, 0
	case i >= 0:
		m.reject(m.Rejections[i])
	case m.OutsideMs == 0 && m.ConfirmedIn != b.hash && m.stands(m.DroppedMs, s, nil):
		m.OldFlagMs = m.DroppedMs
	}
}
