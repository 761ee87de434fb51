package web

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
)

// uploader mounts a route whose work on each upload lasts until it is told to finish.
type uploader struct {
	router  *Router
	working chan string
	finish  chan struct{}
}

func newUploader() *uploader {
	u := &uploader{NewRouter(nil), make(chan string, 10), make(chan struct{})}
	u.router.JSON("PUT /{tenant}", Public, func(r *Request) (any, error) {
		r.Tenant = r.PathValue("tenant")
		if _, err := r.ReadBody(uploadBytes + 1); err != nil {
			return nil, err
		}
		late := r.Context().Err()
		u.working <- r.Tenant
		<-u.finish
		return "done", late
	})
	return u
}

// start sends an upload, and returns once it can get no further.
func (u *uploader) start(request *http.Request) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	go u.router.ServeHTTP(answer, request)
	synctest.Wait()
	return answer
}

func upload(tenant string) *http.Request {
	return httptest.NewRequestWithContext(context.Background(), http.MethodPut, "/"+tenant, strings.NewReader("{}"))
}

func TestUploadsAreCappedAndOneTenantCannotTakeEverySlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newUploader()
		defer close(u.finish)
		var answers []*httptest.ResponseRecorder
		for _, tenant := range []string{"a", "a", "b", "c"} {
			answers = append(answers, u.start(upload(tenant)))
		}
		assert.Equal(t, "ab", <-u.working+<-u.working)
		assert.Empty(t, u.working)

		time.Sleep(requestTimeout)
		synctest.Wait()
		for _, waiting := range []*httptest.ResponseRecorder{answers[1], answers[3]} {
			assert.Contains(t, waiting.Body.String(), api.CodeUnavailable)
			assert.NotEmpty(t, waiting.Header().Get("Retry-After"))
		}

		u.start(upload("c"))
		assert.Empty(t, u.working)
		u.finish <- struct{}{}
		assert.Equal(t, "c", <-u.working)
	})
}

// slowLink delivers a body after a wait.
type slowLink struct {
	*strings.Reader
	wait time.Duration
}

func (l *slowLink) Read(p []byte) (int, error) {
	time.Sleep(l.wait)
	l.wait = 0
	return l.Reader.Read(p)
}

func TestASlowUploadStillHasTimeToBeSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newUploader()
		close(u.finish)
		answer := httptest.NewRecorder()
		body := &slowLink{strings.NewReader("{}"), 2 * requestTimeout}
		u.router.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/a", body))
		assert.Equal(t, http.StatusOK, answer.Code, answer.Body)
	})
}
