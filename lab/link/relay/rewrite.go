package relay

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
)

// rewrite redirects the verifiers in an answer, whichever call it answers: a tenant's or an agent's.
func (r *Relay) rewrite(response *http.Response) error {
	if response.Request.Method != http.MethodPost || !strings.HasPrefix(response.Header.Get("Content-Type"), "application/json") {
		return nil
	}
	body, err := io.ReadAll(response.Body)
	_ = response.Body.Close()
	if err != nil {
		return err
	}
	if body, err = r.rewriteJSON(body); err != nil {
		return err
	}
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	response.Header.Set("Content-Length", strconv.Itoa(len(body)))
	return nil
}

func (r *Relay) rewriteJSON(body []byte) ([]byte, error) {
	if !bytes.Contains(body, []byte(`"expect_us"`)) {
		return body, nil
	}
	var value any
	if err := json.Unmarshal(body, &value); err != nil {
		return nil, err
	}
	if err := r.redirect(value); err != nil {
		return nil, err
	}
	return json.Marshal(value, json.Deterministic(true))
}

// redirect changes every verifier of a challenge or a preparation within a JSON value.
func (r *Relay) redirect(value any) (err error) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			err = cmp.Or(err, r.redirect(element))
		}
	case map[string]any:
		if value["expect_us"] != nil {
			return r.redirectTarget(value)
		}
		for _, member := range value {
			err = cmp.Or(err, r.redirect(member))
		}
	}
	return err
}

func (r *Relay) redirectTarget(target map[string]any) (err error) {
	id, _ := target["id"].(string)
	if text, given := target["udp"].(string); given {
		actual, err := netip.ParseAddrPort(text)
		if err != nil {
			return fmt.Errorf("the address of verifier %q: %w", id, err)
		}
		if target["udp"], err = r.link.UDP(id, actual); err != nil {
			return err
		}
	}
	if text, _ := target["websocket"].(string); text != "" {
		target["websocket"], err = r.link.WebSocket(id, text)
	}
	return err
}

// explain answers in the API's own form, so that the program shows the cause.
func explain(w http.ResponseWriter, _ *http.Request, err error) {
	problem := api.Refuse(api.CodeUnavailable, "regionlab relay: %v", err)
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(problem.Status)
	_ = json.MarshalWrite(w, problem) // the program has gone
}
