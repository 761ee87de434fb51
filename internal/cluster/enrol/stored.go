package enrol

import (
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
)

// CoordinatorsIn names the coordinators in a stored catalog. It is for a replica that has no leader, and so no Catalog.
func CoordinatorsIn(scan func(ledger.Range) (ledger.Rows, error)) (names []string, err error) {
	const prefix = nodeKind + "/"
	for keys := (ledger.Range{From: prefix, To: prefix + ledger.LastKey}); keys.From != ""; {
		page, err := scan(keys)
		if err != nil {
			return nil, err
		}
		for _, row := range page.Entries {
			value, err := catalog.Decode(row)
			if err != nil {
				return nil, err
			}
			if node := value.(*Node); node.Role() == identity.Coordinator {
				names = append(names, node.Spec.Name)
			}
		}
		keys.From = page.Next
	}
	return names, nil
}
