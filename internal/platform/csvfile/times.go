package csvfile

import (
	"errors"
	"strings"
	"time"
)

// timeLayouts have a single meaning. A day and a month around a slash do not, nor does a time without a zone.
var timeLayouts = []string{time.RFC3339, time.DateOnly, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05Z0700", "2006/1/2", "2.1.2006"}

var errInvalidTime = errors.New("expected a date after 1970 such as 2027-01-08, or a time with a zone such as 2027-01-08T17:00:00+01:00")

// ParseTimeMs returns the Unix time of text in milliseconds. A date means midnight UTC.
func ParseTimeMs(text string) (uint64, error) {
	text = strings.ToUpper(strings.Replace(text, " ", "T", 1))
	for _, layout := range timeLayouts {
		if parsed, err := time.Parse(layout, text); err == nil && parsed.UnixMilli() > 0 {
			return uint64(parsed.UnixMilli()), nil
		}
	}
	return 0, errInvalidTime
}
