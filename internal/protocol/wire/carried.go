package wire

import (
	"crypto/sha256"

	"golang.org/x/crypto/cryptobyte"

	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/dataproof"
)

const (
	// MaxTogether is how many Unchecked reports can share a signature. Each doubling adds a hash to every one of them.
	MaxTogether = 1 << maxPath
	maxPath     = 3
	// maxCarried is the length of the longest Carried.
	maxCarried = 2*(len(Nonce{})+sig.Size) + 1 + maxPath*dataproof.HashSize
	// MaxReply is the length of the longest report's packet. Only an address that has answered a probe is sent more than MaxPacket.
	MaxReply = HeaderSize + MaxReport + maxCarried
)

// Carried is what an Unchecked report has in place of its verifier's word that the answers were valid. If both are, the
// round trip is the very one that the verifier would have measured by checking them.
type Carried struct {
	// Answers are the exchange's two fastest.
	Answers [2]Answer
	// The report is the leaf with the number place, in a tree of last+1 whose root is signed. The tree is of package dataproof's kind.
	place, last uint8
	path        [maxPath * dataproof.HashSize]byte
}

// Answer is a probe's nonce, and the signature in the first packet that repeated it.
type Answer struct {
	Nonce     Nonce
	Signature [sig.Size]byte
}

// Append appends the answers, a byte with the leaf's number and the last leaf's, and the path.
func (c *Carried) Append(b []byte) []byte {
	return append(append(c.appendAnswers(b), c.place<<maxPath|c.last), c.usedPath()...)
}

// ReadCarried reads what Append wrote at the start of b, and returns its length. It returns nil if there is no such thing.
func ReadCarried(b []byte) (_ *Carried, size int) {
	c, s := new(Carried), cryptobyte.String(b)
	for i := range c.Answers {
		if !s.CopyBytes(c.Answers[i].Nonce[:]) || !s.CopyBytes(c.Answers[i].Signature[:]) {
			return nil, 0
		}
	}
	if !s.ReadUint8(&c.place) {
		return nil, 0
	}
	c.place, c.last = c.place>>maxPath, c.place%MaxTogether
	if c.place > c.last || c.Answers[0].Nonce == c.Answers[1].Nonce || !s.CopyBytes(c.usedPath()) {
		return nil, 0
	}
	return c, len(b) - len(s)
}

func (c *Carried) appendAnswers(b []byte) []byte {
	for i := range c.Answers {
		b = append(append(b, c.Answers[i].Nonce[:]...), c.Answers[i].Signature[:]...)
	}
	return b
}

// tree has no root yet.
func (c *Carried) tree() dataproof.Commitment {
	return dataproof.Commitment{Blocks: uint64(c.last) + 1}
}

func (c *Carried) usedPath() []byte {
	size := 0
	for range c.tree().Siblings(uint64(c.place)) {
		size += dataproof.HashSize
	}
	return c.path[:size]
}

// Leaf returns the hash of all that an Unchecked report says.
func (r *Report) Leaf(challenge ChallengeID, subject sig.PublicKey) dataproof.Hash {
	b := make([]byte, 1, 1+len(challenge)+len(subject)+MaxReport+maxCarried) // A leaf begins with a zero, and a node with a one.
	sum := sha256.Sum256(r.Carried.appendAnswers(r.appendBody(append(append(b, challenge[:]...), subject[:]...))))
	return dataproof.Hash(sum[:])
}

// AppendTogether appends the one message that stands for up to MaxTogether reports, and gives each its path. It overwrites the leaves.
func AppendTogether(b []byte, leaves []dataproof.Hash, reports []*Carried) []byte {
	var levels [maxPath][MaxTogether]dataproof.Hash
	for height := 0; len(leaves) > 1; height++ {
		copy(levels[height][:], leaves)
		leaves = dataproof.Fold(leaves)
	}
	tree := dataproof.Commitment{Root: leaves[0], Blocks: uint64(len(reports))}
	for place, c := range reports {
		*c = Carried{Answers: c.Answers, place: uint8(place), last: uint8(len(reports) - 1)}
		path := c.path[:0]
		for height, position := range tree.Siblings(uint64(place)) {
			path = append(path, levels[height][position][:]...)
		}
	}
	return appendRoot(b, tree)
}

// appendSigned appends the message that stands for the leaf, if the path is true.
func (c *Carried) appendSigned(b []byte, leaf dataproof.Hash) []byte {
	tree := c.tree()
	tree.Root, _ = tree.Climb(leaf, uint64(c.place), c.usedPath()) // which has the right length
	return appendRoot(b, tree)
}

// appendRoot has a context of its own, so that the signature can never pass for that of a report whose answers were checked.
func appendRoot(b []byte, tree dataproof.Commitment) []byte {
	return tree.Append(append(b, "regioncheck unchecked reports v1\x00"...))
}
