package watch

// An account is decoded and encoded at each check, and stored each day, so it cannot hold thousands of labels. A long list is stored
// once, under its hash, when a server gets it. The account has only that hash, and a statement looks its label up there.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
)

const (
	// longList is the first of two labels that stand for a long list. The second is longList and the list's hash. No real label begins so.
	longList = "*"
	// labelSeparator is in no label.
	labelSeparator = ";"
	// longBytesInServer is how many bytes of long lists weigh as much as one more server in a part of an edit.
	longBytesInServer = 2 << 10
)

var (
	longLists = version.Since(version.V4, "over 16 labels for a server")
	// storedLists are kept by tenant and second label. Each is joinLabels, compressed. Like the days that name them, they never change.
	storedLists = catalog.NewBulk[catalog.Raw]("fleetlabels").Unlisted()
)

func isLong(labels []string) bool { return len(labels) > api.FewLabels }

func joinLabels(labels ...string) []byte {
	return []byte(labelSeparator + strings.Join(labels, labelSeparator) + labelSeparator)
}

// accountLabels returns what an account has for a server's labels.
func accountLabels(labels []string) []string {
	if !isLong(labels) {
		return labels
	}
	hash := sha256.Sum256(joinLabels(labels...))
	return []string{longList, longList + hex.EncodeToString(hash[:16])}
}

// storeList comes with each write of a server, whose old version may be nil.
func storeList(tx *catalog.Tx, tenant string, old, next *server) {
	if isLong(next.Labels) && (old == nil || !slices.Equal(old.Labels, next.Labels)) {
		storedLists.Put(tx, scoped(tenant, accountLabels(next.Labels)[1]), packer.EncodeAll(joinLabels(next.Labels...), nil))
	}
}

// hasLabel needs the labels in order, as they are enrolled.
func (s *server) hasLabel(label string) bool {
	_, found := slices.BinarySearch(s.Labels, label)
	return found
}

// A membership is the question whether the stored list with an id has a label.
type membership struct{ id, label string }

// listHas reports whether the stored list with an id has a label.
func (s *Service) listHas(ctx context.Context, id, label string) (bool, error) {
	if has, known := s.memberships.Get(membership{id, label}); known {
		return has, nil
	}
	stored, found, err := storedLists.Get(ctx, s.Catalog, id)
	if err != nil || !found {
		return false, cmp.Or(err, errLostPart)
	}
	joined, err := unpacker.DecodeAll(stored, nil)
	if err != nil {
		return false, err
	}
	has := bytes.Contains(joined, joinLabels(label))
	s.memberships.Put(membership{id, label}, has, len(id)+len(label))
	return has, nil
}

// longLabels counts those of a long list. The server may be nil.
func (s *server) longLabels() int {
	if s == nil || !isLong(s.Labels) {
		return 0
	}
	return len(s.Labels)
}

// longBytes is about the size of the longer of two versions' long lists. Either may be nil.
func longBytes(old, next *server) (most int) {
	for _, s := range [...]*server{old, next} {
		size := 0
		for i := range s.longLabels() {
			size += len(s.Labels[i]) + len(labelSeparator)
		}
		most = max(most, size)
	}
	return most
}

// checkLongLists refuses a change that is too large to save, or that gives every coordinator too many labels to hold.
func (c *change) checkLongLists() error {
	if c.longBytes > api.MaxEnrolmentBytes {
		return api.Refuse(api.CodeTooLarge, "these servers have over %d MiB of labels: change fewer of them at a time", api.MaxEnrolmentBytes>>20)
	}
	added, total := 0, 0
	for name, next := range c.changed {
		added += next.longLabels() - c.was(name).longLabels()
	}
	if added <= 0 {
		return nil
	}
	for _, s := range c.all {
		total += s.longLabels()
	}
	if total > c.mostLongLabels {
		return api.Refuse(api.CodeTooLarge, "the servers with over %d labels would have %d in all, and a tenant can have %d", api.FewLabels, total, c.mostLongLabels)
	}
	return nil
}
