package main

import (
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// byteSize is a flag value such as 500GB or 1.5TiB.
type byteSize int64

// byteRate is a flag value such as 2MB/s or 20Mbit/s, in bytes per second.
type byteRate int64

// quantityPattern admits no comma, which is a decimal point in some countries and a thousands
// separator in others.
var quantityPattern = regexp.MustCompile(`^([0-9]+(?:\.[0-9]+)?)\s*((?i:[kmgtp]i?)?)(.*)$`)

// parseQuantity splits text into a number, scaled by its SI or binary prefix, and the unit.
func parseQuantity(text string) (value int64, unit string, ok bool) {
	match := quantityPattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return 0, "", false
	}
	multiplier, err := humanize.ParseBytes("1" + match[2])
	// In floating point, 4.1 times a million is less than 4,100,000.
	number, isNumber := new(big.Rat).SetString(match[1])
	if err != nil || !isNumber {
		return 0, "", false
	}
	number.Mul(number, new(big.Rat).SetUint64(multiplier))
	scaled := new(big.Int).Quo(number.Num(), number.Denom())
	// Zero can mean "no limit", so a fraction of a byte must not round down to it.
	return scaled.Int64(), match[3], scaled.IsInt64() && scaled.Sign() == number.Sign()
}

func (s *byteSize) UnmarshalText(text []byte) error {
	value, unit, ok := parseQuantity(string(text))
	if !ok || (unit != "" && !strings.EqualFold(unit, "B")) {
		return fmt.Errorf("%q is not a size such as 500MB, 1.5TB or 64GiB", text)
	}
	*s = byteSize(value)
	return nil
}

func (r *byteRate) UnmarshalText(text []byte) error {
	value, unit, ok := parseQuantity(string(text))
	switch {
	case ok && value == 0 && unit == "":
		*r = 0
	case ok && unit == "B" && value >= humanize.GByte:
		return fmt.Errorf("%q is an amount of data, expected a rate per second such as 20Mbit/s; for a node's monthly budget, use --monthly-traffic", text)
	case ok && (unit == "B/s" || unit == "B" || unit == "Bps"):
		*r = byteRate(value)
	case ok && (unit == "bps" || unit == "b/s" || strings.EqualFold(strings.TrimSuffix(unit, "/s"), "bit")):
		*r = byteRate(value/8 + min(value%8, 1))
	default:
		// A bare "10M" or "10mb" could be bits or bytes.
		return fmt.Errorf("%s is not a rate such as 20Mbit/s or 2.5MB/s", strconv.Quote(string(text)))
	}
	return nil
}

func formatSize(size int64) string { return humanize.Bytes(uint64(max(size, 0))) }
