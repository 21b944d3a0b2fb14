// Package kubernetes holds deploy/kubernetes.yaml against Kubernetes's own types.
// It is a module of its own, so that Belay's users do not inherit those.
package kubernetes
