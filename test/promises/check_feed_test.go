package promises

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/client"
)

// expectedChange is a committed change of one key. Its version is 0 if no client has learnt it, and its values are then unknown.
type expectedChange struct {
	version     uint64
	puts        []expiringItem
	deletedKeys []string
	isPurge     bool
	// purgeEnd is the end of the key's next purge, or maxTime.
	purgeEnd time.Duration
	// mayBeExpired marks a put whose expiry time may precede its commit. It then arrives as a delete.
	mayBeExpired bool
}

func (c *expectedChange) matchesEvent(event feedEvent) bool {
	if c.isPurge != event.Purged || c.version != 0 && c.version != event.Version || len(event.Mutations) != len(c.puts)+len(c.deletedKeys) {
		return false
	}
	for _, sortKey := range c.deletedKeys {
		if !slices.ContainsFunc(event.Mutations, func(m feedMutation) bool { return m.Deleted && m.SortKey == sortKey }) {
			return false
		}
	}
	for _, put := range c.puts {
		if !slices.ContainsFunc(event.Mutations, func(m feedMutation) bool {
			isEqual := !m.Deleted && (c.version == 0 || m.ValueDigest == xxh3.Hash(put.Value)) &&
				convertExpiringItem(client.Item{ExpireTime: m.ExpireTime}).ExpireTime == put.ExpireTime
			return m.SortKey == put.SortKey && (isEqual || m.Deleted && c.mayBeExpired)
		}) {
			return false
		}
	}
	return true
}

// listChanges derives the changes of key from its final items, in commit order.
func listChanges(key *keyHistory) (changes []expectedChange) {
	writes := map[string]request{}
	for _, current := range key.Operations {
		writes[writePrefix+current.ID] = current.Request
	}
	for index, marker := range listByVersion(key, writePrefix) {
		change := expectedChange{version: marker.Version, purgeEnd: maxTime}
		for _, sent := range writes[marker.SortKey].Mutations {
			switch {
			case sent.Delete != nil:
				change.deletedKeys = append(change.deletedKeys, sent.Delete.SortKey)
			case sent.Increment != nil:
				change.puts = append(change.puts, expiringItem{item{SortKey: countKey, Value: []byte(strconv.Itoa(index + 1))}, maxTime})
			default:
				change.puts = append(change.puts, expiringItem{item{SortKey: sent.Put.SortKey, Value: sent.Put.Value}, maxTime})
			}
		}
		changes = append(changes, change)
	}
	for _, stored := range listByVersion(key, stepPrefix) {
		changes = append(changes, expectedChange{version: stored.Version, puts: []expiringItem{{stored, maxTime}}, purgeEnd: maxTime})
	}
	slices.SortFunc(changes, func(a, b expectedChange) int { return cmp.Compare(a.version, b.version) })
	return changes
}

func listExpiringChanges(key *expiringKey) (changes []expectedChange) {
	purgeEnd := maxTime
	for _, current := range slices.Backward(key.Operations) {
		if strings.HasPrefix(current.Kind, purgeKind) {
			changes, purgeEnd = append(changes, expectedChange{isPurge: true, purgeEnd: maxTime}), current.End
		} else if put := current.Put; put != nil {
			changes = append(changes, expectedChange{
				version: put.Version, puts: []expiringItem{*put}, purgeEnd: purgeEnd, mayBeExpired: put.ExpireTime < current.End+clockTolerance,
			})
		}
	}
	slices.Reverse(changes)
	return changes
}

func (v violations) checkFeeds(recorded *roundRecord) {
	changesByKey := map[[2]string][]expectedChange{}
	for _, key := range recorded.Keys {
		changesByKey[[2]string{key.Table, key.Key}] = listChanges(key)
	}
	for _, key := range recorded.ExpiringKeys {
		if count := len(key.Operations); count > 0 && !recorded.mayBeUndone(interval{key.Operations[0].Start, key.Operations[count-1].End}) {
			changesByKey[[2]string{"default", key.Key}] = listExpiringChanges(key)
		}
	}
	for _, feed := range recorded.Feeds {
		eventsByKey, hasGap := map[string][]feedEvent{}, false
		causeTime, hasCause := recorded.GapCauseTimes[feed.Table]
		for _, event := range feed.Events {
			isGapAllowed := feed.MayHaveGap || hasCause && event.Time >= causeTime
			if event.Table != feed.Table || event.Gap != "" && !isGapAllowed {
				v.addViolation(promiseFeedContent, &keyHistory{Key: feed.Name}, "the subscription of table %s has received %+v", feed.Table, event)
			} else {
				hasGap = hasGap || event.Gap != ""
				eventsByKey[event.Key] = append(eventsByKey[event.Key], event)
			}
		}
		for name, changes := range changesByKey {
			if name[0] != feed.Table {
				continue
			}
			named := &keyHistory{Key: name[1] + " in subscription " + feed.Name}
			firstEvents := v.selectFirstDeliveries(recorded, named, changes, eventsByKey[name[1]])
			// A gap discards the backlog, whatever its age, so it excuses a missing suffix of a key's changes, and no other.
			if count, isOrdered := v.checkFeedOrder(named, changes, firstEvents); isOrdered && count < len(changes) && !hasGap {
				v.addViolation(promiseFeedComplete, named, "it has received %d of %d changes, and no notice of a gap", count, len(changes))
			}
		}
	}
}

// selectFirstDeliveries requires that each event is a committed change, and that a consumer recognizes the duplicates
// by their numbers. It returns the others.
func (v violations) selectFirstDeliveries(recorded *roundRecord, key *keyHistory, changes []expectedChange, events []feedEvent) (firstEvents []feedEvent) {
	changesByVersion := map[uint64][]expectedChange{}
	for _, change := range changes {
		changesByVersion[change.version] = append(changesByVersion[change.version], change)
	}
	var last feedEvent
	for _, event := range events {
		candidates := slices.Concat(changesByVersion[event.Version], changesByVersion[0])
		index := slices.IndexFunc(candidates, func(change expectedChange) bool { return change.matchesEvent(event) })
		if index < 0 {
			if !recorded.mayBeUndone(interval{event.Time, event.Time}) && !recorded.mayBeInSuffix(event.Time) {
				v.addViolation(promiseFeedContent, key, "delivery %+v is of no committed change", event)
			}
			continue
		}
		if candidates[index].purgeEnd < event.ConsumerStart {
			v.addViolation(promiseFeedPurge, key, "delivery %+v has started after the purge at %d", event, candidates[index].purgeEnd)
		}
		isAfter := cmp.Or(cmp.Compare(event.ConfigurationNumber, last.ConfigurationNumber), cmp.Compare(event.Version, last.Version)) > 0
		if isAfter != (event.Version > last.Version) && recorded.Rollback == nil {
			v.addViolation(promiseFeedOrder, key, "the numbers of delivery %+v mislead a consumer that has %+v", event, last)
		}
		if event.Version > last.Version {
			firstEvents, last = append(firstEvents, event), event
		}
	}
	return firstEvents
}

func (r *roundRecord) mayBeInSuffix(instant time.Duration) bool {
	return r.Rollback != nil && r.Rollback.Suffixes != nil && interval{r.Rollback.Suffixes.LossStart, r.Rollback.End}.containsTime(instant)
}

// checkFeedOrder requires that firstEvents is a prefix of changes, in which a purge may replace its predecessors. It
// returns the length of that prefix.
func (v violations) checkFeedOrder(key *keyHistory, changes []expectedChange, firstEvents []feedEvent) (changeCount int, isOrdered bool) {
	// Purges are indistinguishable, so several ascending prefix lengths can explain the same events.
	counts := []int{0}
	for _, event := range firstEvents {
		var nextCounts []int
		for index := counts[0]; index < len(changes) && (event.Purged || index <= counts[len(counts)-1]); index++ {
			if changes[index].matchesEvent(event) && (event.Purged || slices.Contains(counts, index)) {
				nextCounts = append(nextCounts, index+1)
			}
		}
		if len(nextCounts) == 0 {
			v.addViolation(promiseFeedOrder, key, "first delivery %+v follows %v of %d changes", event, counts, len(changes))
			return 0, false
		}
		counts = nextCounts
	}
	return counts[len(counts)-1], true
}
