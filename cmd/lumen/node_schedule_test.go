package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestRateRules(t *testing.T) {
	for text, expected := range map[string]string{
		"8:00-18:30 8Mbit/s":                          "{[] 8h0m0s 18h30m0s 1000000 0} <nil>",
		" SAT-mon, Wednesday 22:00 - 24:00 0 2 MB/s ": "{[Saturday Sunday Monday Wednesday] 22h0m0s 24h0m0s 0 2000000} <nil>",
		"22:00-06:00 1.5 MB/s 2MB/s":                  "{[] 22h0m0s 6h0m0s 1500000 2000000} <nil>",
		"weekdays 8:00-9:00 1MB/s":                    "not a day",
		"8:00-25:00 1MB/s":                            "not within a day",
		"8:00-9:00 1kB/s":                             "minimum",
		"8:00-9:00 0":                                 "does not pause",
		"8:00-9:00 10M":                               "not a rate",
		"8-9 1MB/s":                                   "HH:MM",
	} {
		if actual := fmt.Sprintln(parseRateRule(text)); !strings.Contains(actual, expected) {
			t.Errorf("%q: got %s, expected %s", text, actual, expected)
		}
	}
}

func FuzzRateRule(f *testing.F) {
	f.Add("mon-fri,sun 08:00-18:00 1Mbit/s 2MB/s")
	f.Fuzz(func(t *testing.T, text string) {
		if rule, err := parseRateRule(text); err == nil && (rule.Validate() != nil || max(rule.UploadRate, rule.DownloadRate) == 0) {
			t.Fatalf("accepted %q as %+v", text, rule)
		}
	})
}
