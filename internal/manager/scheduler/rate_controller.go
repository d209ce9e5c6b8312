package scheduler

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
)

const (
	// The rate of copies stays above one a second for each nodesPerMinRate nodes, and above MinChangeRate. It starts at
	// twice that. A repair of large partitions is bound by Options.CopiesPerNode at any of these rates.
	nodesPerMinRate = 8
	MinChangeRate   = 50
	// The credit accumulates for burstDuration, or up to MinBurstCredit.
	burstDuration  = 100 * time.Millisecond
	MinBurstCredit = 32
	// A copy costs one credit. The move of a primary costs at most maxPrimaryMoveCost, and so little that the lowest rate
	// pays for minPrimaryMovesPerNode a second. A batch of an upgrade returns 5 primaries for each node of the cluster.
	maxPrimaryMoveCost, minPrimaryMovesPerNode = 0.25, 2
	// A planned reconfiguration is slow if it takes slowFactor times as long as the mean of the fastest period, plus
	// slowMargin.
	slowFactor = 3
	slowMargin = 30 * time.Millisecond
	// The rate changes after each ratePeriod with minSampleCount reconfigurations: it falls if one in slowDivisor was
	// slow, and otherwise rises if the credit was exhausted.
	ratePeriod     = 250 * time.Millisecond
	minSampleCount = 16
	slowDivisor    = 8
	rateDecrease   = 0.75
	rateIncrease   = 1.08
	// rateResetDelay without a change restores the initial rate.
	rateResetDelay = 10 * time.Second
)

// changeRateController limits the rate at which copies and moves of primaries start. Started all at once, the thousands
// of a rack's repair delay calls, peer heartbeats and failovers (journal/repair-pacing.md). Its measure of spare
// capacity is the duration of planned reconfigurations, each of which waits for the manager, the network and the disks
// of a quorum.
type changeRateController struct {
	// rate is in credits a second.
	rate, credit          float64
	refillTime, spendTime time.Duration
	// usualDuration is the lowest mean of a period, or 0 during the first.
	usualDuration time.Duration

	periodEnd              time.Duration
	sampleCount, slowCount int
	totalDuration          time.Duration
	wasExhausted           bool
}

func computeMinRate(nodeCount int) float64 {
	return float64(max(MinChangeRate, nodeCount/nodesPerMinRate))
}

func computePrimaryMoveCost(nodeCount int) float64 {
	return min(maxPrimaryMoveCost, computeMinRate(nodeCount)/float64(minPrimaryMovesPerNode*max(nodeCount, 1)))
}

func (c *changeRateController) refillCredit(now time.Duration, nodeCount int) {
	minRate := computeMinRate(nodeCount)
	if c.rate == 0 || now >= c.spendTime+rateResetDelay {
		*c = changeRateController{rate: 2 * minRate, refillTime: now, spendTime: view.Never}
		c.credit = c.getBurstCredit()
	}
	if now >= c.periodEnd && c.sampleCount >= minSampleCount {
		if c.slowCount*slowDivisor >= c.sampleCount {
			c.rate = max(c.rate*rateDecrease, minRate)
		} else if c.wasExhausted {
			c.rate *= rateIncrease
		}
		if mean := c.totalDuration / time.Duration(c.sampleCount); c.usualDuration == 0 || mean < c.usualDuration {
			c.usualDuration = mean
		}
		c.periodEnd = now + ratePeriod
		c.totalDuration = 0
		c.sampleCount = 0
		c.slowCount = 0
		c.wasExhausted = false
	}
	c.credit = min(c.credit+c.rate*(now-c.refillTime).Seconds(), c.getBurstCredit())
	c.refillTime = now
}

func (c *changeRateController) getBurstCredit() float64 {
	return max(MinBurstCredit, c.rate*burstDuration.Seconds())
}

func (c *changeRateController) hasCredit() bool { return c.credit >= 1 }

func (c *changeRateController) spendCredit(now time.Duration, credit float64) {
	c.credit -= credit
	c.spendTime = now
	c.wasExhausted = c.wasExhausted || !c.hasCredit()
}

// recordDuration records the duration of a planned reconfiguration.
func (c *changeRateController) recordDuration(duration time.Duration) {
	c.totalDuration += duration
	c.sampleCount++
	if c.usualDuration != 0 && duration > slowFactor*c.usualDuration+slowMargin {
		c.slowCount++
	}
}
