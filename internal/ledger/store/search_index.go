package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/search"
)

// searchKind is the kind of the catalog's one entry with searchSettings. It has a version (1) and JSON.
const searchKind = "searchindex"

// searchSettings are what the ledger itself keeps of the search index.
type searchSettings struct {
	// Secret is zero until the index has been begun.
	Secret search.Secret `json:"secret"`
	// BegunIn is the archive and the history in which it was.
	BegunIn string `json:"begun_in"`
	// CaughtUp is set once it has covered the archive. Only replicas of 0.7.0 go by it: until then they believe a pack's own pages of subjects.
	CaughtUp bool `json:"caught_up,omitzero"`
}

// An appliedCatalog is the ledger's state and its catalog, as applied.
type appliedCatalog interface {
	Applied() *Applied
	eachOfKind(kind string, use func(entry.Entry) error) error
}

// A SearchIndex is what a replica knows of the search index in the archive. Readers, the Purger and the Indexer share it, from any
// goroutine. It changes nothing in the archive, and a view is only ever replaced by one from a later listing.
type SearchIndex struct {
	opts    *Options
	catalog appliedCatalog
	// view is set by whoever has the turn in looks.
	view  atomic.Pointer[search.View]
	looks looks
	// damaged has the ids of the segments in which a shard was found missing or altered, and damages counts them.
	damaged sync.Map
	damages atomic.Int64
}

func (si *SearchIndex) settings() (settings searchSettings, err error) {
	err = si.catalog.eachOfKind(searchKind, func(e entry.Entry) error {
		if len(e.Value) == 0 || e.Value[0] != 1 {
			return errors.New("the search index needs a newer version of this program")
		}
		return json.Unmarshal(e.Value[1:], &settings)
	})
	return settings, err
}

// look returns a view from a listing that began after the call.
func (si *SearchIndex) look(ctx context.Context) (*search.View, error) {
	err := si.looks.share(ctx, func(ctx context.Context) error {
		settings, err := si.settings()
		if err != nil {
			return err
		}
		view, err := settings.Secret.Look(ctx, si.opts.Archive, si.view.Load())
		if err == nil {
			si.view.Store(view)
		}
		return err
	})
	return si.view.Load(), err
}

// noteLostShard has a segment made again, unless it has merely been retired.
func (si *SearchIndex) noteLostShard(ctx context.Context, segment *search.Segment, cause error) (*search.View, error) {
	view, err := si.look(ctx)
	if err == nil && slices.Contains(view.Segments[search.Ready], segment) {
		if _, known := si.damaged.Swap(segment.ID, true); !known {
			si.damages.Add(1)
			si.opts.Log.Error("part of the search index is missing or altered; searches are slow until it has been made again", "error", cause)
		}
	}
	return view, err
}

// whereabouts names the archive and the history.
func (si *SearchIndex) whereabouts() string {
	return fmt.Sprint(uint64(si.catalog.Applied().History), " ", si.opts.archiveAddress())
}

// Unindexed counts a snapshot's archived packs that the search index lacked when it was last listed.
func (si *SearchIndex) Unindexed(snap *Snapshot) (packs int) {
	view := si.view.Load()
	for i := range snap.Archived {
		if _, covered := view.Cover(snap.Packs[i].Sum); !covered {
			packs++
		}
	}
	return packs
}

// Damages counts the segments that have been found damaged.
func (si *SearchIndex) Damages() int { return int(si.damages.Load()) }
