package entry

import (
	"fmt"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/protocol/wire"
)

// Unconfirmed returns what a force or a restore makes of a command that is not known to be committed.
// It keeps saves and all that changes the catalog, each marked as unconfirmed. Any other data becomes a save of nothing.
func Unconfirmed(data []byte) []byte {
	c, _ := DecodeCommand(data)
	switch c.Kind {
	case KindSave, KindUnconfirmedSave:
		c.Kind = KindUnconfirmedSave
	case KindSaveV1, KindUnconfirmedSaveV1:
		c.Kind = KindUnconfirmedSaveV1
	case KindTxn, KindUnconfirmedTxn:
		c.Kind = KindUnconfirmedTxn
	case KindVersion: // The changes that follow count on its revision, and may need its formats.
		c = Raise{To: RaiseIn(data).To, Unconfirmed: true}.Command(c.TimeMs)
	case KindEpoch: // They count on its revision too, and have its dates.
		epoch, _ := DecodeEpoch(c)
		epoch.Unconfirmed = true
		c.Payload = epoch.Append(nil, c.Kind)
	default:
		c = Command{Kind: KindUnconfirmedSaveV1}
	}
	return c.Append(nil)
}

// IsUnconfirmed reports whether Unconfirmed made the command.
func IsUnconfirmed(data []byte) bool {
	c, _ := DecodeCommand(data)
	if c.Kind == KindEpoch {
		epoch, _ := DecodeEpoch(c)
		return epoch.Unconfirmed
	}
	return c.Kind.SetsAside() || c.Kind == KindUnconfirmedTxn || RaiseIn(data).Unconfirmed
}

// SetAsideKind is the kind of catalog entry that holds a SetAside.
const SetAsideKind = "setaside"

// setAsideVersion is the first byte of the entry, as of any in the catalog. JSON follows it.
const setAsideVersion = 1

// A SetAside is the verdict of an unconfirmed save. A client may have been given it, or another for
// the same challenge. So it has no number, and lives in the catalog, where nothing that signs looks.
type SetAside struct {
	// TimeMs is the ledger's time when it was proposed.
	TimeMs int64  `json:"time_ms"`
	Body   []byte `json:"body"`
}

// SetAsidePrefix starts the keys of a tenant's.
func SetAsidePrefix(tenant string) string { return SetAsideKind + "/" + tenant + "/" }

// SetAsideName is the key of a challenge's, after its kind.
func SetAsideName(tenant, subject string, id wire.ChallengeID) string {
	return fmt.Sprintf("%s/%x/%x", tenant, SubjectHash(tenant, subject), id[:])
}

// SetAsideOf returns the entry of the catalog that holds an unconfirmed proposal.
func SetAsideOf(p *Proposal, timeMs int64) (KV, error) {
	encoded, err := json.Marshal(SetAside{TimeMs: timeMs, Body: p.Body})
	return KV{Key: SetAsideKind + "/" + SetAsideName(p.Tenant, p.Subject, p.ID), Value: append([]byte{setAsideVersion}, encoded...)}, err
}

// DecodeSetAside reads the value of such an entry.
func DecodeSetAside(value []byte) (aside SetAside, err error) {
	if len(value) == 0 || value[0] != setAsideVersion {
		return aside, fmt.Errorf("an entry of the kind %s needs a newer version of this program", SetAsideKind)
	}
	return aside, json.Unmarshal(value[1:], &aside)
}
