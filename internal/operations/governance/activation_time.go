package governance

import (
	"fmt"
	"math"
	"strings"
	"time"

	"nerova.example/ledger/protocol"
)

// NewActivationTimeAction returns the action that keeps the next version from activating before the time in text. "none" ends that.
func (s State) NewActivationTimeAction(text string) (protocol.Action, error) {
	action := protocol.SetActivationTime{Version: s.Version + 1}
	if strings.EqualFold(text, "none") {
		return action, nil
	}
	instant, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1))
	if err != nil || instant.UnixMilli() <= 0 {
		return nil, fmt.Errorf("time is %q, expected none, or a date and time with a UTC offset, such as 2027-03-06T09:00:00Z", text)
	}
	action.NotBeforeMs = uint64(instant.UnixMilli())
	return action, nil
}

func describeActivationTime(action protocol.SetActivationTime) string {
	if action.NotBeforeMs == 0 {
		return fmt.Sprintf("let protocol version %d activate at any time", action.Version)
	}
	instant := time.UnixMilli(int64(min(action.NotBeforeMs, math.MaxInt64))).UTC()
	return fmt.Sprintf("do not activate protocol version %d before %s", action.Version, instant.Format(time.RFC3339))
}
