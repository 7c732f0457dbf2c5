package imagefile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
)

const maxRedirectCount = 5

var (
	defaultPorts = map[string]string{"http": "80", "https": "443"}
	hostPattern  = regexp.MustCompile(`^((\*\.)?[\w-]+(\.[\w-]+)*|\[[0-9A-Fa-f:.]+\])(:[0-9]{1,5})?$`)
)

// Hosts lists those from which images may be fetched. An element is HOST or *.DOMAIN, with an optional :PORT.
// Without one, it allows only the default port of the URL's scheme.
type Hosts []string

// Validate returns an error that names the first invalid element.
func (h Hosts) Validate() error {
	for _, host := range h {
		if !hostPattern.MatchString(host) {
			return fmt.Errorf("%q must be a host name, *.DOMAIN or an IP address, with an optional :PORT", host)
		}
	}
	return nil
}

// CheckURL returns an error unless Fetch may request address.
func (h Hosts) CheckURL(address string) error {
	target, err := url.Parse(address)
	if err != nil || defaultPorts[target.Scheme] == "" {
		return fmt.Errorf("must have a data URL or an HTTP(S) URL, got %.32q", address)
	}
	defaultPort := defaultPorts[target.Scheme]
	actual := strings.ToLower(net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), defaultPort)))
	isAllowed := slices.ContainsFunc(h, func(allowed string) bool {
		if _, _, err := net.SplitHostPort(allowed); err != nil {
			allowed += ":" + defaultPort
		}
		suffix, isWildcard := strings.CutPrefix(strings.ToLower(allowed), "*")
		return actual == suffix || isWildcard && strings.HasSuffix(actual, suffix)
	})
	if !isAllowed {
		return fmt.Errorf("is on the host %.128q, which the gateway's --image-hosts does not allow; send a data URL instead", target.Host)
	}
	return nil
}

// Fetch returns the file at address. It calls charge with the size of each part that arrives, and ends at that function's first error.
func (h Hosts) Fetch(ctx context.Context, address string, charge func(size int) error) ([]byte, error) {
	if err := h.CheckURL(address); err != nil {
		return nil, err
	}
	client := http.Client{CheckRedirect: func(next *http.Request, earlier []*http.Request) error {
		if len(earlier) > maxRedirectCount {
			return fmt.Errorf("it has more than %d redirects", maxRedirectCount)
		}
		if err := h.CheckURL(next.URL.String()); err != nil {
			return fmt.Errorf("the target of its redirect %w", err)
		}
		return nil
	}}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, describeFetchError(err)
	}
	request.Header.Set("User-Agent", "tandem") // Some hosts refuse the default of a library.
	response, err := client.Do(request)
	if err != nil {
		return nil, describeFetchError(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, describeFetchError(fmt.Errorf("its server answered with status %d", response.StatusCode))
	}
	if response.ContentLength > engine.MaxImageSize {
		return nil, ErrTooLarge
	}
	data, err := io.ReadAll(chargedReader{io.LimitReader(response.Body, engine.MaxImageSize+1), charge})
	if err != nil {
		return nil, describeFetchError(err)
	}
	return data, nil
}

// describeFetchError omits the URL, which may be long or hold a credential.
func describeFetchError(err error) error {
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		err = urlError.Err
	}
	return fmt.Errorf("could not be fetched: %w", err)
}

type chargedReader struct {
	source io.Reader
	charge func(size int) error
}

func (r chargedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	return count, cmp.Or(r.charge(count), err)
}
