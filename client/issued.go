package client

import "sync"

// mostIssued bounds each generation of challenges, since many may never be submitted here.
const mostIssued = 1 << 15

// issued remembers where challenges came from, until they are submitted.
type issued struct {
	mu            sync.Mutex
	recent, older map[tokenEnd]wish
}

// A tokenEnd is enough of a token to tell it from others.
type tokenEnd [16]byte

func endOf(token string) (end tokenEnd) {
	copy(end[:], token[max(0, len(token)-len(end)):])
	return end
}

func (i *issued) put(token string, w wish) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.recent == nil || len(i.recent) >= mostIssued {
		i.older, i.recent = i.recent, map[tokenEnd]wish{}
	}
	i.recent[endOf(token)] = w
}

// take forgets the challenge, so that a repeat of its submission goes anywhere.
func (i *issued) take(token string) wish {
	i.mu.Lock()
	defer i.mu.Unlock()
	end := endOf(token)
	w, known := i.recent[end]
	if known {
		delete(i.recent, end)
	} else {
		w = i.older[end]
		delete(i.older, end)
	}
	return w
}
