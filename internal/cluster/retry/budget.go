package retry

import "time"

const (
	budgetCapacity = 256
	// Each successful operation pays for tokensPerSuccess retries, and tokensPerSecond are free.
	tokensPerSuccess = 0.2
	tokensPerSecond  = 50
	// MaxThrottleTime is how long after its first CODE_OVERLOADED an operation waits for the Budget before it fails.
	// It bounds the backlog that is left when an overload ends.
	MaxThrottleTime = time.Second
)

// Budget is a token bucket for a client's retries after CODE_OVERLOADED. Backoff alone does not prevent a retry
// storm, because the number of waiting operations grows for as long as the overload lasts. The zero value is full.
type Budget struct {
	spentTokens  float64
	updateTime   time.Duration
	successCount uint64
}

// Withdraw reports whether one retry may be sent. successCount is the client's total of successful operations.
func (b *Budget) Withdraw(now time.Duration, successCount uint64) bool {
	earnedTokens := (now-b.updateTime).Seconds()*tokensPerSecond + float64(successCount-b.successCount)*tokensPerSuccess
	b.spentTokens = max(0, b.spentTokens-earnedTokens)
	b.updateTime = now
	b.successCount = successCount
	if b.spentTokens+1 > budgetCapacity {
		return false
	}
	b.spentTokens++
	return true
}
