package transfer

import (
	"bytes"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// Only a read detects damage. Before the manager deletes an obsolete copy, the primary therefore reads all its data, at
// the rate of a copy. The primaries of a Host do so one after another, in the order of Host.verifying.

// verificationLifetime is the time for which a primary reports a completed verification.
const verificationLifetime = 3 * time.Second

// verificationRetryDelay follows a read that has failed.
const verificationRetryDelay = 100 * time.Millisecond

// Verification is the state of a primary's read of all its data.
type Verification struct {
	data *Data
	// cursor is the first key that has not been read, or nil unless the primary is in Host.verifying.
	cursor    []byte
	isLoading bool
	// nextLoadTime paces the reads.
	nextLoadTime time.Duration
	// expiry is verificationLifetime after the latest completion, or 0.
	expiry time.Duration
}

// MakeVerification returns a Verification of data that has not started. It must not move after Start.
func MakeVerification(data *Data) Verification { return Verification{data: data} }

// IsVerified reports whether all data has been read recently.
func (v *Verification) IsVerified() bool { return v.data.host.now < v.expiry }

// Start does nothing during or shortly after a verification.
func (v *Verification) Start() {
	if v.cursor != nil || v.IsVerified() {
		return
	}
	v.cursor = v.data.keyRange.Start
	v.data.host.verifying = append(v.data.host.verifying, v)
	v.Continue()
}

// Stop lets the next primary of the Host read.
func (v *Verification) Stop() {
	h := v.data.host
	if v.cursor == nil {
		return
	}
	v.cursor = nil
	h.verifying = slices.DeleteFunc(h.verifying, func(other *Verification) bool { return other == v })
	if len(h.verifying) > 0 {
		h.verifying[0].data.replica.ScheduleTick(h.now)
	}
}

// Continue starts the next read if that is due.
func (v *Verification) Continue() {
	h := v.data.host
	switch {
	case v.cursor == nil || v.isLoading || h.verifying[0] != v:
	case len(v.data.Damage.ranges) > 0:
		// The manager asks again after the repair.
		v.Stop()
	case h.now < v.nextLoadTime:
		v.data.replica.ScheduleTick(v.nextLoadTime)
	default:
		v.verifyNextRange()
	}
}

func (v *Verification) verifyNextRange() {
	d, h := v.data, v.data.host
	v.isLoading = true
	query := &partition.Query{
		Range: keys.Range{Start: v.cursor, End: d.keyRange.End}, ByteLimit: h.config.MaxChunkBytes, VisitRow: func(_, _ []byte) {},
		VerifyFiles: bytes.Equal(v.cursor, d.keyRange.Start),
	}
	d.LoadSnapshot(query, func(*partition.Rows) {}, func(rows *partition.Rows, isIntact bool) {
		v.isLoading = false
		if v.cursor == nil {
			return
		}
		v.nextLoadTime = h.now + h.environment.ReserveCopyBandwidth(CopySent, rows.ByteCount)
		switch {
		case !isIntact:
			v.nextLoadTime += verificationRetryDelay
			if query.VerifyFiles {
				// The rewrite of a file may lack disk space, which must not block the other primaries. The manager asks again.
				v.Stop()
			}
		case !bytes.Equal(rows.Covered.End, d.keyRange.End):
			v.cursor = rows.Covered.End
		default:
			v.expiry = h.now + verificationLifetime
			v.Stop()
			d.replica.AnnounceStatus()
		}
		v.Continue()
	})
}
