package main

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/lumen-archive/lumen"
)

// rateRule is a flag value such as "mon-fri 08:00-18:00 1Mbit/s", with an optional download rate.
type rateRule lumen.RateRule

var (
	rateRulePattern = regexp.MustCompile(`^([^0-9]*)([0-9]{1,2}:[0-5][0-9])\s*-\s*([0-9]{1,2}:[0-5][0-9])\s+([0-9.]+[^0-9]*?)(?:\s+([0-9.]+[^0-9]*))?$`)
	errRuleSyntax   = errors.New(`expected [DAYS] HH:MM-HH:MM UPLOAD_RATE [DOWNLOAD_RATE], such as "mon-fri 08:00-18:00 1Mbit/s"`)
)

func (r *rateRule) UnmarshalText(text []byte) error {
	rule, err := parseRateRule(string(text))
	if err != nil {
		return fmt.Errorf("rule %q: %w", text, err)
	}
	*r = rateRule(rule)
	return nil
}

func parseRateRule(text string) (rule lumen.RateRule, err error) {
	match := rateRulePattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return rule, errRuleSyntax
	}
	if rule.Days, err = parseWeekdays(match[1]); err != nil {
		return rule, err
	}
	rule.Start = parseTimeOfDay(match[2])
	rule.End = parseTimeOfDay(match[3])
	for index, rate := range []*int64{&rule.UploadRate, &rule.DownloadRate} {
		if rateText := match[4+index]; rateText != "" {
			err = errors.Join(err, (*byteRate)(rate).UnmarshalText([]byte(rateText)))
		}
	}
	if err == nil && rule.UploadRate == 0 && rule.DownloadRate == 0 {
		return rule, errors.New("a rate of 0 means no cap, and does not pause the node; the lowest cap is 16kB/s")
	}
	return rule, errors.Join(err, rule.Validate())
}

// parseTimeOfDay takes HH:MM as rateRulePattern has matched it.
func parseTimeOfDay(text string) time.Duration {
	duration, _ := time.ParseDuration(strings.Replace(text, ":", "h", 1) + "m")
	return duration
}

// parseWeekdays parses days and ranges of days, such as "mon-wed, sat".
func parseWeekdays(text string) (days []time.Weekday, err error) {
	if strings.TrimSpace(text) == "" {
		return nil, nil
	}
	for part := range strings.SplitSeq(text, ",") {
		firstName, lastName, isRange := strings.Cut(part, "-")
		if !isRange {
			lastName = firstName
		}
		day, firstErr := parseWeekday(firstName)
		last, lastErr := parseWeekday(lastName)
		if err := cmp.Or(firstErr, lastErr); err != nil {
			return nil, err
		}
		for ; day != last; day = (day + 1) % 7 {
			days = append(days, day)
		}
		days = append(days, last)
	}
	return days, nil
}

func parseWeekday(name string) (time.Weekday, error) {
	name = strings.TrimSpace(name)
	for day := time.Sunday; day <= time.Saturday; day++ {
		if strings.EqualFold(name, day.String()) || strings.EqualFold(name, day.String()[:3]) {
			return day, nil
		}
	}
	return 0, fmt.Errorf("%q is not a day such as mon or Monday", name)
}
