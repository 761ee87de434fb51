package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
)

func TestACoordinatorUsesNoDateFromTheFuture(t *testing.T) {
	client := ledgertest.Start(t, 1).Client()
	txn := ledger.Txn{Put: []ledger.KV{{Key: "a"}}}
	sound := datedLedger{client, func(dateMs int64) (int64, error) { return dateMs, nil }}
	_, err := sound.Txn(t.Context(), txn)
	require.NoError(t, err)

	theirs := time.Now().AddDate(0, -1, 0).UnixMilli()
	ahead := datedLedger{client, func(int64) (int64, error) { return theirs, errors.New("a month ahead") }}
	require.Equal(t, theirs, ahead.NowMs())
	_, err = ahead.Head(t.Context(), "north")
	require.ErrorContains(t, err, "a month ahead")
	_, err = ahead.Txn(t.Context(), txn)
	require.ErrorContains(t, err, "clock is")

	behind := datedLedger{client, func(int64) (int64, error) { return time.Now().AddDate(0, 1, 0).UnixMilli(), nil }}
	_, err = behind.Txn(t.Context(), txn)
	require.ErrorContains(t, err, "clock is")
}
