package main

import (
	"context"
	"log/slog"
	"time"

	"github.com/lumen-archive/lumen"
)

const (
	readinessPollInterval = 50 * time.Millisecond
	problemPollInterval   = 2 * time.Second
)

// superviseNode logs the node's readiness and problems until ctx ends or the node has to restart.
func superviseNode(ctx context.Context, node *lumen.Node, logger *slog.Logger) (isRestartRequired bool) {
	var previous map[string]bool
	wasReady := false
	for interval := readinessPollInterval; ; interval = min(interval+readinessPollInterval, problemPollInterval) {
		select {
		case <-ctx.Done():
			return false
		case <-node.RestartRequired():
			return true
		case <-time.After(interval):
		}
		status := node.GetStatus()
		if status.IsReady() && !wasReady {
			wasReady = true
			logger.Info("node has joined and caught up", "peer_count", status.PeerCount)
			notifySupervisor(logger, "STATUS=Joined and caught up")
		}
		previous = logProblemChanges(logger, previous, status.Problems.List())
	}
}

// logProblemChanges returns the codes of problems, for the next call.
func logProblemChanges(logger *slog.Logger, previous map[string]bool, problems []lumen.Problem) map[string]bool {
	current := make(map[string]bool)
	for _, problem := range problems {
		current[problem.Code] = true
		if !previous[problem.Code] {
			logger.Warn(problem.Message, "problem", problem.Code)
		}
	}
	for code := range previous {
		if !current[code] {
			logger.Info("a problem has ended", "problem", code)
		}
	}
	return current
}
