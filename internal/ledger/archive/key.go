package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// KeyCommandVariable names a shell command that prints the archive's key, as AWS's credential_process does.
const KeyCommandVariable = "REGIONCHECK_ARCHIVE_KEY_COMMAND"

const (
	keyTimeout = 5 * time.Second
	// keyLife is how long a key is used before the command is asked again.
	keyLife = time.Minute
)

// keyFromEnvironment asks nothing but the environment, and the command that it names.
func keyFromEnvironment() (*credentials.Credentials, error) {
	if command := os.Getenv(KeyCommandVariable); command != "" {
		return credentials.New(&keyCommand{command: command}), nil
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the archive's key, or " + KeyCommandVariable)
	}
	return credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
}

// A keyCommand stands in for the library's own credential_process, which has no time limit and may call AWS's sign-in portal.
type keyCommand struct {
	credentials.Expiry
	command string
}

func (k *keyCommand) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return k.Retrieve()
}

func (k *keyCommand) Retrieve() (credentials.Value, error) {
	ctx, cancel := context.WithTimeout(context.Background(), keyTimeout)
	defer cancel()
	printed, err := shell(ctx, k.command).Output()
	if err != nil {
		return credentials.Value{}, fmt.Errorf("%s failed: %w", KeyCommandVariable, cmp.Or(ctx.Err(), err))
	}
	var key struct {
		ID         string    `json:"AccessKeyId"`
		Secret     string    `json:"SecretAccessKey"`
		Token      string    `json:"SessionToken"`
		Expiration time.Time `json:"Expiration"`
	}
	// The parser's own message could quote the secret.
	if json.Unmarshal(bytes.TrimPrefix(printed, []byte("\ufeff")), &key) != nil || key.ID == "" || key.Secret == "" {
		return credentials.Value{}, errors.New(KeyCommandVariable + " must print JSON with AccessKeyId, SecretAccessKey, and any SessionToken and Expiration")
	}
	life := keyLife
	if !key.Expiration.IsZero() {
		life = min(life, time.Until(key.Expiration)/2)
	}
	if life <= 0 {
		return credentials.Value{}, fmt.Errorf("%s printed a key that expired at %s", KeyCommandVariable, key.Expiration.Format(time.RFC3339))
	}
	k.SetExpiration(time.Now().Add(life), 0)
	return credentials.Value{AccessKeyID: key.ID, SecretAccessKey: key.Secret, SessionToken: key.Token, SignerType: credentials.SignatureV4}, nil
}

// commandLine does without a shell that is missing, as in the container image, if the text is only a program and plain words.
func commandLine(text, sh string) []string {
	words := strings.Fields(text)
	if _, err := os.Stat(sh); err != nil && len(words) > 0 && !strings.ContainsAny(text, "|&;<>()$`\\\"'*?[#~\n") {
		return words
	}
	return []string{sh, "-c", text}
}

func shell(ctx context.Context, text string) *exec.Cmd {
	words := commandLine(text, "/bin/sh")
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Stderr, command.WaitDelay = os.Stderr, time.Second
	cancelWithChildren(command)
	return command
}
