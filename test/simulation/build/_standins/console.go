package console

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
)

// Nobody looks at the console.
func (t *Timeline) Run(context.Context, prometheus.Gatherer) {}
