//go:build !linux

package bulk

func lowerPriority() {}
