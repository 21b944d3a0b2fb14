//go:build !linux

package bulk

func giveWay() {}
