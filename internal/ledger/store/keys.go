package store

import (
	"encoding/binary"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/disklog"
)

// The index's tables, each named by the first byte of its keys. None has a key for each verdict, since
// Pebble takes longer to insert a key than all else that a save needs.
const (
	tableApplied  = 'a' // nothing -> applied
	tableTrimmed  = 'b' // nothing -> the index of the snapshot whose rows have been deleted
	tableChange   = 'c' // log index -> the state after it, and its changes to the catalog's rows
	tableLayout   = 'd' // nothing -> indexLayout
	tableEpoch    = 'e' // log index at which an epoch starts -> nothing
	tableFlush    = 'f' // nothing -> nothing, to give a flush something to write
	tableSum      = 'g' // nothing -> the stateSum
	tableIDs      = 'i' // slot of issue, log index -> the ids, sequence numbers and tenants of that entry's verdicts
	tableKey      = 'k' // catalog key -> revision, and whether it is live
	tableEntry    = 'l' // log index -> step
	tableRevision = 'r' // revision, catalog key -> whether it is live, and the value
	tableSubjects = 's' // tenant, last sequence number -> the subjects' hashes of spanVerdicts verdicts
	tableTxn      = 't' // Txn id -> revision
	tableRun      = 'v' // tenant, last sequence number -> the run of its verdicts in one entry
)

// indexLayout changes with the layout of any table. An index of another is made again from the log, but for one of
// extendedLayout, whose rows are all still read.
const indexLayout, extendedLayout = 6, 5

func appendNumber(b []byte, n uint64) []byte { return binary.BigEndian.AppendUint64(b, n) }

// lastNumber reads the number that ends a key.
func lastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func numberKey(table byte, n uint64) []byte { return appendNumber([]byte{table}, n) }

// tenantKey is a key of tableRun or tableSubjects.
func tenantKey(b []byte, table byte, tenant string, seq uint64) []byte {
	return appendNumber(codec.AppendBytes(append(b, table), tenant), seq)
}

func appendPlace(b []byte, at disklog.Place) []byte {
	return appendNumber(b, uint64(at.Segment)<<32|uint64(at.Offset))
}

func readPlace(r *codec.Reader) disklog.Place {
	n := r.Uint64()
	return disklog.Place{Segment: uint32(n >> 32), Offset: uint32(n)}
}
