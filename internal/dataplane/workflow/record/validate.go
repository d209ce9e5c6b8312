package record

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Limits of workflows. IDs, state, inputs, outputs and item writes have the limits of package limits.
const (
	// MaxNameBytes applies to types, methods, sinks, timers and workers.
	MaxNameBytes     = 128
	MaxInboxMessages = 10_000
	// MaxPendingTypes is the number of types and sinks with pending work in a partition, at which Send refuses a further
	// type that has no worker.
	MaxPendingTypes = 1024
	// MaxTimers includes delayed messages.
	MaxTimers = 1000
	MaxDelay  = 100 * 365 * 24 * time.Hour
	// MaxStepChanges bounds the effects of a step, and also its timer changes.
	MaxStepChanges = 1000
	// MaxStepBytes bounds the stored size of a step's effects and timer changes.
	MaxStepBytes = 4 << 20
	// MaxDeliveryEffects bounds the effects of one delivery or transfer.
	MaxDeliveryEffects = 64
	// MaxErrorBytes bounds the result of TruncateError.
	MaxErrorBytes = 2 << 10
	// maxRegistrationNames bounds the types, sinks, methods and resident IDs of one worker.
	maxRegistrationNames = 10_000
	// MaxPingTimeoutMs also bounds a grace period.
	MaxPingTimeoutMs = 60_000
)

// TruncateError returns valid UTF-8 of a bounded size.
func TruncateError(message string) string {
	return strings.ToValidUTF8(message[:min(len(message), MaxErrorBytes)], "?")
}

// ValidateName checks a type, a method, a sink, a timer name or a worker name.
func ValidateName(field, name string) error {
	switch {
	case name == "":
		return fmt.Errorf("%s is empty", field)
	case len(name) > MaxNameBytes:
		return fmt.Errorf("%s is %d bytes; the limit is %d bytes", field, len(name), MaxNameBytes)
	case isPrintableASCII(name):
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("%s %q has a control character or is not valid UTF-8", field, name)
	}
	return nil
}

func isPrintableASCII(name string) bool {
	for index := range len(name) {
		if name[index] < ' ' || name[index] > '~' {
			return false
		}
	}
	return true
}

// ValidateMessage checks a call or a message.
func ValidateMessage(workflowType, workflowID, method string, input []byte) error {
	return errors.Join(ValidateName("workflow type", workflowType), limits.ValidatePartitionKey("workflow ID", workflowID),
		ValidateName("method", method), limits.ValidateValue("input", input))
}

// ValidateKey also checks that the workflow belongs to the partition.
func (p *Partition) ValidateKey(key Key) error {
	if err := errors.Join(ValidateName("workflow type", key.Type), limits.ValidatePartitionKey("workflow ID", key.ID)); err != nil {
		return err
	}
	return partition.ValidateOwnership(p.Primary, "workflow ID", key.ID)
}

func validateDelay(delayMs uint64) error {
	if delayMs > uint64(MaxDelay.Milliseconds()) {
		return fmt.Errorf("delay is %d ms; the limit is %d ms", delayMs, MaxDelay.Milliseconds())
	}
	return nil
}

// ValidateTransfer checks a request from another partition.
func (p *Partition) ValidateTransfer(request *wire.TransferRequest) error {
	if tableID := uint64(p.GetID().GetTable()); request.TableId != tableID {
		return fmt.Errorf("transfer is for table ID %x, but the table has ID %x", request.TableId, tableID)
	}
	if len(request.Messages) > MaxDeliveryEffects {
		return fmt.Errorf("transfer has %d messages; the limit is %d", len(request.Messages), MaxDeliveryEffects)
	}
	err := p.ValidateKey(Key{request.Type, request.Id})
	for _, message := range request.Messages {
		if length := len(message.Cause); length != 0 && length != CauseBytes {
			return fmt.Errorf("a message of the transfer has a cause of %d bytes, expected %d", length, CauseBytes)
		}
		err = errors.Join(err, ValidateMessage(request.SenderType, request.SenderId, message.Method, message.Payload), validateDelay(message.DelayMs),
			limits.ValidateMetadata(message.Metadata), validateTransferredRequest(message))
	}
	return errors.Join(err, ValidateName("sender type", request.SenderType), limits.ValidatePartitionKey("sender ID", request.SenderId))
}

// ValidateResult checks everything that a worker sent for a step.
func ValidateResult(workflow Key, result *keelsonv1.TaskResult) error {
	err := errors.Join(limits.ValidateValue("state", result.State), limits.ValidateValue("output", result.Output),
		limits.ValidateChanges(result.Conditions, result.Mutations), limits.ValidateMetadata(result.Metadata))
	if err != nil {
		return err
	}
	if result.Disposition < 0 || result.Disposition > keelsonv1.Disposition_DISPOSITION_DELETE {
		return fmt.Errorf("disposition %d is unknown", result.Disposition)
	}
	if count := max(len(result.Effects), len(result.Timers)); count > MaxStepChanges {
		return fmt.Errorf("the step has %d effects or timer changes; the limit is %d of each", count, MaxStepChanges)
	}
	// Each change writes up to three keys that hold the workflow's type and ID.
	size := 0
	keyBytes := 3 * (len(workflow.Type) + len(workflow.ID))
	for index, effect := range result.Effects {
		if err := errors.Join(validateEffect(effect), validateBusinessKey(effect), validateReplyTarget(effect, result.Disposition)); err != nil {
			return fmt.Errorf("effect %d: %w", index, err)
		}
		size += keyBytes + effect.SizeVT() + 2*len(effect.WorkflowId)
		if effect.ReplyTarget != nil {
			size += keyBytes + len(effect.WorkflowId)
		}
	}
	for index, change := range result.Timers {
		err := ValidateName("timer name", change.Name)
		if !change.Cancel {
			err = errors.Join(err, ValidateName("method", change.Method), limits.ValidateValue("input", change.Input))
		}
		if err != nil {
			return fmt.Errorf("timer change %d: %w", index, err)
		}
		size += keyBytes + change.SizeVT()
	}
	if size > MaxStepBytes {
		return fmt.Errorf("the step's effects and timer changes are %d bytes; the limit is %d bytes", size, MaxStepBytes)
	}
	return nil
}

func validateEffect(effect *keelsonv1.Effect) error {
	if effect.Sink != "" {
		return errors.Join(ValidateName("sink", effect.Sink), limits.ValidateValue("payload", effect.Payload))
	}
	return errors.Join(ValidateMessage(effect.WorkflowType, effect.WorkflowId, effect.Method, effect.Payload), validateDelay(effect.DelayMs))
}

func validateBusinessKey(effect *keelsonv1.Effect) error {
	switch {
	case effect.BusinessKey == "":
		return nil
	case effect.Sink == "":
		return errors.New("a message for a workflow cannot have a business key")
	default:
		return limits.ValidateKey("business key", effect.BusinessKey)
	}
}

// ValidateRegistration checks the names and sizes in a worker's registration.
func ValidateRegistration(registration *keelsonv1.Registration) error {
	count := len(registration.Tables) + len(registration.Types) + len(registration.Sinks) + len(registration.Subscriptions)
	for _, definition := range registration.Types {
		count += len(definition.Methods) + len(definition.ResidentIds)
	}
	if count > maxRegistrationNames {
		return fmt.Errorf("the registration has %d tables, types, sinks, subscriptions, methods and resident IDs; the limit is %d",
			count, maxRegistrationNames)
	}
	if timeoutMs := registration.PingTimeoutMs; timeoutMs > MaxPingTimeoutMs {
		return fmt.Errorf("the ping timeout is %d ms; the limit is %d ms", timeoutMs, MaxPingTimeoutMs)
	}
	problems := []error{ValidateName("worker name", registration.WorkerName)}
	registered := map[PoolKey]bool{}
	register := func(field string, key PoolKey) {
		problems = append(problems, ValidateName(field, key.Name))
		if registered[key] {
			problems = append(problems, fmt.Errorf("%s %q is registered twice", field, key.Name))
		}
		registered[key] = true
	}
	for _, subscription := range registration.Subscriptions {
		register("subscription", PoolKey{PoolOfSubscription, subscription})
	}
	for _, sink := range registration.Sinks {
		register("sink", PoolKey{PoolOfSink, sink})
	}
	for _, definition := range registration.Types {
		register("workflow type", PoolKey{PoolOfType, definition.Name})
		for _, method := range definition.Methods {
			problems = append(problems, ValidateName("method", method))
		}
		for _, residentID := range definition.ResidentIds {
			problems = append(problems, limits.ValidatePartitionKey("resident ID", residentID))
		}
	}
	if err := errors.Join(problems...); err != nil {
		return errors.New(TruncateError(err.Error()))
	}
	return nil
}
