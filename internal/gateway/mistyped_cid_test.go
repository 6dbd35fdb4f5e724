package gateway_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
)

func TestMistypedCIDGetsNotFoundOrAdviceToCheckIt(t *testing.T) {
	archivetest.Run(t, 10, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		gateway := client.NewGateway(lumen.GatewayOptions{})
		// The first byte is part of the key's mark, and the last one is not.
		for index, expected := range map[int]error{0: lumen.ErrNotFound, len(a.CID.Key) - 1: lumen.ErrTimeout} {
			mistyped := a.CID
			mistyped.Key[index] ^= 1
			_, err := client.Stat(t.Context(), mistyped, "")
			if !errors.Is(err, expected) || errors.Is(err, lumen.ErrTimeout) && !strings.Contains(err.Error(), "check the CID") {
				t.Errorf("Stat with a wrong byte %d: %v, expected %v, and advice with a timeout", index, err, expected)
			}
			response := httptest.NewRecorder()
			gateway.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/lumen/"+mistyped.String(), nil))
			if !strings.Contains(response.Body.String(), "Check the CID") {
				t.Errorf("gateway with a wrong byte %d: %s, expected advice to check the CID", index, response.Body)
			}
		}
	})
}
