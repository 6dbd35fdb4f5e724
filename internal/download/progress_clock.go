package download

import "time"

const (
	// stallThreshold without a block makes a fetch try what it otherwise finds too costly or unlikely.
	stallThreshold = 2 * time.Second
	// maxTickGap is above the interval of a CPU-bound process's ticks. The rest of a longer gap is a pause of
	// the process, in which no source could have delivered.
	maxTickGap = 2 * time.Second
	// A wait extends the timeout by its own length, or by the rotation of a crowd of up to maxExtensionFactor times that.
	maxExtensionFactor = 3
)

// waitCause decides how time without a block counts.
type waitCause uint8

const (
	// waitForOwnRequests does not count: only this node's other requests keep the fetch from asking a source.
	waitForOwnRequests waitCause = iota
	// waitForDial does not count: the fetch has no open request, and the dialAllowance admits none.
	waitForDial
	// waitForDialAndLateSource counts like waitForDownlink: the dialAllowance keeps the fetch from asking others.
	waitForDialAndLateSource
	// waitForTurnAndLateSource counts as a stall, but not toward the timeout: the fetch awaits its turn at one
	// holder while another is late.
	waitForTurnAndLateSource
	// waitForDownlink counts, and extends the timeout: the responses may be waiting for others that fill the downlink.
	waitForDownlink
	// waitForCrowd counts, and extends the timeout: the fetch awaits its turn at a holder with many other readers.
	waitForCrowd
	// waitForSources counts in full.
	waitForSources
)

// progressClock is the only measure of how long a fetch has gone without progress.
type progressClock struct {
	timeout  time.Duration
	tickedAt time.Time
	// The fetch has waited for its sources for stallTime since the last block, and for directStallTime since
	// the last one without a relay.
	stallTime, directStallTime time.Duration
	// waitTime is the part of stallTime that counts toward the timeout, and backlogTime and crowdTime its parts that extend it.
	waitTime, backlogTime, crowdTime time.Duration
	// rotationTime is the greatest fetch.estimateRotationTime during waitTime.
	rotationTime time.Duration
	// idleTime is all the time since the last block. cpuBoundTime and dialTime are the parts that explain a timeout.
	idleTime, cpuBoundTime, dialTime time.Duration
}

// tick returns the time since the last tick that may count, and the time for which the process was paused.
func (c *progressClock) tick(now time.Time, isCPUBound bool) (elapsed, pauseTime time.Duration) {
	elapsed = min(now.Sub(c.tickedAt), maxTickGap)
	pauseTime = now.Sub(c.tickedAt) - elapsed
	c.tickedAt = now
	if isCPUBound {
		elapsed /= 4 // The wait is mostly this process's own.
		c.cpuBoundTime += elapsed
	}
	return elapsed, pauseTime
}

func (c *progressClock) addTime(elapsed time.Duration, cause waitCause) {
	c.idleTime += elapsed
	if cause == waitForDial || cause == waitForDialAndLateSource {
		c.dialTime += elapsed
	}
	if cause == waitForOwnRequests || cause == waitForDial {
		return
	}
	c.stallTime += elapsed
	c.directStallTime += elapsed
	if cause != waitForTurnAndLateSource {
		c.waitTime += elapsed
	}
	if cause == waitForDownlink || cause == waitForDialAndLateSource {
		c.backlogTime += elapsed
	}
	if cause == waitForCrowd {
		c.crowdTime = c.waitTime - c.backlogTime // The report of a crowd comes late, and explains the wait before it too.
	}
}

// recordBlock takes the arrival of a missing block.
func (c *progressClock) recordBlock(isRelayed bool) {
	c.restart()
	if !isRelayed {
		c.directStallTime = 0
	}
}

func (c *progressClock) restart() {
	c.stallTime = 0
	c.idleTime = 0
	c.cpuBoundTime = 0
	c.dialTime = 0
	c.restartWait()
}

// restartWait restarts the timeout, but does not end the stall.
func (c *progressClock) restartWait() {
	c.waitTime = 0
	c.backlogTime = 0
	c.crowdTime = 0
	c.rotationTime = 0
}

// getRemainingTime bounds the extension, because a source that withholds the chunk looks the same.
func (c *progressClock) getRemainingTime() time.Duration {
	maxExtension := min(max(c.rotationTime, c.timeout), maxExtensionFactor*c.timeout)
	return c.timeout + min(c.backlogTime+c.crowdTime, maxExtension) - c.waitTime
}

func (c *progressClock) hasExpired() bool { return c.getRemainingTime() < 0 }

// isNearTimeout stays false while the fetch advances in a holder's queue, however long it has had no block.
func (c *progressClock) isNearTimeout() bool { return c.getRemainingTime() < c.timeout/2 }

func (c *progressClock) isStalled() bool { return c.stallTime > min(stallThreshold, c.timeout/4) }

// risksTimeout reports whether the fetch has to try every holder and route now, whatever that costs.
func (c *progressClock) risksTimeout() bool { return c.stallTime > c.timeout/4 }
