package nodeinfo

import (
	"fmt"
	"time"
)

// StageReplay is the Progress.Stage of block catch-up. Package snapshot defines the others.
const StageReplay = "replaying_blocks"

// Progress describes the current stage of catch-up or snapshot synchronization.
type Progress struct {
	Stage string
	// Fraction of the stage is complete, from 0 to 1.
	Fraction float64
	// At most one rate is set.
	BlocksPerSecond, BytesPerSecond float64
	// Remaining estimates the rest of the stage. Zero means unknown.
	Remaining time.Duration
}

func (p Progress) String() string {
	text := p.Stage
	switch {
	case p.BlocksPerSecond > 0:
		text += fmt.Sprintf(", %.1f%% at %.1f blocks/s", 100*p.Fraction, p.BlocksPerSecond)
	case p.BytesPerSecond > 0:
		text += fmt.Sprintf(", %.1f%% at %.1f MB/s", 100*p.Fraction, p.BytesPerSecond/1e6)
	case p.Fraction > 0:
		text += fmt.Sprintf(", %.1f%%", 100*p.Fraction)
	}
	if p.Remaining > 0 {
		text += fmt.Sprintf(", %s remaining", p.Remaining.Round(time.Second))
	}
	return text
}
