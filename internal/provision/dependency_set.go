package provision

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common/math"

	"github.com/meridian-network/belay/internal/base/jsonerror"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

// dependencySet is what Belay uses of the OP Stack's file of that name.
type dependencySet struct {
	Dependencies map[message.ChainID]struct {
		ActivationTime math.HexOrDecimal64 `json:"activationTime"`
	} `json:"dependencies"`
	ExpiryWindowSeconds uint32 `json:"overrideMessageExpiryWindow"`
}

// ApplyDependencySet makes the chains in an OP Stack's dependency-set file derived, with the file's expiry window,
// and the activation times that older files have. The network must have just those chains, or Belay and the rollups would accept different messages.
func ApplyDependencySet(path string, network *config.Network) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var set dependencySet
	if err := json.Unmarshal(config.PlainText(text), &set); err != nil {
		return fmt.Errorf("%s is not a dependency set in JSON: %w", path, jsonerror.Plain(err))
	}
	var mismatches []error
	for i := range network.Chains {
		chain := &network.Chains[i]
		entry, listed := set.Dependencies[chain.ID]
		if !listed {
			mismatches = append(mismatches, fmt.Errorf("%s has no chain %v under \"dependencies\"", path, chain.ID))
		}
		chain.Derived, chain.Activation = true, uint64(entry.ActivationTime)
		delete(set.Dependencies, chain.ID)
	}
	for id := range set.Dependencies {
		mismatches = append(mismatches,
			fmt.Errorf("%s names chain %v, but none of the nodes given serves it", path, id))
	}
	network.ExpiryWindow = time.Duration(set.ExpiryWindowSeconds) * time.Second
	return errors.Join(mismatches...)
}
