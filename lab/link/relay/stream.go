package relay

import (
	"bytes"
	"context"
	"net/http"

	"github.com/coder/websocket"

	"regioncheck/api"
	"regioncheck/internal/protocol/calls"
)

// carryStream joins a program's stream to one of its own to the coordinator, and rewrites the challenges that come back.
func (r *Relay) carryStream(w http.ResponseWriter, request *http.Request, coordinator string) {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	header := http.Header{"Authorization": request.Header["Authorization"], api.TenantHeader: request.Header.Values(api.TenantHeader)}
	far, refusal, err := websocket.Dial(ctx, coordinator+calls.Path, &websocket.DialOptions{ //nolint:bodyclose // Dial does.
		HTTPClient: &http.Client{Transport: r.transport}, HTTPHeader: header, Subprotocols: []string{calls.Subprotocol},
	})
	if err != nil && refusal != nil {
		w.WriteHeader(refusal.StatusCode)
		return
	} else if err != nil {
		explain(w, request, err)
		return
	}
	defer func() { _ = far.CloseNow() }()
	near, err := websocket.Accept(w, request, &websocket.AcceptOptions{Subprotocols: []string{calls.Subprotocol}})
	if err != nil {
		return
	}
	defer func() { _ = near.CloseNow() }()
	pump := func(to, from *websocket.Conn, edit func([]byte) ([]byte, error)) {
		defer cancel()
		for from.SetReadLimit(-1); ; {
			kind, message, err := from.Read(ctx)
			if err == nil {
				message, err = edit(message)
			}
			if err != nil || to.Write(ctx, kind, message) != nil {
				return
			}
		}
	}
	go pump(far, near, func(message []byte) ([]byte, error) { return message, nil })
	pump(near, far, r.rewriteAnswers)
}

func (r *Relay) rewriteAnswers(message []byte) (rewritten []byte, err error) {
	for line := range bytes.Lines(message) {
		word, id, body, err := calls.Parse(line)
		if err == nil {
			body, err = r.rewriteJSON(body)
		}
		if err != nil {
			return nil, err
		}
		rewritten = calls.Append(rewritten, string(word), id, body)
	}
	return rewritten, nil
}
