package loadgen

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// ParseSteps converts a list such as "10000:30s,45000:1m" to one phase for each RATE:DURATION.
func ParseSteps(text string) (phases []Phase, err error) {
	for index, step := range strings.Split(text, ",") {
		rateText, durationText, _ := strings.Cut(step, ":")
		rate, rateErr := strconv.ParseFloat(strings.TrimSpace(rateText), 64)
		duration, durationErr := time.ParseDuration(strings.TrimSpace(durationText))
		if rateErr != nil || durationErr != nil || duration < time.Millisecond {
			return nil, fmt.Errorf("step %d is %q, expected a rate and a positive duration, such as 10000:30s", index+1, step)
		}
		phases = append(phases, Phase{Name: fmt.Sprintf("step %d", index+1), DurationMs: duration.Milliseconds(), Rate: rate})
	}
	return phases, nil
}
