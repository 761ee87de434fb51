package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

func TestADummyIsNoLoss(t *testing.T) {
	command := entry.Command{Kind: entry.KindSave}
	for _, p := range []entry.Proposal{entry.Dummy(9), {Tenant: "north"}, entry.Dummy(0)} {
		command.Payload = p.Append(command.Payload)
	}
	require.Equal(t, 1, countSaves([]*raftpb.Entry{{Data: command.Append(nil)}}))
}
