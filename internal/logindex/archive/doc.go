// Package archive keeps a third copy of a log index's final segments in a bucket, each as one object (object.go).
// Nothing there is believed unless it has the digest that the agreed log gives.
//
// An [Archive] reads the bucket, and knows what it holds. A [Writer] fills it.
package archive
