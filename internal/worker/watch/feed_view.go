package watch

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

// A feedView is how one label's reader sees the feed. Page numbers and places in a page would tell it of the others' changes, so its
// cursors are sealed, each differently, and its ids are hashes. The zero value is the tenant's own view.
type feedView struct {
	label  string
	secret []byte
	sealer cipher.AEAD
}

func (s *Service) feedViewOf(ctx context.Context, tenant, label string) (view feedView, err error) {
	if label == "" {
		return view, nil
	}
	salt, found := catalog.FeedSalts.Get(s.Catalog.Snapshot(), tenant)
	if !found {
		if err := s.Catalog.Update(ctx, func(tx *catalog.Tx) error { catalog.EnsureFeedSalt(tx, tenant); return nil }); err != nil {
			return view, err
		}
		if salt, found = catalog.FeedSalts.Get(s.Catalog.Snapshot(), tenant); !found {
			return view, errOvertaken
		}
	}
	view = feedView{label: label, secret: []byte(*salt)}
	block, err := aes.NewCipher(view.hash("cursors"))
	if err == nil {
		view.sealer, err = cipher.NewGCMWithRandomNonce(block)
	}
	return view, err
}

func (v feedView) hash(text string) []byte {
	mac := hmac.New(sha256.New, v.secret)
	fmt.Fprintf(mac, "\x00fleet changes\x00%s\x00%s", v.label, text)
	return mac.Sum(nil)
}

func (v feedView) cursor(page uint64) string {
	if v.label == "" {
		return fmt.Sprint(page)
	}
	return base64.RawURLEncoding.EncodeToString(v.sealer.Seal(nil, nil, fmt.Appendf(nil, "%020d", page), nil))
}

// open returns the digits of a cursor's page, or nothing if it is not this view's.
func (v feedView) open(cursor string) string {
	if v.label == "" {
		return cursor
	}
	sealed, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil {
		return ""
	}
	digits, _ := v.sealer.Open(nil, nil, sealed, nil)
	return string(digits)
}

// shows reports whether the view has a change of a version, and gives it the labels and the id that it has there.
func (v feedView) shows(change *api.StateChange, of *server) bool {
	switch {
	case v.label != "":
		change.Labels, change.ID = []string{v.label}, hex.EncodeToString(v.hash(change.ID)[:16])
		return of.hasLabel(v.label)
	case isLong(of.Labels):
		change.ManyLabels = true
	default:
		change.Labels = of.Labels
	}
	return true
}
