package proxy

import "net/http"

// Client returns a client that follows no redirect. Following one can turn a change into a GET that succeeds, or send a
// key in the clear.
func Client(by *http.Transport) *http.Client {
	return &http.Client{Transport: by, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}
