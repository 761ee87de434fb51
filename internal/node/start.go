package node

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"

	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/pki/keyfile"
)

// startFile holds the random name of the node's last run, so that every run changes the credentials folder.
const startFile = "last-start"

// noteStart describes the folder as the node has found it, and then leaves its trace there. The notes tell apart two
// snapshots of one run, and the certificate tells a node from a successor of its name.
func (n *node) noteStart() enrol.Start {
	found := sha256.New()
	found.Write(n.id.Certificate().Raw)
	for _, name := range []string{startFile, ledger.MarksFile, replica.ProgressFile} {
		content, _ := os.ReadFile(filepath.Join(n.Credentials, name)) // A node need not have each.
		found.Write(content)
	}
	start := enrol.Start{Run: rand.Text(), Found: hex.EncodeToString(found.Sum(nil)[:16])}
	if err := keyfile.Write(filepath.Join(n.Credentials, startFile), []byte(start.Run+"\n")); err != nil {
		n.Log.Error("cannot write to the credentials folder", "error", err)
	}
	return start
}
