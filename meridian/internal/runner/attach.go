package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// Attach reads from a running network's folder what is needed to put load on it.
func Attach(dir string) (*traffic.Plan, Endpoints, error) {
	var endpoints Endpoints
	listed, errEndpoints := os.ReadFile(filepath.Join(dir, endpointsFile))
	pulse, errPulse := os.ReadFile(filepath.Join(dir, pulseFile))
	if err := errors.Join(errEndpoints, errPulse); err != nil {
		return nil, endpoints, fmt.Errorf("no network is ready in %s: %w", dir, err)
	}
	start, errStart := strconv.ParseInt(string(pulse), 10, 64)
	w, errWorkload := workload.Load(filepath.Join(dir, workloadFile))
	if err := errors.Join(errStart, errWorkload, json.Unmarshal(listed, &endpoints)); err != nil {
		return nil, endpoints, err
	}
	return traffic.NewPlan(w, time.Unix(0, start)), endpoints, nil
}
