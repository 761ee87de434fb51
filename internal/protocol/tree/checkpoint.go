package tree

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"regioncheck/internal/pki/sig"
)

// originPrefix keeps a checkpoint from being anything else that a signing key signs: a JWT begins with "ey".
const originPrefix = "regioncheck/"

// A Checkpoint is a log's name and tree. Signed, it is a note in the form of c2sp.org/tlog-checkpoint.
type Checkpoint struct {
	Origin string
	Head
}

// Origin names a tenant's log in a cluster.
func Origin(cluster, tenant string) string { return originPrefix + cluster + "/" + tenant }

// Tenant returns the one that the origin names.
func (c Checkpoint) Tenant() string { return path.Base(c.Origin) }

func (c Checkpoint) text() string { return fmt.Sprintf("%s\n%d\n%s\n", c.Origin, c.Size, c.Root) }

func verifier(origin string, key ed25519.PublicKey) (note.Verifier, string, error) {
	encoded, err := note.NewEd25519VerifierKey(origin, key)
	if err != nil {
		return nil, "", err
	}
	v, err := note.NewVerifier(encoded)
	return v, encoded, err
}

type noteSigner struct {
	note.Verifier
	key *sig.Signer
}

func (s noteSigner) Sign(text []byte) ([]byte, error) {
	signature := s.key.Sign(text)
	return signature[:], nil
}

// Sign returns the signed note, and the key that checks it as package note writes it.
func (c Checkpoint) Sign(key *sig.Signer) (signed, verifierKey string, err error) {
	public := key.Public()
	v, verifierKey, err := verifier(c.Origin, public[:])
	if err != nil {
		return "", "", err
	}
	b, err := note.Sign(&note.Note{Text: c.text()}, noteSigner{v, key})
	return string(b), verifierKey, err
}

// IsCheckpoint tells a signed checkpoint from a token or JSON, by its first bytes.
func IsCheckpoint(text string) bool { return strings.HasPrefix(text, originPrefix) }

// Parse returns what a signed checkpoint says, unchecked.
func Parse(signed string) (c Checkpoint, err error) {
	if lines := strings.SplitN(signed, "\n", 4); len(lines) == 4 {
		c.Origin = lines[0]
		c.Size, _ = strconv.ParseUint(lines[1], 10, 64) // What fails to parse is not written back the same.
		c.Root, _ = tlog.ParseHash(lines[2])
	}
	if !IsCheckpoint(signed) || c.Size > MaxSize || !strings.HasPrefix(signed, c.text()+"\n") {
		return c, errors.New("it is not a checkpoint")
	}
	return c, nil
}

// Open is Parse for a checkpoint that one of the keys has signed. Others may have signed it too.
func Open(signed string, keys []ed25519.PublicKey) (Checkpoint, error) {
	c, err := Parse(signed)
	if err != nil {
		return c, err
	}
	for _, key := range keys {
		v, _, err := verifier(c.Origin, key)
		if err != nil {
			return c, err
		}
		if opened, err := note.Open([]byte(signed), note.VerifierList(v)); err == nil && opened.Text == c.text() {
			return c, nil
		}
	}
	return c, errors.New("none of the keys has signed it")
}
