package entry

import "fmt"

// GivenUpKey is the entry of the catalog that says that the ledger has given up another log, and has kept its history. That log's
// revisions may be in lists, cursors and copies. So a Txn that puts this key makes them jump, to where a restore's would.
const GivenUpKey = "givenup/"

// GivenUpKV returns that entry, for the turn of the archive's claim in which the log was given up.
func GivenUpKV(turn uint64) KV {
	return KV{Key: GivenUpKey, Value: fmt.Appendf([]byte{1}, "%d", turn)}
}
