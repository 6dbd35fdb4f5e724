package trace

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Seconds is a duration, or a time relative to the start of the workload. It decodes from a
// number or from a string such as "250ms".
type Seconds float64

// Bytes is a size. It decodes from a number or from a string such as "50MB" or "4MiB".
type Bytes int64

// BitRate is in bits per second. It decodes from a number or from a string such as "50Mbit".
type BitRate int64

// ToSeconds converts duration, rounded to microseconds to keep encodings short.
func ToSeconds(duration time.Duration) Seconds {
	return Seconds(duration.Round(time.Microsecond).Microseconds()) / 1e6
}

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(math.Round(float64(s) * 1e9)) }

// UnmarshalJSON implements json.Unmarshaler.
func (s *Seconds) UnmarshalJSON(data []byte) error {
	return decodeQuantity(data, s, `a duration such as "90s"`, func(text string) (float64, error) {
		duration, err := time.ParseDuration(text)
		return duration.Seconds(), err
	})
}

// UnmarshalJSON implements json.Unmarshaler.
func (b *Bytes) UnmarshalJSON(data []byte) error {
	return decodeQuantity(data, b, `a size such as "50MB"`, parseCount)
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *BitRate) UnmarshalJSON(data []byte) error {
	return decodeQuantity(data, r, `a rate such as "50Mbit"`, func(text string) (float64, error) {
		count, hasUnit := strings.CutSuffix(strings.TrimSuffix(text, "/s"), "bit")
		if !hasUnit {
			return 0, fmt.Errorf("rate %q has no unit", text)
		}
		return parseCount(count)
	})
}

func parseCount(text string) (float64, error) {
	count, err := humanize.ParseBytes(text)
	return float64(count), err
}

// maxQuantity keeps conversions to int64 defined.
const maxQuantity = 1 << 53

func decodeQuantity[T ~float64 | ~int64](data []byte, target *T, expected string, parse func(string) (float64, error)) error {
	var value float64
	var err error
	if data[0] == '"' {
		var text string
		if err = json.Unmarshal(data, &text); err == nil {
			value, err = parse(text)
		}
	} else {
		err = json.Unmarshal(data, &value)
	}
	if err != nil || math.Abs(value) > maxQuantity {
		return fmt.Errorf("%s is not %s", data, expected)
	}
	*target = T(value)
	return nil
}

// FormatKey returns r as part of a report's key. Such keys sort by rate.
func (r BitRate) FormatKey() string { return fmt.Sprintf("%04.0f_mbit", float64(r)/1e6) }
