package web

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger/entry"
)

// A receipt is saved with the change of a request that has an api.IdempotencyHeader. Its id and
// its key come from the request and the API key, so only the same caller's repeat finds and opens it.
type receipt struct {
	// Answer is encrypted, since it may hold a new secret. It is empty if it was too long, or has been forgotten.
	Answer []byte `json:"answer,omitzero"`
	// Topic is the tenant and the first part of the path. Release 0.2.0 kept none.
	Topic string `json:"topic,omitzero"`
	// Listed says that the change must be in a replica's list before it is answered. The first try may have failed at that.
	Listed bool `json:"listed,omitzero"`
}

var receipts = catalog.NewBulk[receipt]("receipt")

const maxReceiptBytes = 64 << 10

// Change changes the catalog at the expense of the API key's tenant, and returns what change does.
// If the request repeats one that has been saved, it changes nothing and returns that one's answer.
// It is for a JSON route.
func (r *Request) Change(change func(tx *catalog.Tx) (answer any, err error)) (answer any, err error) {
	r.startClock() // The work before may have used up the time.
	id, box := r.receiptKeys()
	err = r.catalog.UpdateFor(r.Context(), r.Key.Tenant, func(tx *catalog.Tx) (err error) {
		// Reading the key makes the ledger refuse the change if a revocation is saved first.
		key, known := catalog.APIKeys.Read(tx, r.KeyHash)
		if err := refuseRevoked(&key, known); err != nil {
			return err
		}
		tx.By(api.Actor{APIKey: r.KeyHash[:catalog.IDDigits], Label: r.Key.Label, Operator: r.Key.Tenant == ""})
		if box == nil {
			answer, err = change(tx)
			return err
		}
		if earlier, repeated := receipts.Read(tx, id); repeated {
			if earlier.Listed {
				tx.AwaitList()
			}
			answer, err = earlier.open(box)
			return err
		}
		if answer, err = change(tx); err != nil || !tx.Writes() {
			return err
		}
		part, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/"), "/")
		kept := receipt{Topic: r.Tenant + "/" + part, Listed: tx.Listed()}
		encoded, err := json.Marshal(answer)
		if len(encoded) <= maxReceiptBytes {
			kept.Answer = box.Seal(nil, nil, encoded, nil)
		}
		receipts.Put(tx, id, kept)
		return err
	})
	r.changed = err == nil
	return answer, err
}

// ForgetAnswers deletes the answers that are kept for a tenant's requests under /v1/PART. They are encrypted, so it cannot
// tell which of them name a subject. A repeat still changes nothing.
func ForgetAnswers(ctx context.Context, c *catalog.Catalog, tx *catalog.Tx, tenant, part string) error {
	return receipts.Each(ctx, c, "", entry.LastKey, func(id string, kept *receipt) {
		if kept.Answer != nil && (kept.Topic == "" || kept.Topic == tenant+"/"+part) {
			receipts.Put(tx, id, receipt{})
		}
	})
}

func (kept receipt) open(box cipher.AEAD) (jsontext.Value, error) {
	if kept.Answer == nil {
		return nil, api.Refuse(api.CodeConflict, "this request has been carried out already, and its answer is no longer kept")
	}
	return box.Open(nil, nil, kept.Answer, nil)
}

func (r *Request) receiptKeys() (id string, box cipher.AEAD) {
	given := r.Header.Get(api.IdempotencyHeader)
	if given == "" {
		return "", nil
	}
	mac := hmac.New(sha512.New, []byte(r.secret))
	fmt.Fprintf(mac, "regioncheck receipt 1 %q %q %q %q ", given, r.Tenant, r.Method, r.URL.RequestURI())
	mac.Write(r.body)
	sum := mac.Sum(nil)
	block, _ := aes.NewCipher(sum[32:])          // The key has the right size.
	box, _ = cipher.NewGCMWithRandomNonce(block) // The cipher is AES.
	return hex.EncodeToString(sum[:16]), box
}
