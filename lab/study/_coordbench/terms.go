package main

import (
	"regioncheck/internal/base/codec"
	"regioncheck/internal/protocol/challenge"
)

// termsIn reads what lies between a token's key id and its tag, in the format of 0.3.0 or of later releases.
func termsIn(contents []byte) challenge.Challenge {
	if contents[0] == 4 {
		r := codec.NewReader(contents[1:])
		contents = r.Bytes()
	}
	return must(challenge.Decode(contents))
}
