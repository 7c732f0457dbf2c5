//go:build !linux || !amd64

package companion

import "context"

func runProcess(context.Context, []string) error { return errUnsupportedPlatform }
