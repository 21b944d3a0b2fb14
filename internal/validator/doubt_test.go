package validator

import "testing"

func TestThePublicsHeldChecksDoNotLengthenASequencersPause(t *testing.T) {
	var w waiting
	if public := w.doubt(false, 100_000); public <= minDoubtPause {
		t.Errorf("100,000 checks are made again after %v", public)
	}
	if keyed := w.doubt(true, 1); keyed != minDoubtPause {
		t.Errorf("a sequencer's one check is made again after %v", keyed)
	}
}
