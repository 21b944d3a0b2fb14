//go:build !amd64

package hashing

func kernels() []*kernel { return []*kernel{portable} }

func sumKeyedInHardware([]Keyed) (done bool) { return false }
