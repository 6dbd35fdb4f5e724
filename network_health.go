package lumen

import (
	"context"

	"github.com/lumen-archive/lumen/internal/survey"
)

// NetworkHealth estimates a network's Nodes, UsedBytes, FreeBytes, Publishers and
// ChunksByLiveReplicas from a sample. docs/monitoring.md describes the fields.
type NetworkHealth = survey.Report

// SurveyNetwork samples about 300 nodes and 200 chunks, within a minute. It needs no key, and joins
// under a temporary identity, because a node's lookups would omit that node.
func SurveyNetwork(ctx context.Context, network *Network, options ClientOptions) (NetworkHealth, error) {
	client, err := NewClient(network, options)
	if err != nil {
		return NetworkHealth{}, err
	}
	defer client.Close()
	return client.ownNode.SurveyNetwork(ctx)
}
