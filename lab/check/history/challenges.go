package history

import (
	"hash/fnv"
	"slices"
)

// A challengeSet knows every challenge of a run by a hash of 8 bytes. It is only added to until it is sealed, and only
// asked afterwards. It is in parts so that growing copies little.
//
// It misses no repeat. Among 65 million challenges, two have the same hash in one run of 9,000, which then fails wrongly.
type challengeSet [256][]uint64

func (s *challengeSet) add(challenge string) {
	hash := hashOf(challenge)
	s[byte(hash)] = append(s[byte(hash)], hash)
}

// seal returns the hashes that were added again.
func (s *challengeSet) seal() (repeats []uint64) {
	for _, part := range s {
		slices.Sort(part)
		for i := 1; i < len(part); i++ {
			if part[i] == part[i-1] {
				repeats = append(repeats, part[i])
			}
		}
	}
	return repeats
}

func (s *challengeSet) has(challenge string) bool {
	hash := hashOf(challenge)
	_, found := slices.BinarySearch(s[byte(hash)], hash)
	return found
}

func hashOf(challenge string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(challenge))
	return hash.Sum64()
}
