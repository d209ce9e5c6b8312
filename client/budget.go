package client

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/quota"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// tokenState is what an operation's current attempt has from the retry budget.
type tokenState uint8

const (
	// tokenUnneeded is the state of a first attempt, and of one that the retry.Allowance covers.
	tokenUnneeded tokenState = iota
	// tokenDue follows a failed attempt.
	tokenDue
	// tokenHeld is returned unless the attempt fails.
	tokenHeld
	// tokenReturned belongs to an attempt that is unanswered for long, which a node has probably accepted.
	tokenReturned
)

// resendState is an operation's dealings with the retry budget.
type resendState struct {
	token   tokenState
	account retry.Account
	// awaitsQuota is true if the timeout does not run until the next attempt.
	awaitsQuota bool
	// failedTarget is the node of the latest attempt.
	failedTarget *peer
	allowance    retry.Allowance
	// A shed operation fails if it has no token at shedDeadline, or retry.MaxThrottleTime after throttleTime.
	shedDeadline, throttleTime time.Time
	// throttleSuccessCount is the cluster's successCount at throttleTime.
	throttleSuccessCount uint64
}

func (c *cluster) updateBudgetLocked() {
	c.budget.SetNodeCount(c.router.GetTable().CountNodes())
	c.budget.AddIncome(time.Since(c.startTime), c.successCount.Load())
}

// recordFailedAttempt makes the next attempt wait for a token of account.
func (o *operation) recordFailedAttempt(target *peer, account retry.Account) {
	r := &o.resend
	if r.token == tokenReturned {
		o.cluster.mutex.Lock()
		o.cluster.budget.Withdraw(r.account)
		o.cluster.mutex.Unlock()
	}
	r.token, r.account, r.failedTarget, r.awaitsQuota = tokenDue, account, target, false
}

// returnToken follows an attempt that was accepted or not sent.
func (o *operation) returnToken() {
	if r := &o.resend; r.token == tokenHeld {
		r.token = tokenReturned
		o.cluster.mutex.Lock()
		o.cluster.budget.Deposit(r.account, 1)
		o.cluster.mutex.Unlock()
		o.cluster.tokenSignals[r.account].Notify()
	}
}

// tryAcquireToken reports whether the operation may be resent.
func (o *operation) tryAcquireToken() bool {
	c, r := o.cluster, &o.resend
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateBudgetLocked()
	number, primary := c.router.FindPrimary(o.partition)
	primaryPeer := c.findPrimaryLocked(o.partition)
	if r.allowance.TakeResend(number, primary, primaryPeer != nil && primaryPeer != r.failedTarget) {
		r.token = tokenUnneeded
	} else if c.budget.HasToken(r.account) {
		c.budget.Withdraw(r.account)
		r.token = tokenHeld
	}
	if c.budget.HasToken(r.account) {
		c.tokenSignals[r.account].Notify()
	}
	return r.token != tokenDue
}

// waitForToken waits until tryAcquireToken may succeed. It returns false if a shed operation should fail instead.
func (o *operation) waitForToken(target *peer) bool {
	c, r := o.cluster, &o.resend
	var changed <-chan struct{}
	switch {
	case r.awaitsQuota:
		defer o.restartTimeout()
	case r.account == retry.AccountShed:
		defer c.throttledCount.Add(-1)
		o.updateThrottleTime()
		if c.throttledCount.Add(1) > maxWaitingCount || time.Since(r.throttleTime) > retry.MaxThrottleTime ||
			time.Now().After(r.shedDeadline) {
			return false
		}
	default:
		var moved bool
		if changed, moved = o.watchPrimary(target, 0); moved {
			return true
		}
	}
	timer := time.NewTimer(o.retry.DrawBackoff(random))
	defer timer.Stop()
	select {
	case <-c.tokenSignals[r.account]:
	case <-changed:
	case <-timer.C:
	case <-o.getBoundedContext().Done():
	}
	return true
}

// updateThrottleTime lets a bulk loader wait for as long as the cluster makes progress.
func (o *operation) updateThrottleTime() {
	r, successCount := &o.resend, o.cluster.successCount.Load()
	if r.throttleTime.IsZero() || o.isLimited() && successCount != r.throttleSuccessCount {
		r.throttleTime, r.throttleSuccessCount = time.Now(), successCount
	}
}

// waitAfterShedding waits for the backoff after CODE_OVERLOADED. It returns false if the operation should fail.
func (o *operation) waitAfterShedding() bool {
	o.leaveSearch()
	if o.response.ResolveReason() == wire.Reason_REASON_QUOTA && quota.IsRetriedByCaller(o.ctx) {
		if !o.retry.IsUncertain() {
			return false
		}
		// The caller cannot repeat it, because an earlier attempt could then be applied after a later operation.
		quota.WaitForRetry(o.getBoundedContext())
		o.restartTimeout()
		o.resend.awaitsQuota = true
		return true
	}
	c := o.cluster
	defer c.throttledCount.Add(-1)
	if c.throttledCount.Add(1) > maxWaitingCount {
		return false
	}
	c.mutex.Lock()
	minBackoff := c.streak.RecordShed(time.Since(c.startTime), c.successCount.Load(), random)
	c.mutex.Unlock()
	o.updateThrottleTime()
	o.resend.shedDeadline = time.Now().Add(retry.GetMaxWait(time.Until(o.deadline)))
	wait.Sleep(o.getBoundedContext(), max(o.retry.DrawBackoff(random), minBackoff))
	return true
}
