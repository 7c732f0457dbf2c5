// Package address interprets network addresses as operators write them, and
// listens on them.
package address

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

var hostPortPattern = regexp.MustCompile(`^([a-z0-9._-]*|\[[0-9a-f:.]+\])(?::([0-9]+))?$`)

// Normalize returns text as host:port. text may have the scheme http or https and
// a trailing slash, and may lack the port if defaultPort is not "".
func Normalize(text, defaultPort string) (string, error) {
	trimmed := strings.ToLower(strings.TrimSpace(text))
	trimmed = strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(trimmed, "http://"), "https://"), "/")
	if strings.Contains(trimmed, ":") && net.ParseIP(trimmed) != nil {
		trimmed = "[" + trimmed + "]"
	}
	isNumber := strings.Trim(trimmed, "0123456789") == ""
	if match := hostPortPattern.FindStringSubmatch(trimmed); match != nil && !isNumber {
		port := cmp.Or(match[2], defaultPort)
		if _, err := strconv.ParseUint(port, 10, 16); err == nil {
			return match[1] + ":" + port, nil
		}
	}
	return "", fmt.Errorf("address %q must have the form HOST:PORT", text)
}

// AddToPort returns the address text with offset added to its port. Port 0 stays 0.
func AddToPort(text string, offset uint16) (string, error) {
	hostPort, err := Normalize(text, "")
	if err != nil {
		return "", err
	}
	host, portText, _ := net.SplitHostPort(hostPort) // validated above
	port, _ := strconv.Atoi(portText)
	if port > 0 {
		port += int(offset)
	}
	if port > math.MaxUint16 {
		return "", fmt.Errorf("the port of %s plus %d exceeds %d", hostPort, offset, math.MaxUint16)
	}
	return net.JoinHostPort(host, strconv.Itoa(port)), nil
}

// GetHost returns the host of address, which may lack the port.
func GetHost(address string) string { return (&url.URL{Host: address}).Hostname() }

// IsLoopback reports whether the host of address is localhost or a loopback IP
// address. It never resolves a name.
func IsLoopback(address string) bool {
	host := GetHost(address)
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// IsUnspecified reports whether address stands for all interfaces.
func IsUnspecified(address string) bool {
	host := GetHost(address)
	return host == "" || net.ParseIP(host).IsUnspecified()
}
