package pack

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/zstd"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/spare"
	"regioncheck/internal/protocol/chain"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/protocol/wire"
)

// A block ends after so many verdicts, or bytes of them.
const (
	blockVerdicts = 1024
	blockBytes    = 2 << 20
)

// How a verdict is stored.
const (
	kindWhole = iota
	kindSplit
	kindPieces
	// kindOwned is kindWhole for a redaction, followed by its owner.
	kindOwned
	kinds
)

// The options are valid, so neither call fails.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(min(spare.Cores, 4)), zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<20))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(4*blockBytes))
		return d
	})
)

// A Verdict is a saved verdict with the subject under which it is indexed.
type Verdict struct {
	entry.Saved
	Subject string
	// owner is set if it is redacted, and its block has commitments.
	owner *owner
}

// SubjectHash stands for its tenant and subject.
func (v *Verdict) SubjectHash() [32]byte { return entry.SubjectHash(v.Tenant, v.Subject) }

// Context returns that of its record. One that is redacted has none.
func (v *Verdict) Context() string {
	if o := (outline{pieces: make([]piece, 0, 32)}); o.read(v.Body) {
		return string(o.context)
	} else if rec, err := record.Decode(v.Body); err == nil {
		return rec.Challenge.Context
	}
	return ""
}

// idOf returns the id of the challenge of a record that is split: the time of issue, and a hash of the terms.
func idOf(body []byte) wire.ChallengeID {
	r := codec.NewReader(body)
	r.Below(256)
	terms := r.Bytes()
	issuedMs, _ := binary.Uvarint(terms[min(len(terms), 17):])
	return challengeID(issuedMs, terms)
}

// hashNames covers what the chain cannot vouch for, and is the same after a redaction: each id, region
// and outcome, and whether a record is indexed under another subject than its own.
func hashNames(verdicts []Verdict) [32]byte {
	var o outline
	b := make([]byte, 0, 48*len(verdicts))
	for i := range verdicts {
		v := &verdicts[i]
		if b = append(b, v.ID[:]...); o.read(v.Body) {
			b = appendNames(b, o.region, o.outcome, string(o.subject) != v.Subject)
		} else if rec, err := record.Decode(v.Body); err == nil {
			b = appendNames(b, rec.Challenge.Region, rec.Judgement.Outcome, rec.Challenge.Subject != v.Subject)
		} else {
			kept, redacted := redaction.Decode(v.Body)
			b = appendNames(b, kept.Region, kept.Outcome, redacted && v.Subject != "")
		}
	}
	return sha256.Sum256(b)
}

func appendNames[T string | []byte](b []byte, region T, outcome api.Outcome, misfiled bool) []byte {
	return codec.AppendBool(codec.AppendBytes(codec.AppendBytes(b, region), string(outcome)), misfiled)
}

// redactionOf returns what an erasure leaves of a body, with the region and outcome that hashNames finds in it.
func redactionOf(body []byte) redaction.Redaction {
	left := redaction.Of(body)
	if o := new(outline); o.read(body) {
		left.Region, left.Outcome = string(o.region), o.outcome
	}
	return left
}

// splitColumns keeps columns for the next block.
var splitColumns = sync.Pool{New: func() any { return new([columns][]byte) }}

func encodeBlock(verdicts []Verdict, polite courtesy) (encoded []byte) {
	out, _ := splitColumns.Get().(*[columns][]byte)
	defer splitColumns.Put(out)
	s := splitter{places: map[string]int{}, out: *out}
	c, last := cutter{common: make(map[string]int, 256)}, new(Verdict)
	var o outline
	for i := range verdicts {
		polite.before(i)
		v := &verdicts[i]
		s.out[colSeq] = binary.AppendUvarint(s.out[colSeq], v.Seq-last.Seq)
		s.out[colTime] = appendDifference(s.out[colTime], uint64(v.TimeMs), uint64(last.TimeMs))
		var kind byte
		switch last = v; {
		case o.read(v.Body) && o.id() == v.ID && string(o.subject) == v.Subject:
			kind = kindPieces
			c.cut(&s.out, v.Body, o.pieces)
		case idOf(v.Body) == v.ID && s.split(v.Body, v.Subject):
			kind = kindSplit
		default:
			kind = kindWhole
			s.out[colWhole] = codec.AppendBytes(codec.AppendBytes(append(s.out[colWhole], v.ID[:]...), v.Subject), v.Body)
			if v.owner != nil {
				kind = kindOwned
				s.out[colWhole] = append(append(s.out[colWhole], v.owner.commitment[:]...), v.owner.salt[:]...)
			}
		}
		s.out[colKind] = append(s.out[colKind], kind)
	}
	encoded = make([]byte, 0, len(s.out[colRandom])*5/4)
	for col, content := range s.out {
		if out[col] = content[:0]; col != colRandom {
			content = compressor().EncodeAll(content, nil)
		}
		encoded = codec.AppendBytes(encoded, content)
	}
	return encoded
}

// decode returns the block's verdicts, if they lead from its first hash of the chain to its last.
func (b *Block) decode(encoded []byte, polite courtesy) ([]Verdict, error) {
	s, parts := splitter{joining: true}, codec.NewReader(encoded)
	for col := range s.in {
		if col == colPieces && parts.Len() == 0 {
			break
		}
		content := parts.Bytes()
		if col != colRandom {
			var err error
			content, err = decompressor().DecodeAll(content, nil)
			parts.Require(err == nil)
		}
		s.in[col] = codec.NewReader(content)
	}
	verdicts := make([]Verdict, b.count)
	last := &Verdict{Saved: entry.Saved{Chain: b.before}}
	var j joiner
	var o outline
	var unchained bool // The chain alone vouches for all of a record that is not stored whole.
	for i := range verdicts {
		polite.before(i)
		v := &verdicts[i]
		v.Tenant, v.Seq, v.TimeMs = b.Tenant, last.Seq+s.in[colSeq].Uvarint(), int64(readDifference(&s.in[colTime], uint64(last.TimeMs)))
		switch whole, kind := &s.in[colWhole], s.in[colKind].Below(kinds); kind {
		case kindWhole, kindOwned:
			unchained = true
			whole.Fill(v.ID[:])
			v.Subject, v.Body = string(whole.Bytes()), whole.Bytes()
			if kind == kindOwned {
				v.owner = new(owner)
				whole.Fill(v.owner.commitment[:])
				whole.Fill(v.owner.salt[:])
			}
		case kindSplit:
			v.Body, v.Subject = s.join()
			v.ID, unchained = idOf(v.Body), unchained || v.Body[0] >= compactFormat
		case kindPieces:
			if v.Body = j.join(&s.in); !o.read(v.Body) {
				return nil, ErrAltered
			}
			v.ID, v.Subject = o.id(), string(o.subject)
		}
		v.Chain = chain.Next(last.Chain, v.Seq, v.TimeMs, redaction.BodyHash(v.Body))
		last = v
	}
	if parts.Close() != nil || last.Chain != b.chain || unchained && !b.hasNames(verdicts) {
		return nil, ErrAltered
	}
	return verdicts, nil
}
