package worker

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
)

// Injected violations, named as in the report. Each makes a correct node look faulty at the boundary
// where the harness observes it. An unadvertised message needs none: a control really sends one.
const (
	injectWrongData         = "wrong_data"
	injectNotFound          = "false_not_found"
	injectLoss              = "lost_after_ack"
	injectRepeatedSigner    = "under_receipted"
	injectUnansweredRequest = "unanswered_request"
)

func checkInjection(injection string) error {
	known := []string{injectWrongData, injectNotFound, injectLoss, injectRepeatedSigner, injectUnansweredRequest}
	if injection != "" && !slices.Contains(known, injection) {
		return fmt.Errorf("plant is %q, expected one of %q", injection, known)
	}
	return nil
}

// injectReceipts makes one node the signer of two receipts, and leaves 4 distinct signers.
func injectReceipts(receipts []identity.Receipt, injection string) []identity.Receipt {
	if injection != injectRepeatedSigner || len(receipts) < 4 {
		return receipts
	}
	return append(slices.Clone(receipts[:4]), receipts[0])
}

type faultyFetcher struct {
	fetcher   files.Fetcher
	injection string
}

func injectFetcher(fetcher files.Fetcher, injection string) files.Fetcher {
	if injection == "" {
		return fetcher
	}
	return faultyFetcher{fetcher, injection}
}

func (f faultyFetcher) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	original, altered := f.fetcher.StartFetch(ctx, request), make(chan download.Result, 1)
	go func() {
		result := <-original
		switch {
		case f.injection == injectWrongData && len(result.Data) > 0:
			result.Data = bytes.Clone(result.Data)
			result.Data[len(result.Data)-1] ^= 1
		case f.injection == injectNotFound:
			result = download.Result{Err: download.ErrNotFound}
		case f.injection == injectLoss:
			result = download.Result{Err: download.ErrTimeout}
		}
		altered <- result
	}()
	return altered
}
