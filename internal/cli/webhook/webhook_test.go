package webhook

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

func TestTheSignatureIsThatOfStandardWebhooks(t *testing.T) {
	secret, err := ParseSecret("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")
	require.NoError(t, err)
	assert.Equal(t, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=",
		Signature(secret, "msg_p5jXN8AQM9LWM0D4loKWxJek", time.Unix(1614265330, 0), []byte(`{"test": 2432232314}`)))
	for _, weak := range []string{"", "c2hvcnQ=", "a password that is long and not in base64"} {
		_, err := ParseSecret(weak)
		assert.Error(t, err)
	}
}

type receiver func(*http.Request) (*http.Response, error)

func (r receiver) RoundTrip(request *http.Request) (*http.Response, error) { return r(request) }

func TestNoCursorIsSavedUntilAllBeforeItIsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const total, inPage = 600, 150
		var accepted, reads, posts, saved int
		refused := api.Refuse(api.CodeUnauthorized, "revoked")
		s := &Sender{URL: "https://hooks.example.com/", Secret: []byte("secret"), Log: slog.New(slog.DiscardHandler)}
		s.Read = func(_ context.Context, after string) (page api.StateChanges, err error) {
			from, _ := strconv.Atoi(after)
			if reads++; reads%2 == 0 {
				return page, errors.New("no coordinator answers")
			} else if from == total {
				return page, refused
			}
			for i := range inPage {
				page.Changes = append(page.Changes, api.StateChange{ID: fmt.Sprint(from + i)})
			}
			page.Next = fmt.Sprint(from + inPage)
			return page, nil
		}
		s.Transport = receiver(func(r *http.Request) (*http.Response, error) {
			require.Equal(t, http.MethodPost, r.Method, "no redirect is followed")
			posts++
			status := []int{http.StatusNoContent, 0, http.StatusFound, http.StatusInternalServerError}[posts%4]
			if status == 0 {
				return nil, errors.New("connection refused")
			}
			body, _ := io.ReadAll(r.Body)
			require.Equal(t, Signature(s.Secret, r.Header.Get("Webhook-Id"), time.Now(), body), r.Header.Get("Webhook-Signature"))
			var message Message
			require.NoError(t, json.Unmarshal(body, &message))
			require.Equal(t, fmt.Sprint(accepted), message.Data.Changes[0].ID)
			if status == http.StatusNoContent {
				accepted += len(message.Data.Changes)
			}
			return &http.Response{StatusCode: status, Header: http.Header{"Location": {"/login"}}, Body: http.NoBody}, nil
		})
		s.Save = func(cursor string) (err error) {
			saved, err = strconv.Atoi(cursor)
			require.Equal(t, accepted, saved)
			return err
		}
		require.ErrorIs(t, s.Run(t.Context(), ""), refused)
		assert.Equal(t, total, saved)
	})
}

func TestMissedIsPostedThoughNoChangeComesWithIt(t *testing.T) {
	var posted []Data
	full := errors.New("the disk is full")
	s := &Sender{URL: "https://hooks.example.com/", Save: func(string) error { return full }, Log: slog.New(slog.DiscardHandler)}
	s.Read = func(context.Context, string) (api.StateChanges, error) {
		return api.StateChanges{Next: "5", Missed: true}, nil
	}
	s.Transport = receiver(func(r *http.Request) (*http.Response, error) {
		var message Message
		require.NoError(t, json.UnmarshalRead(r.Body, &message))
		posted = append(posted, message.Data)
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	})
	require.ErrorIs(t, s.Run(t.Context(), "9"), full)
	assert.Equal(t, []Data{{Changes: []api.StateChange{}, Missed: true}}, posted)
}
