package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
)

func TestACheckUsesItsSecondLookOnlyIfTheFirstWasInconclusive(t *testing.T) {
	for name, c := range map[string]struct {
		hint     *api.Point
		outcomes map[string]api.Outcome // of the looks that are offered
		want     string
	}{
		"no second look":      {nil, map[string]api.Outcome{"first": api.Inconclusive}, "first"},
		"a second look":       {nil, map[string]api.Outcome{"first": api.Inconclusive, "second": api.Confirmed}, "second"},
		"the first confirmed": {nil, map[string]api.Outcome{"first": api.Confirmed, "second": api.Inconclusive}, "first"},
		"the first rejected":  {nil, map[string]api.Outcome{"first": api.Rejected, "second": api.Confirmed}, "first"},
		"it had a hint":       {new(api.Point), map[string]api.Outcome{"first": api.Inconclusive, "second": api.Confirmed}, "first"},
	} {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var body struct {
				api.Ask
				api.Submission
			}
			if json.UnmarshalRead(r.Body, &body) != nil {
				return // a second look that was given up
			}
			var answer any = api.Challenge{Token: "first"}
			switch {
			case body.Token != "":
				answer = api.Verdict{Finding: api.Finding{Challenge: body.Token, Outcome: c.outcomes[body.Token]}}
			case body.After != nil && c.outcomes["second"] == "":
				w.WriteHeader(http.StatusConflict)
				answer = api.Refuse(api.CodeNoSecondLook, "no")
			case body.After != nil:
				assert.Equal(t, &api.FirstLook{Token: "first", Reports: [][]byte{{7}}}, body.After)
				answer = api.Challenge{Token: "second"}
			}
			_ = json.MarshalWrite(w, answer)
		}))
		t.Cleanup(server.Close)
		service, err := client.New(client.Config{
			URLs: []string{server.URL}, RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, Unbatched: true,
		})
		require.NoError(t, err)
		t.Cleanup(service.Close)
		verdict, err := service.Check(t.Context(), api.Ask{Hint: c.hint}, func(context.Context, *api.Challenge) (api.Submission, error) {
			return api.Submission{Reports: [][]byte{{7}}}, nil
		})
		require.NoError(t, err, name)
		assert.Equal(t, c.want, verdict.Challenge, name)
	}
}

func TestACheckWithTooFewReportsIsMadeOnceMore(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.MarshalWrite(w, map[string]any{"token": "t", "outcome": api.Inconclusive, "reason": api.ReasonTooFewVerifiers})
	}))
	defer server.Close()
	service, err := client.New(client.Config{URLs: []string{server.URL}, RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, Sticky: true})
	require.NoError(t, err)
	defer service.Close()
	measured := 0
	verdict, err := service.Check(t.Context(), api.Ask{Hint: new(api.Point)}, func(context.Context, *api.Challenge) (api.Submission, error) {
		measured++
		return api.Submission{}, nil
	})
	require.NoError(t, err)
	assert.Equal(t, api.ReasonTooFewVerifiers, verdict.Reason)
	assert.Equal(t, 2, measured)
}
