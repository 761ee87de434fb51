package rpc

import (
	"crypto/rand"
	"net"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
)

type counted struct {
	net.Conn
	read int
}

func (c *counted) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.read += n
	return n, err
}

func TestAFramesSizeOnTheLinkSaysNothingOfEarlierFrames(t *testing.T) {
	near, far := net.Pipe()
	require.NoError(t, far.SetDeadline(time.Now().Add(time.Minute)))
	link := &counted{Conn: far}
	client, replica := NewConn(near, time.Minute, new(version.Known)), NewConn(link, 0, new(version.Known))
	defer near.Close()
	for _, size := range []int{0, 1, 10_000, 1 << 20} {
		payload := make([]byte, size)
		rand.Read(payload)
		for id := range uint64(3) {
			sent, before := Frame{Kind: KindSave, ID: id, Payload: payload}, link.read
			go func() { assert.NoError(t, client.Write(sent)) }()
			got, err := replica.Read()
			require.NoError(t, err)
			require.Equal(t, sent, got)
			require.Equal(t, headerSize+size, link.read-before)
		}
	}
}

func TestAPeerOfAnotherReleaseIsNamedByItsVersion(t *testing.T) {
	compressor, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	noise := make([]byte, headerSize)
	rand.Read(noise)
	const later = byte(version.Newest+1) + protocolOffset
	for protocol, sent := range map[byte][]byte{
		3: append([]byte{3}, noise...), 4: compressor.EncodeAll(noise, nil), later: append([]byte{later}, noise...),
	} {
		near, far := net.Pipe()
		go func() { _, _ = near.Write(sent) }()
		_, err := NewConn(far, 0, new(version.Known)).Read()
		require.Equal(t, OtherVersionError{protocol}, err)
		require.NoError(t, near.Close())
	}
}
