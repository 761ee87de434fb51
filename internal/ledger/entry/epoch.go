package entry

import (
	"encoding/binary"

	"regioncheck/internal/base/codec"
)

// An Epoch is the payload of a command that starts one. The command's time is the epoch's first.
type Epoch struct {
	// ID is random.
	ID uint64
	// LastMs is what the previous epoch's time had reached at that instant, if Measured is set. KindEpochV1 has neither.
	LastMs   int64
	Measured bool
	// AfterLoss says that the log may have lost verdicts, whose numbers must not be given again. KindEpochV1 does not say.
	AfterLoss bool
	// Unconfirmed is set by a force or a restore that keeps the command for its step. The epoch is then already over.
	Unconfirmed bool
}

// Append appends the payload of a command of that kind.
func (e Epoch) Append(b []byte, kind Kind) []byte {
	b = binary.BigEndian.AppendUint64(b, e.ID)
	if kind == KindEpochV1 {
		return b
	}
	b = codec.AppendBool(binary.BigEndian.AppendUint64(b, uint64(e.LastMs)), e.Measured)
	return codec.AppendBool(codec.AppendBool(b, e.AfterLoss), e.Unconfirmed)
}

// DecodeEpoch reads the payload of a command that starts an epoch.
func DecodeEpoch(c Command) (Epoch, error) {
	r := codec.NewReader(c.Payload)
	e := Epoch{ID: r.Uint64()}
	if c.Kind != KindEpochV1 {
		e.LastMs = int64(r.Uint64())
		e.Measured = r.Bool()
		e.AfterLoss = r.Bool()
		e.Unconfirmed = r.Bool()
	}
	return e, r.Close()
}
