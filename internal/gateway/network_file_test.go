package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/identity"
)

func TestNetworkFileHasTheRevocationsOfEveryAnnouncedCopy(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		handler := a.NewClient().NewGateway(lumen.GatewayOptions{})
		for expectedCount := range 3 {
			if expectedCount > 0 {
				revoking := *a.Network
				must(0, revoking.Revoke(a.Root, identity.GenerateKeyPair().Public()))
				must(0, a.NewClient().PublishRevocations(t.Context(), &revoking))
				time.Sleep(time.Minute)
			}
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/network.toml", nil))
			served := must(identity.ParseNetwork(response.Body.Bytes()))
			if keys := must(served.ParseRevocations(served.Revocations)).Keys; len(keys) != expectedCount {
				t.Fatalf("the file revokes %d keys, expected %d", len(keys), expectedCount)
			}
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
