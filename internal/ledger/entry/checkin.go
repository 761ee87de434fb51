package entry

import "regioncheck/internal/base/codec"

// A CheckIn is a coordinator's request for the leader's mark.
type CheckIn struct{ Name string }

// Append appends the request's encoding. Only a leader of release 0.8.0 reads it, and wants four numbers after the name.
func (c CheckIn) Append(b []byte) []byte {
	return codec.AppendUvarints(codec.AppendBytes(b, c.Name), 0, 0, 0, 0)
}
