// Package rpc is the protocol in which coordinators and replicas talk to a
// replica: numbered requests and replies over one mutual TLS connection, on
// which the replica also sends an announcement many times a second.
package rpc

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/pki/identity"
)

// A frame is a version (1), a kind (1), a request's number (8), the lengths of its marks (2)
// and its payload (4), the marks and the payload.
const (
	// protocolOffset plus the cluster version that the sender knows to be active is a frame's version. So the version
	// spreads with the first frame, and a node that does not support it hangs up before it has taken any part.
	protocolOffset = 5
	headerSize     = 16
	// MaxMarks bounds a frame's marks, so that their length fits.
	MaxMarks = 1024
	// maxPayload admits the largest Txn with a page of other things around it.
	maxPayload = entry.MaxTxn + 16<<20

	// record is the most that one TLS record holds.
	record = 16 << 10

	writeTimeout = 10 * time.Second
)

// A Kind says what a frame holds.
type Kind byte

// Frames from a replica.
const (
	KindAnnouncement Kind = 1
	KindReply        Kind = 2
	KindError        Kind = 3
)

// Frames to a replica. KindPeer, KindAppend and KindCancel get no reply. KindCancel has the number of a read. KindAppend
// is a KindPeer that must keep its order. Its number is its session's, in the high half, and its place in that session.
const (
	KindPeer         Kind = 16
	KindSave         Kind = 17
	KindFind         Kind = 18
	KindHead         Kind = 19
	KindRead         Kind = 20
	KindTxn          Kind = 21
	KindChanges      Kind = 22
	KindStatus       Kind = 23
	KindAddMember    Kind = 24
	KindRemoveMember Kind = 25
	KindEntries      Kind = 27
	KindApplied      Kind = 28
	KindLatest       Kind = 29
	KindEntriesAfter Kind = 30
	KindPing         Kind = 31
	KindReport       Kind = 32
	KindPrefer       Kind = 33
	KindAttend       Kind = 35
	KindAppend       Kind = 36
	KindForce        Kind = 37 // Up to release 0.6.0 it was 26, and took effect with no guards.
	KindScan         Kind = 40
	KindProve        Kind = 41
	KindCancel       Kind = 42
	KindChunk        Kind = 50
	KindMarks        Kind = 60
	KindErasures     Kind = 61
	KindTime         Kind = 62
	KindRaiseVersion Kind = 63
	KindPassOn       Kind = 70
	KindCheckIn      Kind = 80 // 81 is not to be used again.
	KindAwaitArchive Kind = 115
	KindDropArchive  Kind = 116
	KindClaim        Kind = 110
)

// Relayed is added to the kind of a coordinator's request that a follower is to pass on to the leader.
const Relayed Kind = 128

// Bulk reports whether requests of this kind, or their replies, can be so large that saves should not queue behind them.
func (k Kind) Bulk() bool {
	k &^= Relayed
	return k == KindRead || k == KindLatest || k == KindTxn || k == KindChanges || k == KindScan || k == KindProve
}

// Reads reports whether requests of this kind change nothing, and may be long, so that they end when their caller leaves.
func (k Kind) Reads() bool {
	k &^= Relayed
	return k == KindFind || k.Bulk() && k != KindTxn
}

// Owed follows the id in a request of KindFind whose reply finishes a check.
const Owed = 1

// A Frame is one message.
type Frame struct {
	Kind Kind
	ID   uint64
	// Marks of a request are commands that the ledger must have. A reply has one, at or past
	// all that it shows, if the request was carried out. A second names the entry of the list of coordinators.
	Marks   []entry.Mark
	Payload []byte
}

// A Conn carries frames. One goroutine may read while any number write.
//
// Nothing is compressed. Tenants share a connection, so the sizes of compressed packets would tell one what another saves.
type Conn struct {
	conn   net.Conn
	reader *bufio.Reader
	known  *version.Known

	mu      sync.Mutex
	buffer  *bufio.Writer
	pace    pace
	renewal renewal

	queueMu sync.Mutex
	// urgent frames overtake the backlog, so that heartbeats, votes and claims wait only for the socket.
	urgent []Frame
	// backlog is the session's, while this connection is one that takes from it.
	backlog *backlog
	queued  chan struct{} // wakes Drain
	// isLane is set before Drain starts.
	isLane bool
}

// NewConn frames a connection. If patience is not zero, a read fails after so long without a byte.
// The two ends tell each other the cluster version that they know.
func NewConn(conn net.Conn, patience time.Duration, known *version.Known) *Conn {
	limitResending(conn)
	widenWindow(conn)
	return &Conn{
		conn: conn, known: known, queued: make(chan struct{}, 1),
		reader: bufio.NewReader(impatient{conn, patience}), buffer: bufio.NewWriterSize(conn, record),
	}
}

type impatient struct {
	conn     net.Conn
	patience time.Duration
}

func (r impatient) Read(b []byte) (int, error) {
	if r.patience > 0 {
		_ = r.conn.SetReadDeadline(time.Now().Add(r.patience)) // fails only once Read will too
	}
	return r.conn.Read(b)
}

// Read returns the next frame, whose payload is the caller's to keep.
func (c *Conn) Read() (Frame, error) { return readFrame(c.reader, c.known) }

// An OtherVersionError says that the peer speaks a version of the protocol that this program does not.
type OtherVersionError struct{ Version byte }

func (e OtherVersionError) Error() string { return e.Unwrap().Error() }

// Unwrap returns a version.TooOldError if the peer's version is a later one, and otherwise a version.UnfinishedError.
func (e OtherVersionError) Unwrap() error {
	return cmp.Or(e.cluster().Check(), e.cluster().CheckFloor())
}

// cluster takes a protocol from before cluster versions for the first of those.
func (e OtherVersionError) cluster() version.Cluster {
	return max(version.Cluster(max(e.Version, protocolOffset)-protocolOffset), version.V1)
}

// versionOf reads the version from the first byte of a frame. Version 4 sent a Zstandard stream, whose first byte is fixed.
func versionOf(first byte) byte {
	const zstdMagic = 0x28
	if first == zstdMagic {
		return 4
	}
	return first
}

func readFrame(r io.Reader, known *version.Known) (Frame, error) {
	var h [headerSize]byte
	if _, err := io.ReadFull(r, h[:]); err != nil {
		return Frame{}, err
	}
	marks, size := int(binary.BigEndian.Uint16(h[10:])), binary.BigEndian.Uint32(h[12:])
	protocol := versionOf(h[0])
	active := version.Cluster(protocol - protocolOffset)
	switch {
	case active < version.V1 || active > version.Newest:
		return Frame{}, OtherVersionError{protocol}
	case size > maxPayload:
		return Frame{}, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, maxPayload)
	}
	known.Hear(active)
	body := make([]byte, marks+int(size))
	if _, err := io.ReadFull(r, body); err != nil {
		return Frame{}, err
	}
	f := Frame{Kind: Kind(h[1]), ID: binary.BigEndian.Uint64(h[2:]), Payload: body[marks:]}
	if marks == 0 {
		return f, nil
	}
	list := codec.NewReader(body[:marks])
	f.Marks = entry.ReadMarks(&list)
	list.Require(len(f.Marks) > 0)
	return f, list.Close()
}

// appendHeader appends all of the frame but its payload.
func (f Frame) appendHeader(b []byte, active version.Cluster) []byte {
	var marks []byte
	if len(f.Marks) > 0 {
		marks = entry.AppendMarks(nil, f.Marks)
	}
	b = binary.BigEndian.AppendUint64(append(b, byte(active+protocolOffset), byte(f.Kind)), f.ID)
	b = binary.BigEndian.AppendUint16(b, uint16(len(marks)))
	return append(binary.BigEndian.AppendUint32(b, uint32(len(f.Payload))), marks...)
}

// Write sends frames. After an error the connection is closed.
func (c *Conn) Write(frames ...Frame) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // fails only once Write will too
	if c.renewal.due(time.Now(), func() path { return pathOf(c.conn) }) {
		renewBBR(c.conn)
	}
	return c.endAfter(identity.Gather(c.conn, func() error {
		for _, f := range frames {
			// The buffer keeps its first error for Flush.
			_, _ = c.buffer.Write(f.appendHeader(c.buffer.AvailableBuffer(), c.known.Active()))
			_, _ = c.buffer.Write(f.Payload)
		}
		return c.buffer.Flush()
	}))
}

// endAfter closes the connection if a write has failed.
func (c *Conn) endAfter(err error) error {
	if err != nil {
		return errors.Join(err, HangUp(c.conn))
	}
	return nil
}

// HangUp ends a connection at once. A TLS goodbye could wait for seconds on a frozen peer.
func HangUp(conn net.Conn) error {
	if secured, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return secured.NetConn().Close()
	}
	return conn.Close()
}
