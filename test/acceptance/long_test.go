//go:build long

package acceptance

func init() { isLongRun = true }
