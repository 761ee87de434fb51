package link

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"hash"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// The lab's browsers speak TLS 1.2 (RFCs 5246, 5077 and 7627) themselves, which is what a verifier gives to Chromium.
// The client of crypto/tls blocks, and costs twice what the verifier does, so that a run would measure the lab.
// This one believes any server and keeps nothing secret. A verifier does all its usual work.

// Kinds of record, and of handshake message.
const (
	changeCipherSpec = 20
	handshakeRecord  = 22
	applicationData  = 23

	clientHello       = 1
	serverHello       = 2
	newSessionTicket  = 4
	serverKeyExchange = 12
	serverHelloDone   = 14
	clientKeyExchange = 16
	finished          = 20

	recordHeader  = 5
	messageHeader = 4
	// sealedHeader is a record's header and the explicit part of its nonce.
	sealedHeader = recordHeader + 8
	randomSize   = 32
	secretSize   = 32
	// keySharesSize is what Chromium's hello spends on TLS 1.3's key shares. Padding takes their place.
	keySharesSize = 1258
)

// basePoints are the client's key shares. The shared secret is then the server's own share, and only the server multiplies.
var basePoints = func() map[tls.CurveID][]byte {
	one, _ := ecdh.P256().NewPrivateKey(append(make([]byte, secretSize-1), 1))
	return map[tls.CurveID][]byte{tls.CurveP256: one.PublicKey().Bytes(), tls.X25519: append([]byte{9}, make([]byte, secretSize-1)...)}
}()

// session is what a browser needs to resume a handshake.
type session struct{ ticket, master []byte }

// secured is a client's side of TLS. It takes whole records, and returns what is to be sent.
type secured struct {
	session
	transcript hash.Hash
	messages   []byte // the start of a handshake message
	random     []byte // the server's
	share      []byte // the server's
	curve      tls.CurveID
	ways       [2]protection
	// sealing says that the server has begun to protect its records, and proven that the client has sent its last message.
	sealing, proven bool
}

// list joins the parts behind their length.
func list(parts ...[]byte) []byte {
	all := slices.Concat(parts...)
	return append(binary.BigEndian.AppendUint16(make([]byte, 0, 2+len(all)), uint16(len(all))), all...)
}

// extensions are those of every hello.
var extensions = slices.Concat(
	[]byte{0, 10}, list(list([]byte{0, byte(tls.X25519), 0, byte(tls.CurveP256)})),
	[]byte{0, 11}, list([]byte{1, 0}), // uncompressed points
	[]byte{0, 13}, list(list([]byte{4, 3, 5, 3, 8, 4})), // ECDSA and RSA signatures
	[]byte{0, 16}, list(list([]byte("\x08http/1.1"))),
	[]byte{0, 21}, list(make([]byte, keySharesSize)),
	[]byte{0, 23}, list(), // the extended master secret
)

// hello returns the first record, which offers the session if there is one. The client's random is all zeros.
func (s *secured) hello(earlier session) []byte {
	s.session, s.transcript = earlier, sha256.New()
	return plainRecord(s.message(clientHello,
		[]byte{3, 3}, make([]byte, randomSize), []byte{32}, make([]byte, 32), // the version, random and session id
		list([]byte{0xc0, 0x2b, 0xc0, 0x2f}), []byte{1, 0}, // ECDHE with AES-128-GCM, and no compression
		list(extensions, []byte{0, 35}, list(earlier.ticket)),
	))
}

func (s *secured) message(kind byte, parts ...[]byte) []byte {
	message := append([]byte{kind, 0}, list(parts...)...)
	s.transcript.Write(message)
	return message
}

func plainRecord(message []byte) []byte {
	return append([]byte{handshakeRecord, 3, 3}, list(message)...)
}

// take reads a record. It returns any data in it, and the client's last flight once that is due.
func (s *secured) take(scratch, record []byte) (data, flight []byte, ok bool) {
	kind, content := record[0], record[recordHeader:]
	switch {
	case kind == changeCipherSpec:
		if s.sealing = true; !s.proven {
			s.rekey() // the session is resumed
		}
		return nil, nil, true
	case s.sealing:
		if content, ok = s.ways[inward].open(scratch, record); !ok || kind == applicationData {
			return content, nil, ok
		}
	}
	if kind != handshakeRecord {
		return nil, nil, false
	}
	s.messages = append(s.messages, content...)
	for len(s.messages) >= messageHeader {
		size := messageHeader + int(binary.BigEndian.Uint16(s.messages[2:]))
		if len(s.messages) < size {
			break
		}
		flight = append(flight, s.takeMessage(s.messages[:size])...)
		s.messages = s.messages[size:]
	}
	return nil, flight, true
}

// takeMessage skips what it cannot read. The verifier then refuses the client's last message.
func (s *secured) takeMessage(message []byte) (flight []byte) {
	s.transcript.Write(message)
	body := cryptobyte.String(message[messageHeader:])
	switch message[0] {
	case serverHello:
		_ = body.Skip(2) && body.ReadBytes(&s.random, randomSize)
	case serverKeyExchange:
		_ = body.Skip(1) && body.ReadUint16((*uint16)(&s.curve)) && body.ReadUint8LengthPrefixed((*cryptobyte.String)(&s.share))
	case newSessionTicket:
		_ = body.Skip(4) && body.ReadUint16LengthPrefixed((*cryptobyte.String)(&s.ticket))
	case serverHelloDone:
		point := basePoints[s.curve]
		flight = plainRecord(s.message(clientKeyExchange, []byte{byte(len(point))}, point))
		if len(s.share) > secretSize {
			s.share = s.share[1 : 1+secretSize] // the point's x
		}
		s.ticket, s.master = nil, expand(s.share, 48, []byte("extended master secret"), s.transcript.Sum(nil))
		s.rekey()
		return append(flight, s.prove()...)
	case finished:
		if !s.proven {
			return s.prove()
		}
	}
	return nil
}

func (s *secured) prove() []byte {
	s.proven = true
	proof := s.message(finished, expand(s.master, 12, []byte("client finished"), s.transcript.Sum(nil)))
	return append([]byte{changeCipherSpec, 3, 3, 0, 1, 1}, s.ways[outward].seal(append(make([]byte, sealedHeader), proof...), handshakeRecord)...)
}

func (s *secured) rekey() {
	keys := expand(s.master, 40, []byte("key expansion"), s.random, make([]byte, randomSize))
	s.ways[outward], s.ways[inward] = newProtection(keys[:16], keys[32:36]), newProtection(keys[16:32], keys[36:40])
}

// expand is TLS 1.2's pseudorandom function.
func expand(secret []byte, size int, parts ...[]byte) (out []byte) {
	mac, seed := hmac.New(sha256.New, secret), slices.Concat(parts...)
	for a := seed; len(out) < size; mac.Reset() {
		mac.Write(a)
		a = mac.Sum(nil)
		mac.Reset()
		mac.Write(a)
		mac.Write(seed)
		out = mac.Sum(out)
	}
	return out[:size]
}

// protection is one direction's.
type protection struct {
	aead    cipher.AEAD
	nonce   [12]byte
	extra   [13]byte
	records uint64
}

func newProtection(key, salt []byte) protection {
	block, _ := aes.NewCipher(key) // neither fails for a key of this size
	p := protection{}
	p.aead, _ = cipher.NewGCM(block)
	copy(p.nonce[:], salt)
	return p
}

// next returns the additional data of the next record.
func (p *protection) next(kind byte, size int) []byte {
	p.records++
	return binary.BigEndian.AppendUint16(append(binary.BigEndian.AppendUint64(p.extra[:0], p.records-1), kind, 3, 3), uint16(size))
}

// seal makes a record in place, of what follows the room for its sealedHeader.
func (p *protection) seal(b []byte, kind byte) []byte {
	binary.BigEndian.PutUint64(p.nonce[4:], p.records)
	header := binary.BigEndian.AppendUint16(append(b[:0], kind, 3, 3), uint16(len(b)-recordHeader+p.aead.Overhead()))
	return p.aead.Seal(append(header, p.nonce[4:]...), p.nonce[:], b[sealedHeader:], p.next(kind, len(b)-sealedHeader))
}

// open appends a record's content.
func (p *protection) open(into, record []byte) ([]byte, bool) {
	size := len(record) - sealedHeader - p.aead.Overhead()
	if size < 0 {
		return nil, false
	}
	copy(p.nonce[4:], record[recordHeader:])
	content, err := p.aead.Open(into, p.nonce[:], record[sealedHeader:], p.next(record[0], size))
	return content, err == nil
}

func recordSize(header []byte) int { return recordHeader + int(binary.BigEndian.Uint16(header[3:])) }
