package itemfile

import (
	"context"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestUnknownOutcomeIsRepeatedOnlyAfterItsSessionHasExpired(t *testing.T) {
	for failure, expectedCount := range map[error]int{
		wire.ReasonError(wire.Reason_REASON_SESSION_EXPIRED):                                                  2,
		&client.Error{Code: client.ErrUnavailable, Message: wire.SessionExpiredMessage, OutcomeUnknown: true}: 1,
	} {
		message := failure.Error()
		callCount := 0
		err := retryPuts(t.Context(), func(context.Context) error {
			if callCount++; callCount == 1 {
				return failure
			}
			return nil
		})
		testutil.RequireValue(t, "the calls after "+message, callCount, expectedCount)
		testutil.RequireValue(t, "the success after "+message, err == nil, expectedCount == 2)
	}
}
