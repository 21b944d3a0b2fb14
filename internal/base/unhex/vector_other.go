//go:build !amd64

package unhex

func vector([]byte) int { return 0 }
