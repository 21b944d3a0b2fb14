package recovery

import (
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/simulation/sched"
)

func ReadTakeoverSecret(*config.Config) (TakeoverSecret, error) {
	return TakeoverSecret{Key: takeoverKeyOf(sched.Host[interface{ TakeoverSecret() [32]byte }]().TakeoverSecret())}, nil
}
