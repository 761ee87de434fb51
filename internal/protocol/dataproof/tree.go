package dataproof

import "crypto/sha256"

// Hash is a node of the tree: the first 192 bits of a SHA-256. The tree has the shape of RFC 9162's: the nodes of a
// level are paired from the left, and one that is left over moves up as it is.
type Hash [HashSize]byte

// Leaf returns a block's node.
func Leaf(block *Block) Hash {
	var b [1 + BlockSize]byte
	copy(b[1:], block[:])
	sum := sha256.Sum256(b[:])
	return Hash(sum[:])
}

func parent(left, right *Hash) Hash {
	b := [1 + 2*HashSize]byte{1}
	copy(b[1:], left[:])
	copy(b[1+HashSize:], right[:])
	sum := sha256.Sum256(b[:])
	return Hash(sum[:])
}

// Fold overwrites the front of a level with the level above, and returns that.
func Fold(level []Hash) []Hash {
	for i := 0; i < len(level); i += 2 {
		if i+1 < len(level) {
			level[i/2] = parent(&level[i], &level[i+1])
		} else {
			level[i/2] = level[i]
		}
	}
	return level[:(len(level)+1)/2]
}

// Siblings yields the height and the position of each node in a block's path, from the bottom.
func (c Commitment) Siblings(number uint64) func(yield func(height int, position uint64) bool) {
	return func(yield func(int, uint64) bool) {
		for height, last := 0, c.Blocks-1; last>>height > 0; height++ {
			if sibling := number>>height ^ 1; sibling <= last>>height && !yield(height, sibling) {
				return
			}
		}
	}
}

// Opens reports whether an opening, which is a block and then its path, is of the committed block with that number.
func (c Commitment) Opens(number uint64, opening []byte) bool {
	if len(opening) < BlockSize {
		return false
	}
	root, whole := c.Climb(Leaf((*Block)(opening)), number, opening[BlockSize:])
	return whole && root == c.Root
}

// Climb returns the root to which a path leads from the leaf with that number, and whether the path has the right length.
func (c Commitment) Climb(node Hash, number uint64, path []byte) (root Hash, whole bool) {
	for _, position := range c.Siblings(number) {
		if len(path) < HashSize {
			return root, false
		}
		if sibling := (*Hash)(path); position&1 == 0 {
			node = parent(sibling, &node)
		} else {
			node = parent(&node, sibling)
		}
		path = path[HashSize:]
	}
	return node, len(path) == 0
}
