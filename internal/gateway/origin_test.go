package gateway

import (
	"net/http"
	"net/url"
	"testing"
)

func TestGatewayWithoutKeysRefusesPublicHostNames(t *testing.T) {
	for _, hasKeys := range []bool{false, true} {
		policy, err := newOriginPolicy([]string{"https://api.example.com", "http://*.example.org:3000"}, hasKeys)
		if err != nil {
			t.Fatal(err)
		}
		for host, isAdmitted := range map[string]bool{
			"": true, "127.0.0.1:8080": true, "[::1]:8080": true, "LocalHost": true, "app.localhost:8080": true,
			"tandem_upstream": true, "host.docker.internal:8080": true, "API.example.com:443": true, "a.example.org:3000": true,
			"rebound.example:8080": false, "localhost.example": false, "127.0.0.1.example": false, "example.": false,
			"api.example.com.example": false, "internal.example": false,
		} {
			for path, isProbe := range map[string]bool{"/v1/sessions/a": false, "/healthz": true, "/readyz": true} {
				refusal := policy.checkOrigin(http.Header{}, &http.Request{Method: http.MethodGet, Host: host, URL: &url.URL{Path: path}})
				if (refusal == nil) != (isAdmitted || hasKeys || isProbe) {
					t.Errorf("with hasKeys %t, the refusal of %s on host %q is %v", hasKeys, path, host, refusal)
				}
			}
		}
	}
}
