package pack_test

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
)

// endless has more versions than can be listed in time.
type endless struct{ *packtest.Archive }

func (e endless) Earlier(ctx context.Context, name string) ([]pack.Version, error) {
	some, _ := e.Archive.Earlier(ctx, name)
	<-ctx.Done()
	return some, ctx.Err()
}

func (e endless) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return e.Archive.Put(ctx, name, content, size)
}

func TestTheHolderIsWrittenHoweverManyVersionsItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive := &packtest.Archive{Versioned: true}
		archive.Locked.Store(true)
		for range 200 {
			require.NoError(t, pack.Holder{Founding: 1}.Write(t.Context(), archive))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.NoError(t, pack.Holder{Founding: 1, Epoch: 2}.Write(ctx, endless{archive}))
		holder, err := pack.ReadHolder(ctx, archive)
		require.NoError(t, err)
		require.Equal(t, pack.Holder{Version: 1, Founding: 1, Epoch: 2, Seldom: true}, holder)
	})
}

func TestAListingThatFindsNothingInTimeIsNoShortOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive := new(packtest.Archive)
		require.NoError(t, pack.Holder{Founding: 1}.Write(t.Context(), endless{archive}))
		holder, err := pack.ReadHolder(t.Context(), archive)
		require.NoError(t, err)
		require.True(t, holder.Seldom)
	})
}
