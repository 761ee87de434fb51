package pack

import (
	"encoding/binary"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
)

// Most of a record is signatures, which no compressor shortens, and most of the rest is the same in many records. So a
// record is stored as a list of pieces, and only a few of its bytes are compressed. Joining them needs no layout.
//
// colPieces has a varint for each piece, with its kind in the low bits and its size above them, and a zero after each record.
type pieceKind uint8

const (
	// randomPiece is in colRandom, as it is.
	randomPiece pieceKind = iota
	// textPiece is in colText.
	textPiece
	// commonPiece is in colText too, and joins the block's list of common pieces.
	commonPiece
	// repeatedPiece has its place in that list in place of a size.
	repeatedPiece

	pieceKindBits = 2
)

// A piece of a record goes from the last one to before an offset.
type piece struct {
	end  int
	kind pieceKind
}

// A cutter stores the records of one block as pieces.
type cutter struct{ common map[string]int }

func (c *cutter) cut(out *[columns][]byte, body []byte, pieces []piece) {
	var start int
	for _, p := range pieces {
		content, kind, n := body[start:p.end], p.kind, p.end-start
		if start = p.end; n == 0 {
			continue
		}
		if kind == commonPiece {
			if place, known := c.common[string(content)]; known {
				kind, n = repeatedPiece, place
			} else {
				c.common[string(content)] = len(c.common)
			}
		}
		switch kind {
		case randomPiece:
			out[colRandom] = append(out[colRandom], content...)
		case textPiece, commonPiece:
			out[colText] = append(out[colText], content...)
		case repeatedPiece:
		}
		out[colPieces] = binary.AppendUvarint(out[colPieces], uint64(n)<<pieceKindBits|uint64(kind))
	}
	out[colPieces] = append(out[colPieces], 0)
}

// A joiner reads what a cutter wrote. Its records share large allocations.
type joiner struct {
	common [][]byte
	joined []byte
}

func (j *joiner) join(in *[columns]codec.Reader) []byte {
	const usualBytes, sharedBytes = 1 << 10, 32 << 10
	body := j.joined[len(j.joined):]
	if cap(body) < usualBytes {
		body = make([]byte, 0, sharedBytes)
	}
	for list := &in[colPieces]; ; {
		code := list.Uvarint()
		if code == 0 {
			j.joined = body
			return body[:len(body):len(body)]
		}
		var content []byte
		switch kind, n := pieceKind(code%(1<<pieceKindBits)), code>>pieceKindBits; {
		case kind == randomPiece:
			content = in[colRandom].Take(n)
		case kind != repeatedPiece:
			if content = in[colText].Take(n); kind == commonPiece {
				j.common = append(j.common, content)
			}
		case n < uint64(len(j.common)):
			content = j.common[n]
		}
		body = append(body, content...)
		list.Require(len(content) > 0 && len(body) <= entry.MaxBody)
	}
}
