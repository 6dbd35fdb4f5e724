package identity

import (
	"crypto/ed25519"
	"fmt"
	"strconv"
	"strings"
)

// quotaSeparator ends the name in the subject of a certificate with a quota. Nodes of every release verify such a
// certificate, and no name with a slash can publish in the catalog. journal/publisher-quotas.md has the alternatives.
const quotaSeparator = "/quota="

// Grant is what the root key certifies of a publisher's key.
type Grant struct {
	Name string
	// Quota bounds the bytes of the distinct chunks that the key uploads. 0 means no limit.
	Quota int64
	// IsModerator lets the key sign takedowns.
	IsModerator bool
}

// formatSubject returns the text of a certificate.
func (g Grant) formatSubject() (string, error) {
	if err := checkPublisherName(g.Name); err != nil {
		return "", err
	}
	switch suffix := quotaSeparator + strconv.FormatInt(g.Quota, 10); {
	case strings.Contains(g.Name, quotaSeparator):
		return "", fmt.Errorf("publisher name %q must not contain %q", g.Name, quotaSeparator)
	case g.Quota < 0:
		return "", fmt.Errorf("quota %d is negative", g.Quota)
	case g.Quota == 0:
		return g.Name, nil
	case len(g.Name+suffix) > MaxPublisherNameSize:
		return "", fmt.Errorf("publisher name %q has %d bytes, expected at most %d with this quota", g.Name, len(g.Name), MaxPublisherNameSize-len(suffix))
	default:
		return g.Name + suffix, nil
	}
}

// parseSubject takes anything that formatSubject does not produce as a name without a quota.
func parseSubject(subject string) (name string, quota int64) {
	name, digits, _ := strings.Cut(subject, quotaSeparator)
	quota, _ = strconv.ParseInt(digits, 10, 64)
	if name == "" || quota <= 0 || strconv.FormatInt(quota, 10) != digits {
		return subject, 0
	}
	return name, quota
}

// GetQuota returns the Grant.Quota of p, which may be nil.
func (p *Publisher) GetQuota() int64 {
	if p == nil {
		return 0
	}
	_, quota := parseSubject(p.certificate.getSubject())
	return quota
}

// GetQuota returns the Grant.Quota in the certificate of a, unverified, or 0 if a is empty or truncated.
func (a Authorization) GetQuota() int64 {
	if a.GetPublisher() == (PublicKey{}) {
		return 0
	}
	_, quota := parseSubject(certificate(a[:len(a)-ed25519.SignatureSize]).getSubject())
	return quota
}

// formatQuotaLine returns a line that releases without quotas do not accept, so that they cannot upload with the key.
func (p *Publisher) formatQuotaLine() string {
	if p.GetQuota() == 0 {
		return ""
	}
	return fmt.Sprintf("quota = %d # Bytes. The certificate states it, so editing this line has no effect.\n", p.GetQuota())
}
