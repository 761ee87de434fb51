package node_test

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

func TestAChangeWhoseAnswerAProxyLostIsMadeOnce(t *testing.T) {
	t.Parallel()
	c := start(t, 1, 2, 0)
	var changes atomic.Int32
	flags := []string{"--url", "", "--ca", ""}
	for _, raw := range c.URLs {
		target, err := url.Parse(raw)
		require.NoError(t, err)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
		proxy.ModifyResponse = func(r *http.Response) error {
			if r.Request.Method != http.MethodGet && changes.Add(1)%2 == 1 {
				return errors.New("lost")
			}
			return nil
		}
		proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusGatewayTimeout) }
		front := httptest.NewTLSServer(proxy)
		defer front.Close()
		flags[1] += "," + front.URL
		flags[3] = c.file(string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: front.Certificate().Raw})))
	}
	flags[1] = flags[1][1:]

	before := decoded[[]api.APIKey](c, "api-keys", "list")
	created := decoded[api.APIKey](c, append(flags, "api-keys", "create", "--tenant", tenant, "--scope", "fleet")...)
	assert.Len(t, decoded[[]api.APIKey](c, "api-keys", "list"), len(before)+1)

	flags = append(flags, "--api-key", created.Secret)
	c.must(append(flags, "fleet", "enrol", c.file("name,country,site,lat,lon\na,wide,here,10,10\n"))...)
	c.must(append(flags, "fleet", "remove", "a")...)
	assert.EqualValues(t, 6, changes.Load())
}
