package freight

import (
	"context"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/workflow"
)

// MaxPaymentCents is the amount above which the provider declines.
const MaxPaymentCents = 100_000

const finishPaymentMethod = "finish_payment"

// PaymentStatus is the value of Status.Payment.
type PaymentStatus string

// A payment is pending until its reply. After a timeout, its outcome at the provider is unknown.
const (
	PaymentPending    PaymentStatus = "pending"
	PaymentAuthorized PaymentStatus = "authorized"
	PaymentDeclined   PaymentStatus = "declined"
	PaymentTimedOut   PaymentStatus = "timed_out"
)

// PaymentTerms is the input of Pay, and the payload of its request.
type PaymentTerms struct {
	Cents     int64  `json:"cents"`
	TimeoutMs uint32 `json:"timeout_ms"`
	// ProviderDelayMs is the time that the provider takes to answer.
	ProviderDelayMs uint32 `json:"provider_delay_ms,omitempty"`
}

// Authorization is the result of PaymentSink.
type Authorization struct {
	ID string `json:"id"`
}

// AuthorizePayment is PaymentSink. It stands for a payment provider, which gives one authorization for each idempotency key.
func AuthorizePayment(ctx context.Context, effect workflow.Effect) (Authorization, error) {
	var terms PaymentTerms
	if err := effect.Decode(&terms); err != nil {
		return Authorization{}, err
	}
	select {
	case <-ctx.Done():
		return Authorization{}, ctx.Err()
	case <-time.After(time.Duration(terms.ProviderDelayMs) * time.Millisecond):
	}
	if terms.Cents > MaxPaymentCents {
		return Authorization{}, workflow.MarkPermanent(fmt.Errorf("cents is %d; the limit is %d", terms.Cents, MaxPaymentCents))
	}
	return Authorization{ID: "authorization-" + effect.IdempotencyKey}, nil
}

func (n Namespace) requestPayment(step *workflow.Step[Status], terms PaymentTerms) (Status, error) {
	if terms.Cents <= 0 || terms.TimeoutMs == 0 {
		return Status{}, fmt.Errorf("cents is %d and timeout_ms is %d; both must be positive", terms.Cents, terms.TimeoutMs)
	}
	step.State.Step++
	step.State.Payment = PaymentPending
	step.RequestSink(n.Qualify(PaymentSink), terms, workflow.Request{
		ReplyMethod: finishPaymentMethod, Timeout: time.Duration(terms.TimeoutMs) * time.Millisecond,
	})
	return step.State, nil
}

func finishPayment(step *workflow.Step[Status], reply workflow.Reply[Authorization]) error {
	step.State.Step++
	switch reply.Status {
	case workflow.ReplyOK:
		step.State.Payment = PaymentAuthorized
	case workflow.ReplyFailed:
		step.State.Payment = PaymentDeclined
	default:
		step.State.Payment = PaymentTimedOut
	}
	return nil
}
