package rpc

import (
	"encoding/binary"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/tree"
)

// EncodeProofQuery returns the request of KindProve.
func EncodeProofQuery(q entry.ProofQuery) []byte {
	return codec.AppendList(codec.AppendUvarints(codec.AppendBytes(nil, q.Tenant), q.Frontier, q.Size, q.Old), q.Seqs, binary.AppendUvarint)
}

// DecodeProofQuery reads what EncodeProofQuery wrote.
func DecodeProofQuery(payload []byte) (entry.ProofQuery, error) {
	r := codec.NewReader(payload)
	q := entry.ProofQuery{Tenant: string(r.Bytes()), Frontier: r.Uvarint(), Size: r.Uvarint(), Old: r.Uvarint(), Seqs: codec.List(&r, r.Uvarint)}
	return q, r.Close()
}

// EncodeProofs returns the reply to KindProve.
func EncodeProofs(p entry.Proofs) []byte {
	b := tree.AppendHashes(tree.AppendHashes(binary.AppendUvarint(nil, p.Frontier.Size), p.Frontier.Hashes), p.Consistency)
	return codec.AppendList(b, p.Inclusions, func(b []byte, i tree.Inclusion) []byte {
		return append(tree.AppendHashes(binary.AppendUvarint(b, i.Index), i.Hashes), i.Before[:]...)
	})
}

// DecodeProofs reads what EncodeProofs wrote.
func DecodeProofs(payload []byte) (entry.Proofs, error) {
	r := codec.NewReader(payload)
	p := entry.Proofs{Frontier: tree.Frontier{Size: r.Uvarint(), Hashes: tree.ReadHashes(&r)}, Consistency: tree.ReadHashes(&r)}
	p.Inclusions = codec.List(&r, func() tree.Inclusion {
		i := tree.Inclusion{Index: r.Uvarint(), Hashes: tree.ReadHashes(&r)}
		r.Fill(i.Before[:])
		return i
	})
	r.Require(p.Frontier.Valid())
	return p, r.Close()
}
