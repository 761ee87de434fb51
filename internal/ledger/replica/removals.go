package replica

import (
	"errors"
	"io/fs"
	"math"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

// removalLoop notes removals beside the credentials, and gives an idle log the entries that their cut needs.
func (e *engine) removalLoop() {
	noter := chore{engine: e, name: "note the erasures"}
	for noted, pause := 0, packPause; sleep.For(e.ctx, pause) == nil; {
		var err error
		if count := len(e.store.Removals().Between(0, math.MaxUint64)); count != noted {
			if err = e.noteRemovals(); err == nil {
				noted = count
			}
		}
		pause = noter.done(err)
		if now := e.clock.NowMs(); e.currentStatus().Leader && now-e.store.Applied().TimeMs > headAgeMs && e.store.AwaitsTime(now) {
			_, _ = e.propose(entry.KindSave, nil) // it is tried again, here or by the next leader
		}
	}
}

// noteRemovals only ever adds to the note, since the data folder may be behind it.
func (e *engine) noteRemovals() error {
	e.noting.Lock()
	defer e.noting.Unlock()
	own, err := e.store.Note()
	if err != nil {
		return err
	}
	path := e.cfg.CredentialsFS.PathJoin(e.cfg.Credentials, store.NoteFile)
	noted, err := store.ReadNote(e.cfg.CredentialsFS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		e.cfg.Log.Error("making the note of erasures again from the log", "error", err)
	}
	if err != nil || noted.Founding != own.Founding {
		return own.Write(e.cfg.CredentialsFS, path)
	}
	noted.Removals = append(noted.Removals, noted.Lacks(own)...)
	return noted.Write(e.cfg.CredentialsFS, path)
}
