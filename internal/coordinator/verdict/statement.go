package verdict

import (
	"regioncheck/api"
	"regioncheck/internal/pki/keyring"
)

// Statement returns the token of a residency statement.
func Statement(statement *api.Statement, keys *keyring.Ring) (string, error) {
	return sign(statement, api.StatementType, keys)
}
