//go:build !amd64

package hashing

import "github.com/ethereum/go-ethereum/common"

func bestLanes() int { return 4 }

func (b *Batch) permute() { b.narrow.Permute() }

func (b *Batch) sumInGroups([]common.Hash) bool { return false }
