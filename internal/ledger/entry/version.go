package entry

import (
	"fmt"
	"slices"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
)

// VersionKey is the entry of the catalog that shows the cluster version. Only a command of KindVersion writes it,
// and at version 1 there is none.
const VersionKey = "version/"

// VersionKV returns that entry: the first byte of any in the catalog, and the number as JSON.
func VersionKV(v version.Cluster) KV {
	return KV{Key: VersionKey, Value: fmt.Appendf([]byte{1}, "%d", v)}
}

// Writes reports whether the Txn puts or deletes a key.
func (t Txn) Writes(key string) bool {
	return slices.Contains(t.Delete, key) || slices.ContainsFunc(t.Put, func(kv KV) bool { return kv.Key == key })
}

// A Raise is the payload of KindVersion.
type Raise struct {
	To version.Cluster
	// Unconfirmed is set by a force or a restore that keeps the command.
	Unconfirmed bool
}

// Command returns the command that holds it.
func (r Raise) Command(timeMs int64) Command {
	return Command{Kind: KindVersion, TimeMs: timeMs, Payload: codec.AppendBool(codec.AppendUvarints(nil, uint64(r.To)), r.Unconfirmed)}
}

// DecodeRaise reads the payload of KindVersion.
func DecodeRaise(payload []byte) (Raise, error) {
	r := codec.NewReader(payload)
	raise := Raise{To: version.Cluster(r.Uvarint()), Unconfirmed: r.Bool()}
	return raise, r.Close()
}

// RaiseIn returns the Raise in an ordinary entry's data, which is zero if that is anything else.
func RaiseIn(data []byte) Raise {
	if len(data) < HeaderSize || Kind(data[0]) != KindVersion {
		return Raise{}
	}
	raise, _ := DecodeRaise(data[HeaderSize:]) // Applying it reports a failure.
	return raise
}
