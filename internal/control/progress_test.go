package control

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/rpc"
)

func TestProgressReachesOnlyCallersThatAcceptIt(t *testing.T) {
	reports := make(chan struct{}, 1)
	client, _ := startServer(t, nil, map[string]Handler{
		"report": func(ctx context.Context, _ json.RawMessage, _ []byte) (any, error) {
			if !rpc.HasProgressHandler(ctx) {
				return false, nil
			}
			rpc.ReportProgress(ctx)
			select {
			case <-reports:
				return true, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		},
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for expected, callCtx := range map[bool]context.Context{false: ctx, true: rpc.WithProgressHandler(ctx, func() { rpc.Signal(reports) })} {
		var isReported bool
		if err := client.Call(callCtx, "report", nil, nil, &isReported); err != nil || isReported != expected {
			t.Errorf("isReported is %v with error %v, expected %v", isReported, err, expected)
		}
	}
}
