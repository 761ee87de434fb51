package entry

import "regioncheck/internal/base/codec"

// A View is the membership as some replica has applied it, and the history that it had reached.
// Versions of the membership are used again after a restore or a force, so only views can be ordered.
type View struct {
	History History
	Membership
}

// After reports whether v is newer than other.
func (v View) After(other View) bool {
	return v.History.Replaces(other.History) || !other.History.Replaces(v.History) && v.Version > other.Version
}

// Same reports whether two views are of one history and version.
func (v View) Same(other View) bool { return v.History == other.History && v.Version == other.Version }

// Append appends the view's encoding.
func (v View) Append(b []byte) []byte {
	return v.Membership.Append(codec.AppendUvarints(b, uint64(v.History)))
}

// ReadView reads what Append wrote.
func ReadView(r *codec.Reader) View {
	return View{History: History(r.Uvarint()), Membership: ReadMembership(r)}
}
