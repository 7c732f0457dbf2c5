package admin

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/caldera-inference/tandem/internal/member/address"
)

// authorizeRequest returns nil if request may use the restricted endpoints.
func (s *Server) authorizeRequest(request *http.Request) error {
	if s.identity != nil {
		if err := s.identity.VerifyClient(*request.TLS); err != nil {
			return fmt.Errorf("this endpoint requires a member certificate: %w", err)
		}
	} else if !address.IsLoopback(request.Host) {
		// A foreign page can point its own DNS name at loopback (DNS rebinding).
		return errors.New("the Host header must be localhost or a loopback address")
	}
	if isFromForeignPage(request) {
		return errors.New("cross-origin requests are not allowed")
	}
	return nil
}

// isFromForeignPage reports whether a browser sent request for a page of another
// origin, other than by the user following a link.
func isFromForeignPage(request *http.Request) bool {
	switch request.Header.Get("Sec-Fetch-Site") {
	case "same-origin", "none":
		return false
	case "":
		origin := request.Header.Get("Origin")
		return origin != "" && origin != "http://"+request.Host && origin != "https://"+request.Host
	default:
		return request.Method != http.MethodGet || request.Header.Get("Sec-Fetch-Dest") != "document" || request.Header.Get("Sec-Fetch-User") != "?1"
	}
}
