package gateway

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/member/address"
)

// originSyntax matches an element of Config.AllowedOrigins.
var originSyntax = regexp.MustCompile(`^(\*|null|[a-z][a-z0-9+.-]*://[^/?#@\s]*)/?$`)

// originPolicy decides which web pages may use the gateway through a browser.
type originPolicy struct {
	patterns []*regexp.Regexp
	// hasKeys reports that requests need an API key, which a foreign page lacks.
	hasKeys bool
}

func newOriginPolicy(allowedOrigins []string, hasKeys bool) (originPolicy, error) {
	policy := originPolicy{hasKeys: hasKeys}
	for _, allowed := range allowedOrigins {
		match := originSyntax.FindStringSubmatch(strings.ToLower(allowed))
		if match == nil {
			return policy, fmt.Errorf("allow-origins %q must be * or SCHEME://HOST[:PORT] without a path, such as https://app.example.com", allowed)
		}
		// Browsers omit the default port.
		scheme, _, _ := strings.Cut(match[1], ":")
		origin := strings.TrimSuffix(match[1], map[string]string{"http": ":80", "https": ":443"}[scheme])
		policy.patterns = append(policy.patterns, regexp.MustCompile("(?i)^"+strings.ReplaceAll(regexp.QuoteMeta(origin), `\*`, ".*")+"$"))
	}
	return policy, nil
}

// checkOrigin sets the CORS headers of the response to an admitted page. Without API
// keys it refuses all other pages, which could otherwise use the gateway through their
// visitor's browser.
//
// Only browsers send Origin, and they send it with every request that changes
// state. A page that has pointed its own DNS name at loopback (DNS rebinding) reads
// without Origin, so only Host identifies it. Sec-Fetch-Site admits a page that shares
// a proxy with the gateway. A load balancer's probes may name any host.
func (p originPolicy) checkOrigin(header http.Header, request *http.Request) *api.Error {
	isProbe := request.URL.Path == "/healthz" || request.URL.Path == "/readyz"
	if !p.hasKeys && !isProbe && !p.isAdmittedHost(request.Host) {
		return api.NewError(api.CodeForbiddenOrigin, fmt.Sprintf(
			"a gateway without --api-keys serves the host %.200q only if --allow-origins has its URL", request.Host))
	}
	origin := request.Header.Get("Origin")
	if origin == "" || request.Header.Get("Sec-Fetch-Site") == "same-origin" {
		return nil
	}
	header.Set("Vary", "Origin")
	if !p.isAdmitted(origin) {
		if p.hasKeys && !isPreflight(request) {
			return nil
		}
		return api.NewError(api.CodeForbiddenOrigin, fmt.Sprintf("the gateway's --allow-origins does not admit the origin %.200q", origin))
	}
	header.Set("Access-Control-Allow-Origin", origin)
	header.Set("Access-Control-Expose-Headers", "*")
	if isPreflight(request) {
		header.Set("Access-Control-Allow-Methods", "GET, POST, DELETE")
		header.Set("Access-Control-Allow-Headers", cmp.Or(request.Header.Get("Access-Control-Request-Headers"), "*, Authorization"))
		header.Set("Access-Control-Allow-Private-Network", "true")
		header.Set("Access-Control-Max-Age", "600")
	}
	return nil
}

func (p originPolicy) isAdmitted(origin string) bool {
	return isLoopbackOrigin(origin) || slices.ContainsFunc(p.patterns, func(pattern *regexp.Regexp) bool { return pattern.MatchString(origin) })
}

// isAdmittedHost reports whether hostPort belongs to an admitted origin, or is an address
// or a name that no web site can register, such as that of an upstream in nginx.
func (p originPolicy) isAdmittedHost(hostPort string) bool {
	host := strings.ToLower(address.GetHost(hostPort))
	if net.ParseIP(host) != nil || !strings.Contains(host, ".") || strings.HasSuffix(host, ".internal") {
		return true
	}
	return slices.ContainsFunc([]string{"http://" + host, "https://" + host, "http://" + hostPort, "https://" + hostPort}, p.isAdmitted)
}

func isPreflight(request *http.Request) bool {
	return request.Method == http.MethodOptions && request.Header.Get("Origin") != ""
}

func isLoopbackOrigin(origin string) bool {
	parsed, err := url.Parse(origin)
	if err != nil {
		return false
	}
	host := parsed.Hostname()
	return host == "localhost" || strings.HasSuffix(host, ".localhost") || net.ParseIP(host).IsLoopback()
}
