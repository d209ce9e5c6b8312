package partition

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
)

// A stored item is a header followed by the value. The header is the version (8 bytes). If that has expiryFlag set, the
// expiry time (8 bytes) follows, and if that has expiryFlag set too, the expiry age (8 bytes). All are big-endian.
const (
	versionBytes        = 8
	expiringHeaderBytes = 16
	// MaxItemHeaderBytes is the size of a header with an expiry age.
	MaxItemHeaderBytes = 24
	expiryFlag         = 1 << 63
)

// ItemHeader precedes the value of a stored item.
type ItemHeader struct {
	Version uint64
	// ExpireTime is a positive cluster time, or 0 if the item never expires.
	ExpireTime id.Time
	// ExpireAge is the partition's age at which the time to live has certainly elapsed, or 0. See ComputeExpireAge.
	ExpireAge id.Time
}

// ComputeExpireAge returns the ExpireAge of a lifetime that starts now. During an unsettled outage, it tells the items
// that may be deleted from those that are due only if the outage was real.
func ComputeExpireAge(clock Clock, lifetime id.Time) id.Time {
	if clock.ReadClock().UnsettledOutage == 0 {
		return 0
	}
	return clock.GetAge() + lifetime
}

// AppendTo appends the encoding of h.
func (h ItemHeader) AppendTo(data []byte) []byte {
	if h.ExpireTime == 0 {
		return binary.BigEndian.AppendUint64(data, h.Version)
	}
	data = binary.BigEndian.AppendUint64(data, h.Version|expiryFlag)
	if h.ExpireAge == 0 {
		return binary.BigEndian.AppendUint64(data, uint64(h.ExpireTime))
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(h.ExpireTime)|expiryFlag), uint64(h.ExpireAge))
}

// IsDue reports whether the item's expiry time has come at evaluationTime.
func (h ItemHeader) IsDue(evaluationTime id.Time) bool {
	return h.ExpireTime != 0 && h.ExpireTime <= evaluationTime
}

// IsDueAtBound is IsDue for the time of bound. A bound with an ExpireAge also requires that the item's has come.
func (h ItemHeader) IsDueAtBound(bound ItemHeader) bool {
	return h.IsDue(bound.ExpireTime) && (bound.ExpireAge == 0 || h.ExpireAge != 0 && h.ExpireAge <= bound.ExpireAge)
}

// HasExpiry reports whether a stored item has an expiry time.
func HasExpiry(stored []byte) bool {
	return len(stored) >= expiringHeaderBytes && stored[0]&(expiryFlag>>56) != 0
}

// DecodeItem splits a stored item.
func DecodeItem(stored []byte) (header ItemHeader, value []byte) {
	version := binary.BigEndian.Uint64(stored)
	if version&expiryFlag == 0 {
		return ItemHeader{Version: version}, stored[versionBytes:]
	}
	expireTime := binary.BigEndian.Uint64(stored[versionBytes:])
	header = ItemHeader{Version: version &^ expiryFlag, ExpireTime: id.Time(expireTime &^ expiryFlag)}
	if expireTime&expiryFlag == 0 || len(stored) < MaxItemHeaderBytes {
		return header, stored[expiringHeaderBytes:]
	}
	header.ExpireAge = id.Time(binary.BigEndian.Uint64(stored[expiringHeaderBytes:]))
	return header, stored[MaxItemHeaderBytes:]
}

// RemoveExpireAge returns the value of a row of any kind without an item's ExpireAge. It does not modify stored.
func RemoveExpireAge(key, stored []byte) []byte {
	if header, _ := FindExpiringItem(key, stored); header.ExpireAge != 0 {
		header.ExpireAge = 0
		return append(header.AppendTo(nil), stored[MaxItemHeaderBytes:]...)
	}
	return stored
}

// FindExpiringItem returns the header of a row of any kind, if that is an item with an expiry time or a history record.
func FindExpiringItem(key, value []byte) (header ItemHeader, found bool) {
	if !HasExpiry(value) || !keys.HasItemHeader(key) {
		return ItemHeader{}, false
	}
	header, _ = DecodeItem(value)
	return header, true
}

// Horizon names the items that expiry entries of the log have deleted. Each bound of an entry deletes the items
// with a lower version for which IsDueAtBound is true. Like any entry, it has the same result when it is applied
// twice, or to a newer chunk of a copy. A replica only stores the bound, and removes the rows when it merges them.
//
// The version keeps a time that was wrong from deleting the items that are written after its correction.
//
// A hiding bound has the version 0, so it deletes nothing. A primary treats the items that are due at its ExpireTime as
// absent, for as long as the time has the revision in its ExpireAge, and has not gone back.
//
// The encoding is that of one ItemHeader for each bound. There are several only after the cluster's time has stepped
// back, or after an outage. A Horizon is immutable, and nil deletes nothing.
type Horizon []byte

// maxVersion exceeds the version of every item.
const maxVersion = expiryFlag - 1

// MakeHidingBound returns the bound that hides the items that are due at expiryTime, until the time steps.
func MakeHidingBound(expiryTime id.Time, revision clustertime.Revision) ItemHeader {
	return ItemHeader{ExpireTime: expiryTime, ExpireAge: id.Time(revision)}
}

func (h ItemHeader) isHidingBound() bool { return h.Version == 0 }

// AddBound returns a Horizon that also has bound, which has the highest version or is a hiding bound.
func (h Horizon) AddBound(bound ItemHeader) Horizon {
	var result Horizon
	for len(h) > 0 {
		var earlier ItemHeader
		earlier, h = DecodeItem(h)
		switch {
		case earlier.isHidingBound() && bound.isHidingBound():
			// A hiding bound replaces the earlier one, even with a lower time.
		case bound.isHidingBound(), earlier.isHidingBound() && bound.ExpireAge != 0, !earlier.IsDueAtBound(bound):
			result = earlier.AppendTo(result)
		}
	}
	return bound.AppendTo(result)
}

// AddBounds is AddBound for each bound of an expiry entry.
func (h Horizon) AddBounds(bounds Horizon) Horizon {
	for len(bounds) > 0 {
		var bound ItemHeader
		bound, bounds = DecodeItem(bounds)
		h = h.AddBound(bound)
	}
	return h
}

// GetHiddenTime returns the ExpireTime of the hiding bound if that applies at clock, and otherwise 0. The time can go back
// within a revision. isAhead is then true: the bound is later than a lag of the node's clock explains, and does not apply.
func (h Horizon) GetHiddenTime(clock clustertime.Reading) (hiddenTime id.Time, isAhead bool) {
	for len(h) > 0 && clock.IsKnown {
		var bound ItemHeader
		if bound, h = DecodeItem(h); bound.isHidingBound() && bound.ExpireAge == id.Time(clock.Revision) {
			if bound.ExpireTime > clock.ExpiryTime+clustertime.ConvertDuration(clustertime.StepThreshold) {
				return 0, true
			}
			return bound.ExpireTime, false
		}
	}
	return 0, false
}

// GetRevokedTime returns the ExpireTime of the hiding bound if that has an earlier revision than clock, and otherwise 0.
func (h Horizon) GetRevokedTime(clock clustertime.Reading) id.Time {
	for len(h) > 0 && clock.IsKnown {
		var bound ItemHeader
		if bound, h = DecodeItem(h); bound.isHidingBound() && bound.ExpireAge < id.Time(clock.Revision) {
			return bound.ExpireTime
		}
	}
	return 0
}

// CoverHiddenItems returns a Horizon for readers, which also covers the items that are due at hiddenTime. It must
// not be stored.
func (h Horizon) CoverHiddenItems(hiddenTime id.Time) Horizon {
	if hiddenTime == 0 {
		return h
	}
	return h.AddBound(ItemHeader{Version: maxVersion, ExpireTime: hiddenTime})
}

// CoversItem reports whether an item is deleted.
func (h Horizon) CoversItem(item ItemHeader) bool {
	for len(h) > 0 && item.ExpireTime != 0 {
		var bound ItemHeader
		if bound, h = DecodeItem(h); item.Version < bound.Version && item.IsDueAtBound(bound) {
			return true
		}
	}
	return false
}

// CoversRow is CoversItem for a row of any kind.
func (h Horizon) CoversRow(key, value []byte) bool { return len(h) > 0 && h.coversRow(key, value) }

func (h Horizon) coversRow(key, value []byte) bool {
	item, found := FindExpiringItem(key, value)
	return found && h.CoversItem(item)
}

// ValidateExpiryEntry returns an error unless payload is a Horizon with at least one bound.
func ValidateExpiryEntry(payload []byte) error {
	var encoded []byte
	for rest := payload; HasExpiry(rest); {
		var bound ItemHeader
		bound, rest = DecodeItem(rest)
		encoded = bound.AppendTo(encoded)
	}
	if len(payload) == 0 || !bytes.Equal(encoded, payload) {
		return fmt.Errorf("the payload %.64x of an expiry entry is not a sequence of bounds", payload)
	}
	return nil
}
