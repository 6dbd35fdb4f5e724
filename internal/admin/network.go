package admin

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// surveyTTL keeps reloads of the network page from causing traffic.
const surveyTTL = time.Minute

// surveyCache runs one survey at a time.
type surveyCache struct {
	runSurvey func(context.Context) ([][2]string, error)

	lock      *semaphore.Weighted // Guards the fields below.
	rows      [][2]string
	expiresAt time.Time
}

func (c *surveyCache) getRows(ctx context.Context) ([][2]string, error) {
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.lock.Release(1)
	if time.Now().After(c.expiresAt) {
		rows, err := c.runSurvey(ctx)
		if err != nil {
			return nil, err
		}
		c.rows = rows
		c.expiresAt = time.Now().Add(surveyTTL)
	}
	return c.rows, nil
}
