package audit

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"

	"github.com/lumen-archive/lumen/internal/keyspace"
)

// MaxPartCount bounds [CatalogPart.Count].
const MaxPartCount = 1 << 16

// CatalogPart is part Number, from 1, of Count parts that together have each entry once. All editions of a name
// are in the same part. The zero value is the whole catalog.
type CatalogPart struct{ Number, Count int }

func (p CatalogPart) String() string { return fmt.Sprintf("%d/%d", p.Number, p.Count) }

// UnmarshalText parses the result of String.
func (p *CatalogPart) UnmarshalText(text []byte) error {
	numberText, countText, _ := strings.Cut(string(text), "/")
	number, numberErr := strconv.Atoi(strings.TrimSpace(numberText))
	count, countErr := strconv.Atoi(strings.TrimSpace(countText))
	if numberErr != nil || countErr != nil || count == 0 {
		return newPartError(string(text))
	}
	*p = CatalogPart{Number: number, Count: count}
	_, err := p.getKeys()
	return err
}

func newPartError(text string) error {
	return fmt.Errorf("the part is %q, expected K/N with 1 <= K <= N <= %d, such as 2/4", text, MaxPartCount)
}

// getKeys returns the positions of the part's entries.
func (p CatalogPart) getKeys() (keyspace.Range, error) {
	switch {
	case p == CatalogPart{}:
		return keyspace.All, nil
	case p.Number < 1 || p.Number > p.Count || p.Count > MaxPartCount:
		return keyspace.Range{}, newPartError(p.String())
	}
	getStart := func(index int) uint64 {
		start, _ := bits.Div64(uint64(index%p.Count), 0, uint64(p.Count)) // The start after the last part is 2⁶⁴, which is 0.
		return start
	}
	return keyspace.Range{First: getStart(p.Number - 1), Last: getStart(p.Number) - 1}, nil
}
