package gateway

import (
	"context"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
)

func TestOnlySpellingsWithEqualAddressesShareAResolution(t *testing.T) {
	for _, test := range []struct {
		first, second string
		isShared      bool
	}{{"KIR", "kir", true}, {"KIR", "kır", false}, {"izmir", "İzmir", true}, {"İzmir", "i\u0307zmir", false}} {
		started, release := make(chan struct{}, 3), make(chan struct{})
		resolver := nameResolver{queued: make(map[string]*resolution), resolve: func(context.Context, string, string) (catalog.Entry, error) {
			started <- struct{}{}
			<-release
			return catalog.Entry{}, nil
		}}
		joinResolution := func(name string) *resolution {
			joined, err := resolver.joinResolution(t.Context(), "a", name)
			if err != nil {
				t.Fatal(err)
			}
			return joined
		}
		joinResolution(test.first)
		<-started
		if isShared := joinResolution(test.first) == joinResolution(test.second); isShared != test.isShared {
			t.Errorf("%q and %q: isShared is %t, expected %t", test.first, test.second, isShared, test.isShared)
		}
		close(release)
	}
}
