package pace

import "context"

// Work takes no simulated time, and so needs no pacing.
func (p *Pace) Pay(context.Context, Cost) {}
