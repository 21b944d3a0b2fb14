//go:build !amd64

package hashing

func leaveVectorMode() {}
