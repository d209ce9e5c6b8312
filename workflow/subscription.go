package workflow

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Subscription consumes the change feed of a table. `keelson subscription create` starts the feed.
type Subscription struct {
	// HandleChanges receives committed changes, at least once, and the first time in order for each partition key. It is
	// called concurrently for different partitions, and has 30 s. After an error the changes are delivered again, and the
	// partition's later ones wait.
	HandleChanges func(ctx context.Context, table string, changes []Change) error
	// HandleGap may be nil. It is called every few seconds for each partition in which the subscription has lost changes,
	// and which therefore delivers no more. The worker also logs an error. A subscription that replaces the one that this
	// worker has served counts as such, until the worker restarts.
	HandleGap func(table, reason string)
}

// Change is one committed write, step or purge of one partition key.
type Change struct {
	PartitionKey string
	// Version is that of the items that the change has put.
	Version             uint64
	ConfigurationNumber uint64
	// Time is the cluster's time of the change. It is zero if the primary was waiting for that time, as after a reboot.
	Time      time.Time
	Mutations []Mutation
	// Purged means that a purge has erased all items of the key. Mutations is empty then.
	Purged bool
}

// IsAfter reports whether c follows previous, a change of the same partition key. Otherwise c is a duplicate.
// Both must be of one table: the numbers of a restored table, or of a new one with the same name, can be lower.
func (c Change) IsAfter(previous Change) bool {
	return c.ConfigurationNumber > previous.ConfigurationNumber ||
		c.ConfigurationNumber == previous.ConfigurationNumber && c.Version > previous.Version
}

// Mutation is a put or a delete of a Change. An increment is a put of its result.
type Mutation struct {
	SortKey string
	Deleted bool
	Value   []byte
	// ExpireTime is zero if the item never expires. The expiry itself causes no change.
	ExpireTime time.Time
}

// RegisterSubscription adds the consumer of a subscription. It panics if the name is already registered, or if HandleChanges
// is nil.
func (w *Worker) RegisterSubscription(name string, subscription Subscription) {
	if _, isRegistered := w.subscriptions[name]; isRegistered {
		panic(fmt.Sprintf("workflow: subscription %q is already registered", name))
	}
	if subscription.HandleChanges == nil {
		panic(fmt.Sprintf("workflow: HandleChanges of subscription %q is nil", name))
	}
	w.subscriptions[name] = subscription
}

var errSubscriptionReplaced = errors.New("the subscription or its table was deleted and created again; build the copy again, and restart the worker")

// servedSubscriptions implements the rule of keelsonv1.Delivery.SubscriptionId. Its zero value is usable.
type servedSubscriptions struct {
	mutex sync.Mutex
	// entries has a table and a subscription's name as its key.
	entries map[[2]string]servedSubscription
}

// servedSubscription has the ID whose changes the worker accepts, and the highest one with a reported gap, or 0.
type servedSubscription struct{ id, gapID uint64 }

// checkDelivery returns an error if the worker must report a gap, and refuse delivery.
func (s *servedSubscriptions) checkDelivery(delivery *keelsonv1.Delivery) (err error) {
	key, subscriptionID := [2]string{delivery.Table, delivery.Subscription}, delivery.SubscriptionId
	if subscriptionID == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	served, isKnown := s.entries[key]
	if !isKnown || served.gapID >= served.id && subscriptionID > served.gapID {
		served = servedSubscription{id: subscriptionID}
	}
	if subscriptionID != served.id {
		err = errSubscriptionReplaced
	}
	if err != nil || delivery.Gap != "" {
		served.gapID = max(served.gapID, subscriptionID)
	}
	if s.entries == nil {
		s.entries = map[[2]string]servedSubscription{}
	}
	s.entries[key] = served
	return err
}

func (w *Worker) deliverChanges(current *execution, result *keelsonv1.DeliveryResult) error {
	delivery := current.delivery
	subscription, isRegistered := w.subscriptions[delivery.Subscription]
	if !isRegistered {
		return fmt.Errorf("worker %q has no subscription %q", w.config.Name, delivery.Subscription)
	}
	if err := w.limiter.waitForStart(current, delivery.ConcurrencyLimit); err != nil {
		return err
	}
	gap, err := delivery.Gap, w.servedSubscriptions.checkDelivery(delivery)
	if err != nil {
		gap = err.Error()
	}
	if gap != "" {
		w.config.Logger.Error("the subscription has lost changes", "table", delivery.Table, "subscription", delivery.Subscription, "reason", gap)
		if subscription.HandleGap != nil {
			subscription.HandleGap(delivery.Table, gap)
		}
		return err
	}
	changes := make([]Change, len(delivery.Changes))
	for index, change := range delivery.Changes {
		changes[index] = convertChange(change)
	}
	if err := current.checkStart(); err != nil {
		return err
	}
	ctx := &watchedContext{Context: current.getContext()}
	if err := ctx.checkResult(subscription.HandleChanges(ctx, delivery.Table, changes)); err != nil {
		return err
	}
	result.DeliveredCount = uint32(len(changes))
	return nil
}

func convertChange(message *keelsonv1.Change) Change {
	change := Change{
		PartitionKey: message.PartitionKey, Version: message.Version, ConfigurationNumber: message.ConfigurationNumber,
		Mutations: make([]Mutation, len(message.Mutations)), Purged: message.Purged,
	}
	if message.Time != 0 {
		change.Time = time.UnixMicro(message.Time)
	}
	for index, mutation := range message.Mutations {
		converted := Mutation{SortKey: mutation.GetDelete().GetSortKey(), Deleted: true}
		if put := mutation.GetPut(); put != nil {
			if converted = (Mutation{SortKey: put.SortKey, Value: put.Value}); put.ExpireTime != nil {
				converted.ExpireTime = put.ExpireTime.AsTime()
			}
		}
		change.Mutations[index] = converted
	}
	return change
}
