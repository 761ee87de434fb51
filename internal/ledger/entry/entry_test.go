package entry

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMembershipChangesOnlyFromItsOwnVersion(t *testing.T) {
	first := Membership{}.After(Membership{}.With(Replica{Name: "a", Addr: "x:1"}).Entry(1, 1))
	require.Equal(t, Membership{Version: 1, At: Position{1, 1}, Replicas: []Replica{{Name: "a", Addr: "x:1"}}}, first)
	second := first.After(first.With(Replica{Name: "b", Learner: true}).Entry(2, 5))
	require.Equal(t, []string{"a"}, second.Voters())
	require.Equal(t, second, second.After(first.With(Replica{Name: "c"}).Entry(2, 6)), "made from an older membership")
	require.Equal(t, second, second.After(second.Without("a").Entry(2, 6)), "no voter would be left")
}

func FuzzProposal(f *testing.F) {
	f.Add((&Proposal{Tenant: "north", Subject: "ann", ExpiresMs: 5, Body: []byte("body")}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if p, size, err := NextProposal(b); err == nil {
			require.Equal(t, b[:size], p.Append(nil))
		}
	})
}

func FuzzTxn(f *testing.F) {
	f.Add(Txn{If: []Cond{{"a", 1}}, Put: []KV{{"b", []byte("c")}}, Delete: []string{"d"}}.Append(nil, TxnID{1}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if txn, id, err := DecodeTxn(b); err == nil {
			require.Equal(t, b, txn.Append(nil, id))
		}
	})
}
