package relay

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
)

// rewrite redirects the challenge in an answer, whichever call it answers: a tenant's or an agent's.
func (r *Relay) rewrite(response *http.Response) error {
	if response.Request.Method != http.MethodPost || !strings.HasPrefix(response.Header.Get("Content-Type"), "application/json") {
		return nil
	}
	body, err := io.ReadAll(response.Body)
	_ = response.Body.Close()
	if err != nil {
		return err
	}
	if bytes.Contains(body, []byte(`"pass"`)) {
		var value any
		if err := json.Unmarshal(body, &value); err != nil {
			return err
		}
		if err := r.redirect(value); err != nil {
			return err
		}
		if body, err = json.Marshal(value, json.Deterministic(true)); err != nil {
			return err
		}
	}
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	response.Header.Set("Content-Length", strconv.Itoa(len(body)))
	return nil
}

// redirect changes every api.Target within a JSON value.
func (r *Relay) redirect(value any) (err error) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			err = cmp.Or(err, r.redirect(element))
		}
	case map[string]any:
		if value["pass"] != nil && value["udp"] != nil {
			return r.redirectTarget(value)
		}
		for _, member := range value {
			err = cmp.Or(err, r.redirect(member))
		}
	}
	return err
}

func (r *Relay) redirectTarget(target map[string]any) error {
	id, _ := target["id"].(string)
	text, _ := target["udp"].(string)
	actual, err := netip.ParseAddrPort(text)
	if err != nil {
		return fmt.Errorf("the address of verifier %q: %w", id, err)
	}
	if target["udp"], err = r.link.UDP(id, actual); err != nil {
		return err
	}
	if text, _ = target["websocket"].(string); text == "" {
		return nil
	}
	socket, err := url.Parse(text)
	if err != nil {
		return fmt.Errorf("the WebSocket URL of verifier %q: %w", id, err)
	}
	socket.Host, err = r.link.TCP(id, net.JoinHostPort(socket.Hostname(), cmp.Or(socket.Port(), "443")))
	target["websocket"] = socket.String()
	return err
}

// explain answers in the API's own form, so that the program shows the cause.
func explain(w http.ResponseWriter, _ *http.Request, err error) {
	problem := api.Refuse(api.CodeUnavailable, "regionlab relay: %v", err)
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(problem.Status)
	_ = json.MarshalWrite(w, problem) // the program has gone
}
