package identity

import (
	"strings"
	"testing"
)

func FuzzSubject(f *testing.F) {
	for _, subject := range []string{"Maria", "Maria/quota=5", "/quota=5", "a/quota=05", "a/quota=-1", "a/quota=9223372036854775808", "a/quota=1/quota=2"} {
		f.Add(subject)
	}
	f.Fuzz(func(t *testing.T, subject string) {
		name, quota := parseSubject(subject)
		formatted, err := Grant{Name: name, Quota: quota}.formatSubject()
		if quota == 0 && name != subject || quota != 0 && checkPublisherName(subject) == nil && (err != nil || formatted != subject) {
			t.Fatalf("subject %q parses as %q with %d, which formats as %q, %v", subject, name, quota, formatted, err)
		}
	})
}

func TestGrantsThatDoNotFitACertificateAreRefused(t *testing.T) {
	for _, grant := range []Grant{{Name: "a", Quota: -1}, {Name: "a/quota=5"}, {Name: strings.Repeat("a", 57), Quota: 1}, {Quota: 1}} {
		if subject, err := grant.formatSubject(); err == nil {
			t.Errorf("grant %+v has the subject %q, expected an error", grant, subject)
		}
	}
}
