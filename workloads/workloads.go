// Package workloads holds the standard workloads, and builds the demo's into meridian.
package workloads

import _ "embed" // for go:embed

// Demo is what `meridian up` runs when it is given no workload.
//
//go:embed demo.yaml
var Demo []byte
