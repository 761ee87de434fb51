package enrol

import (
	"strings"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
)

// CoordinatorsIn names the coordinators in a stored catalog. It is for a replica that has no leader, and so no Catalog.
func CoordinatorsIn(scan func(ledger.Range) (ledger.Rows, error)) (names []string, _ error) {
	rows, err := storedRows(scan, nodeKind)
	for _, row := range rows {
		value, err := catalog.Decode(row)
		if err != nil {
			return nil, err
		}
		if node := value.(*Node); node.Role() == identity.Coordinator {
			names = append(names, node.Spec.Name)
		}
	}
	return names, err
}

// RevokedIn returns the fingerprints of the certificates that a stored catalog revokes. It is for a replica too.
func RevokedIn(scan func(ledger.Range) (ledger.Rows, error)) (map[string]bool, error) {
	rows, err := storedRows(scan, revocationKind)
	revoked := make(map[string]bool, len(rows))
	for _, row := range rows {
		revoked[strings.TrimPrefix(row.Key, revocationKind+"/")] = true
	}
	return revoked, err
}

func storedRows(scan func(ledger.Range) (ledger.Rows, error), kind string) (rows []ledger.Entry, _ error) {
	prefix := kind + "/"
	for keys := (ledger.Range{From: prefix, To: prefix + ledger.LastKey}); keys.From != ""; {
		page, err := scan(keys)
		if err != nil {
			return nil, err
		}
		rows = append(rows, page.Entries...)
		keys.From = page.Next
	}
	return rows, nil
}
