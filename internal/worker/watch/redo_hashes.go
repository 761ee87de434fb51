package watch

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
)

// A listedHash stands for something of a server in the lists, which must not name it.
type listedHash [12]byte

func (h listedHash) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, h[:]), nil
}

func (h *listedHash) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(h) {
		return fmt.Errorf("%.20q is not a hash", text)
	}
	*h = listedHash(decoded)
	return nil
}

func hashOf(tenant, name, detail string) listedHash {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", tenant, name, detail))
	return listedHash(sum[:len(listedHash{})])
}

// termsHash covers all that a tenant says of a server, except its key.
func termsHash(tenant string, s *server) listedHash {
	terms, _ := json.Marshal([]any{s.Placement, s.Data}) // They are stored as JSON.
	return hashOf(tenant, s.Name, string(terms))
}

// A hashSet is stored as its hashes, one after another, in base64.
type hashSet map[listedHash]bool

func (set hashSet) MarshalText() ([]byte, error) {
	var joined []byte
	for _, hash := range slices.SortedFunc(maps.Keys(set), func(a, b listedHash) int { return bytes.Compare(a[:], b[:]) }) {
		joined = append(joined, hash[:]...)
	}
	return base64.StdEncoding.AppendEncode(nil, joined), nil
}

func (set *hashSet) UnmarshalText(text []byte) error {
	joined, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(joined)%len(listedHash{}) != 0 {
		return fmt.Errorf("%.20q is not a list of hashes", text)
	}
	*set = hashSet{}
	for hash := range slices.Chunk(joined, len(listedHash{})) {
		(*set)[listedHash(hash)] = true
	}
	return nil
}
