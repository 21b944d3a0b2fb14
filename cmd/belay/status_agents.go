package main

import (
	"fmt"
	"strings"

	"github.com/meridian-network/belay/api"
)

// agentPartsText says what an agent does for a stock sequencer. It is empty if that is nothing.
func agentPartsText(parts api.AgentParts) string {
	var texts []string
	add := func(format string, args ...any) { texts = append(texts, fmt.Sprintf(format, args...)) }
	if obey := parts.Obey; obey != nil && obey.DryRun {
		add("obeys as a dry run (%d rebuilds)", obey.Rebuilds)
	} else if obey != nil {
		add("obeys (%d rebuilds)", obey.Rebuilds)
	}
	switch filter := parts.Filter; {
	case filter == nil:
	case filter.Beside:
		add("compares with another filter (%d checks, %d refused only by Belay, %d admitted only by Belay)",
			filter.Admitted+filter.Refused, filter.Stricter, filter.Looser)
	case filter.Failsafe:
		add("has raised the pool's failsafe")
	default:
		add("filters the pool (%d admitted, %d refused)", filter.Admitted, filter.Refused)
	}
	if engine := parts.Engine; engine != nil {
		add("checks blocks (%d passed, %d emptied)", engine.Passed, engine.Emptied)
	}
	return strings.Join(texts, ", ")
}
