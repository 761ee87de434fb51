package stamp

import (
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
)

// TestAStreamHasOnePath tries a real connection, but only a kernel with Multipath TCP can run it.
func TestAListenerDoesNotAskForMultipathTCP(t *testing.T) {
	var config net.ListenConfig
	config.SetMultipathTCP(true)
	assert.False(t, onePath(config).MultipathTCP())
}
