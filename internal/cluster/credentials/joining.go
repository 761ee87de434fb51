package credentials

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyfile"
)

// joiningVersion is the format of that file.
const joiningVersion = 1

const joiningFile = "joining.json"

// Joining holds a machine's keys from before it asks to join until its folder is whole. The cluster may have admitted
// them though no answer came, and asking again with the same keys gets the same certificate.
type Joining struct {
	Version int `json:"version"`
	// Key is the private half of its certificate's.
	Key []byte `json:"key"`
	// It does not know its role yet, so it has a secret for each that needs one.
	Report Secret `json:"report"`
	Reader Secret `json:"reader"`
}

// IsJoining reports whether a join was begun in the folder, and did not finish.
func IsJoining(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, joiningFile))
	return err == nil
}

// IsJoiningWith reports whether the folder has an unfinished join whose certificate key is that uncompressed point.
func IsJoiningWith(dir string, point []byte) bool {
	j, unread := readJoining(dir)
	own, damaged := j.CertificateKey()
	public, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)
	return errors.Join(unread, damaged, err) == nil && own.PublicKey.Equal(public)
}

func readJoining(dir string) (j Joining, err error) {
	path := filepath.Join(dir, joiningFile)
	encoded, err := keyfile.Read(path)
	if err == nil && (json.Unmarshal(encoded, &j) != nil || j.Version != joiningVersion) {
		err = fmt.Errorf("%s is damaged, or of a later release", path)
	}
	return j, err
}

// BeginJoining returns the keys of the folder's unfinished join, or saves new ones in a vacant folder.
func BeginJoining(dir string) (j Joining, err error) {
	if j, err = readJoining(dir); !errors.Is(err, os.ErrNotExist) {
		return j, err
	}
	if err := Vacant(dir); err != nil {
		return j, err
	}
	// Chmod fails unless the folder is the caller's own.
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.Chmod(dir, 0o700)); err != nil {
		return j, err
	}
	key, err := identity.NewKey()
	if err != nil {
		return j, err
	}
	j = Joining{Version: joiningVersion, Report: NewSecret(), Reader: NewSecret()}
	if j.Key, err = key.Bytes(); err != nil {
		return j, err
	}
	encoded, err := json.Marshal(&j)
	if err != nil {
		return j, err
	}
	return j, keyfile.Write(filepath.Join(dir, joiningFile), encoded)
}

// CertificateKey returns Key.
func (j Joining) CertificateKey() (*ecdsa.PrivateKey, error) {
	return ecdsa.ParseRawPrivateKey(elliptic.P256(), j.Key)
}

// EndJoining is for a folder that is whole.
func EndJoining(dir string) error { return os.Remove(filepath.Join(dir, joiningFile)) }
