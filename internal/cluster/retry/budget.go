package retry

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

const (
	// MaxThrottleTime is how long a shed operation waits for the Budget while no operation of the client succeeds.
	MaxThrottleTime = time.Second
	// resendAllowance is the number of free resends of an operation after its partition's configuration number has
	// risen. Their backoffs span the start of a new primary.
	resendAllowance = 8
	// LocateAllowance is the number of tokens that a locate earns by finding a higher configuration number. It exceeds the
	// cost of one search, because a node's partitions fail over together.
	LocateAllowance = 8

	accountCapacity = 256
	// locatesPerNode raises the capacity of AccountLocates, so that it covers the searches for a rack until its verdict.
	locatesPerNode = 8
)

// Account is a part of the Budget. The accounts are separate so that a flood of one kind of failure does not delay the
// recovery from another.
type Account uint8

// The accounts.
const (
	// AccountShed pays for resends after CODE_OVERLOADED.
	AccountShed Account = iota
	// AccountFailed pays for all other resends.
	AccountFailed
	// AccountLocates pays for locate requests.
	AccountLocates
	AccountCount
)

// incomes adds up to one token for five successful operations.
var incomes = [AccountCount]struct{ perSuccess, perSecond float64 }{
	AccountShed:    {0.1, 20},
	AccountFailed:  {0.05, 20},
	AccountLocates: {0.05, 50},
}

// Budget is a token bucket for every request of a client but the first attempts. Backoff alone does not prevent a retry
// storm, because the number of waiting operations grows for as long as the overload lasts. A resend that a node accepts
// returns its token, so the Budget bounds wasted requests, and a backlog drains as fast as it is served.
//
// The zero value is full. It is not goroutine-safe.
type Budget struct {
	spentTokens  [AccountCount]float64
	nodeCount    int
	updateTime   time.Duration
	successCount uint64
}

// SetNodeCount sets the size of the cluster.
func (b *Budget) SetNodeCount(nodeCount int) { b.nodeCount = nodeCount }

// AddIncome credits the time and the successes since the last call. successCount is the client's total.
func (b *Budget) AddIncome(now time.Duration, successCount uint64) {
	seconds, addedCount := (now - b.updateTime).Seconds(), float64(successCount-b.successCount)
	for account, income := range incomes {
		b.spentTokens[account] = max(0, b.spentTokens[account]-seconds*income.perSecond-addedCount*income.perSuccess)
	}
	b.updateTime, b.successCount = now, successCount
}

// HasToken reports whether account can pay for a request.
func (b *Budget) HasToken(account Account) bool {
	return b.spentTokens[account]+1 <= b.getCapacity(account)
}

// IsHalfFull reports whether account can pay for a request that must not displace more urgent ones.
func (b *Budget) IsHalfFull(account Account) bool {
	return b.spentTokens[account] <= b.getCapacity(account)/2
}

// Withdraw takes one token, even if that leaves a debt.
func (b *Budget) Withdraw(account Account) { b.spentTokens[account]++ }

// Deposit adds tokenCount tokens.
func (b *Budget) Deposit(account Account, tokenCount int) {
	b.spentTokens[account] = max(0, b.spentTokens[account]-float64(tokenCount))
}

func (b *Budget) getCapacity(account Account) float64 {
	if account == AccountLocates {
		return float64(accountCapacity + locatesPerNode*b.nodeCount)
	}
	return accountCapacity
}

// Allowance counts the resends of one operation that need no token. The zero value has none.
type Allowance struct {
	primary     primaryHint
	resendCount int
}

// Refill follows a move of the operation to another partition.
func (a *Allowance) Refill() { *a = Allowance{resendCount: resendAllowance} }

// TakeResend reports whether the next resend is free. number and primary are the result of Router.FindPrimary, and
// hasMoved is true if the previous attempt went to another node than primary.
func (a *Allowance) TakeResend(number id.ConfigurationNumber, primary id.Node, hasMoved bool) bool {
	current := primaryHint{number, primary}
	if primary != 0 && (hasMoved || a.primary.number != 0 && current.supersedesPrimary(a.primary)) {
		a.resendCount = resendAllowance
	}
	a.primary = current
	if a.resendCount == 0 {
		return false
	}
	a.resendCount--
	return true
}
