package knownissues

import "github.com/caldera-inference/tandem/internal/testtools/knownissue"

var reproductions = map[string]reproduction{
	"two_nginx_hide_truncation": {"clients/proxy_chain_truncation.py", knownissue.Issue{Violation: `^the body ended normally after \d+ of about 1000 chunks`}},
}
