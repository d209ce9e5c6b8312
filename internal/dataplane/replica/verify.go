package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Only a read detects damage. Before the manager deletes an obsolete copy, the primary therefore reads all its data, at
// the rate of a copy. The primaries of a Host do so one after another, in the order of Host.verifying.

// verificationLifetime is the time for which a primary reports a completed verification.
const verificationLifetime = 3 * time.Second

// verification is the state of a primary's read of all its data.
type verification struct {
	// cursor is the first key that has not been read, or nil unless the primary is in Host.verifying.
	cursor    []byte
	isLoading bool
	// nextLoadTime paces the reads.
	nextLoadTime time.Duration
	// expiry is verificationLifetime after the latest completion, or 0.
	expiry time.Duration
}

func (p *Primary) isVerified() bool { return p.host.now < p.verification.expiry }

func (p *Primary) startVerification() {
	if p.verification.cursor != nil || p.isVerified() || !p.isFinalized() {
		return
	}
	p.verification.cursor = p.replica.keyRange.Start
	p.host.verifying = append(p.host.verifying, p)
	p.continueVerification()
}

func (p *Primary) stopVerification() {
	h := p.host
	if p.verification.cursor == nil {
		return
	}
	p.verification.cursor = nil
	h.verifying = slices.DeleteFunc(h.verifying, func(other *Primary) bool { return other == p })
	if len(h.verifying) > 0 {
		h.verifying[0].replica.scheduleTick(h.now)
	}
}

func (p *Primary) continueVerification() {
	h, v := p.host, &p.verification
	switch {
	case v.cursor == nil || v.isLoading || h.verifying[0] != p:
	case p.IsDamaged():
		// The manager asks again after the repair.
		p.stopVerification()
	case h.now < v.nextLoadTime:
		p.replica.scheduleTick(v.nextLoadTime)
	default:
		p.verifyNextRange()
	}
}

func (p *Primary) verifyNextRange() {
	r, h, v := p.replica, p.host, &p.verification
	v.isLoading = true
	query := &partition.Query{
		Range: keys.Range{Start: v.cursor, End: r.keyRange.End}, ByteLimit: h.config.MaxChunkBytes, VisitRow: func(_, _ []byte) {},
		VerifyFiles: bytes.Equal(v.cursor, r.keyRange.Start),
	}
	r.loadSnapshot(query, func(*partition.Rows) {}, func(rows *partition.Rows, isIntact bool) {
		v.isLoading = false
		if v.cursor == nil {
			return
		}
		v.nextLoadTime = h.now + h.environment.ReserveCopyBandwidth(CopySent, rows.ByteCount)
		switch {
		case !isIntact:
			v.nextLoadTime += maintenanceInterval
			if query.VerifyFiles {
				// The rewrite of a file may lack disk space, which must not block the other primaries. The manager asks again.
				p.stopVerification()
			}
		case !bytes.Equal(rows.Covered.End, r.keyRange.End):
			v.cursor = rows.Covered.End
		default:
			v.expiry = h.now + verificationLifetime
			p.stopVerification()
			r.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, r.promised)
		}
		p.continueVerification()
	})
}
