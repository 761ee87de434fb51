package verdict

import (
	"regioncheck/api"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/chain"
)

// ExtractPage adds the next verdicts that a search has found to its manifest, and signs that.
func ExtractPage(manifest api.ManifestClaims, found []ledger.Saved, keys *keyring.Ring) (_ *api.ExtractPage, err error) {
	page := &api.ExtractPage{More: !manifest.Complete}
	for _, saved := range found {
		if saved.Seq > manifest.UpTo {
			break
		}
		stored, err := Record(saved, keys)
		if err != nil {
			return nil, err
		}
		page.Records = append(page.Records, stored)
		manifest.Count++
		manifest.Digest = chain.Digest(manifest.Digest, stored.Chain)
	}
	kind := api.ManifestType
	if manifest.Label != "" {
		kind = api.LabelManifestType
	}
	page.Manifest, err = sign(&manifest, kind, keys)
	return page, err
}
