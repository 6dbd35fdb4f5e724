package main

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestSizes(t *testing.T) {
	const invalid = -1
	for text, expected := range map[string]byteSize{
		"0": 0, "512": 512, "500GB": 500e9, "500 gb": 500e9, "2G": 2e9, "1.5TiB": 3 << 39, "64Mi": 64 << 20,
		"": invalid, "-1": invalid, "1,5GB": invalid, "1 000": invalid, "0.1": invalid, "5Gbit": invalid, "9999PB": invalid,
	} {
		actual := byteSize(invalid)
		if err := actual.UnmarshalText([]byte(text)); actual != expected || (err != nil) != (expected == invalid) {
			t.Errorf("%q: got %d, %v, expected %d", text, actual, err, expected)
		}
	}
}

func TestDecimalSizesAreExact(t *testing.T) {
	expectedSizes := map[string]byteSize{"9007199254740993": 1<<53 + 1, "9223372036854775807": math.MaxInt64, "0.1KiB": 102, "010": 10}
	for thousandths := range byteSize(20000) {
		expectedSizes[fmt.Sprintf("%d.%03dMB", thousandths/1000, thousandths%1000)] = thousandths * 1000
	}
	for text, expected := range expectedSizes {
		var actual byteSize
		if err := actual.UnmarshalText([]byte(text)); actual != expected || err != nil {
			t.Fatalf("%q: got %d, %v, expected %d", text, actual, err, expected)
		}
	}
}

func TestRates(t *testing.T) {
	const invalid = -1
	for text, expected := range map[string]byteRate{
		"0": 0, "2MB/s": 2e6, "2MB": 2e6, "256KiB/s": 256 << 10, "8Mbit/s": 1e6, "8 Mbps": 1e6, "8mbit": 1e6, "8Mb/s": 1e6,
		"10": invalid, "10M": invalid, "10mb": invalid, "1,5MB/s": invalid, "2MB/h": invalid, "500GB": invalid, "1TB": invalid, "1GB/s": 1e9,
	} {
		actual := byteRate(invalid)
		if err := actual.UnmarshalText([]byte(text)); actual != expected || (err != nil) != (expected == invalid) {
			t.Errorf("%q: got %d, %v, expected %d", text, actual, err, expected)
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add("quota = '1.5TB'\nupload_rate = '8Mbit/s'\n[node]\nlisten = ':4747'\n[devnet]\nprotocol_versions = [1, 3]\n")
	root := kong.Must(new(commandLine), getDefaultPaths()).Model.Node
	f.Fuzz(func(t *testing.T, text string) {
		s := settings{values: make(map[*kong.Flag]string)}
		if s.parse(strings.NewReader(text), root) != nil {
			return
		}
		for flag, value := range s.values {
			if err := validateValue(flag, value); err != nil {
				t.Fatalf("accepted %s = %q: %v", flag.Name, value, err)
			}
		}
	})
}
