package kv

import (
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// These are the largest value and page that a read copies while it waits for its confirmation. It reads a larger
	// one again afterwards.
	maxHeldValueBytes, maxHeldPageBytes = 8 << 10, 32 << 10
	// A Service keeps reads for reuse up to these bounds, of one read's buffers and of all of them.
	maxReusedReadBytes, maxFreeReadBytes = 64 << 10, 1 << 20
	// readOverheadBytes and itemOverheadBytes approximate the memory of a pendingRead and of an item of a page.
	readOverheadBytes, itemOverheadBytes = 1024, 112
)

// pendingRead is a get or a scan. Its confirmation and its load overlap, and it responds when both have ended.
//
// That is linearizable whichever ends first. The round began after the request arrived, so no later primary had
// committed anything by the arrival. The applied state is committed, and from the arrival on it includes every write
// that was acknowledged before.
type pendingRead struct {
	service *Service
	primary partition.Primary
	respond partition.Responder
	// Exactly one of get and scan is set.
	get  *keelsonv1.GetRequest
	scan *keelsonv1.ScanRequest

	// isLoading is also true during the wait for an expiry entry.
	isConfirming, isLoading bool
	expiry                  expiryCheck
	// hasResult is true once response is final.
	hasResult   bool
	response    wire.Response
	getResponse keelsonv1.GetResponse
	item        keelsonv1.Item
	value       []byte
	// page is nil in a get.
	page *pageBuffer

	// These are the methods finishConfirmation and finishLoad.
	onConfirmation partition.Completion
	onLoad         partition.LoadCompletion
}

// readPool holds finished reads of one kind, so that a read needs no allocation.
type readPool struct {
	reads     []*pendingRead
	byteCount int
}

func (p *readPool) takeRead(s *Service) *pendingRead {
	r := takeOrCreate(&p.reads)
	if r.service == nil {
		r.service = s
		r.onConfirmation = r.finishConfirmation
		r.onLoad = r.finishLoad
	} else {
		p.byteCount -= r.measureMemory()
	}
	return r
}

func (p *readPool) releaseRead(r *pendingRead) {
	if byteCount := r.measureMemory(); byteCount <= maxReusedReadBytes && p.byteCount+byteCount <= maxFreeReadBytes {
		*r = pendingRead{service: r.service, value: r.value, page: r.page, onConfirmation: r.onConfirmation, onLoad: r.onLoad}
		p.reads = append(p.reads, r)
		p.byteCount += byteCount
	}
}

func (r *pendingRead) measureMemory() int {
	if r.page == nil {
		return readOverheadBytes + cap(r.value)
	}
	return readOverheadBytes + cap(r.page.values) + cap(r.page.sortKeys) + itemOverheadBytes*cap(r.page.items)
}

// HandleGet reads one item. It retains request until the response.
func (s *Service) HandleGet(primary partition.Primary, request *keelsonv1.GetRequest, respond partition.Responder) {
	r := s.freeGets.takeRead(s)
	r.get = request
	r.startRead(primary, respond)
}

// HandleScan reads one page of items. It retains request until the response.
func (s *Service) HandleScan(primary partition.Primary, request *keelsonv1.ScanRequest, respond partition.Responder) {
	r := s.freeScans.takeRead(s)
	if r.page == nil {
		r.page = &pageBuffer{}
	}
	r.scan = request
	r.startRead(primary, respond)
}

func (r *pendingRead) startRead(primary partition.Primary, respond partition.Responder) {
	r.primary = primary
	r.respond = respond
	r.isConfirming = true
	r.readRows()
	if r.response.Code != wire.Code_CODE_OK {
		r.isConfirming = false // A refusal does not depend on the data.
		r.respondIfFinished()
		return
	}
	primary.Confirm(r.onConfirmation)
}

// readRows sets the result, or starts a load, or leaves a large value for after the confirmation.
func (r *pendingRead) readRows() {
	r.expiry.beginCommittedRead(r.primary)
	var isLoaded bool
	if r.get != nil {
		isLoaded = r.readItem()
	} else {
		isLoaded = r.readPage()
	}
	if isLoaded {
		return
	}
	if err := r.primary.ShedMisses(); err != nil {
		r.setError(err.Code, err.Message)
		return
	}
	r.isLoading = true
	r.primary.LoadMisses(r.onLoad)
}

func (r *pendingRead) readItem() (isLoaded bool) {
	key := r.service.makeItemKey(r.primary.GetID().GetTable(), r.get.PartitionKey, r.get.SortKey)
	stored, found, isLoaded := r.primary.GetCommitted().TryGet(key, nil)
	if !isLoaded || r.isConfirming && len(stored) > maxHeldValueBytes {
		return isLoaded
	}
	var header partition.ItemHeader
	if found {
		header, stored = partition.DecodeItem(stored)
	}
	if r.expiry.expireItem(header) {
		r.awaitExpiry()
		return true
	}
	r.hasResult = true
	r.response.Get = &r.getResponse
	if found {
		if r.isConfirming {
			r.value = append(r.value[:0], stored...)
			stored = r.value
		}
		r.item.SortKey = r.get.SortKey
		r.item.Value, r.item.Version, r.item.ExpireTime = stored, header.Version, EncodeExpireTime(header)
		r.getResponse.Item = &r.item
	}
	return true
}

func (r *pendingRead) readPage() (isLoaded bool) {
	r.page.maxHeldBytes, r.page.spare = 0, &r.service.spareValues
	if r.isConfirming {
		r.page.maxHeldBytes, r.page.spare = maxHeldPageBytes, nil
	}
	r.page.expiry = &r.expiry
	isLoaded, err := r.page.readPage(r.primary.GetCommitted(), r.primary.GetID().GetTable(), r.scan)
	if r.expiry.hasExpiredItem {
		r.dropLargePage()
		r.awaitExpiry()
		return true
	}
	if err != nil {
		r.setError(wire.Code_CODE_INVALID_ARGUMENT, err.Error())
		return true
	}
	if r.hasResult = isLoaded && !r.page.isOversized; !r.hasResult {
		r.dropLargePage() // No budget covers the part of a page that a waiting read would hold.
	}
	r.response.Scan = &r.page.response
	return isLoaded
}

// awaitExpiry reads again once the entry of expireItem is applied.
func (r *pendingRead) awaitExpiry() {
	if err := r.expiry.refusal; err != nil {
		r.setError(err.Code, err.Message)
		return
	}
	r.isLoading = true
	r.expiry.awaitEntry(r.onLoad)
}

func (r *pendingRead) dropLargePage() {
	if r.measureMemory() > maxReusedReadBytes {
		r.service.spareValues.KeepBuffer(r.page.values)
		r.page = &pageBuffer{}
	}
}

func (r *pendingRead) setError(code wire.Code, message string) {
	r.hasResult = true
	r.response = wire.Response{Code: code, Message: message}
}

func (r *pendingRead) finishConfirmation(isConfirmed bool) {
	r.isConfirming = false
	if !isConfirmed {
		r.setError(wire.Code_CODE_NOT_PRIMARY, "")
	} else if !r.hasResult && !r.isLoading {
		r.readRows()
	}
	r.respondIfFinished()
}

func (r *pendingRead) finishLoad(err *partition.LoadError) {
	r.isLoading = false
	if err != nil {
		r.setError(err.Code, err.Message)
	} else if !r.hasResult {
		r.readRows()
	}
	r.respondIfFinished()
}

// respondIfFinished waits for both completions even after an error, because the response ends the request's lifetime.
func (r *pendingRead) respondIfFinished() {
	if r.isConfirming || r.isLoading {
		return
	}
	r.respond(&r.response)
	if r.get != nil {
		r.service.freeGets.releaseRead(r)
	} else {
		r.dropLargePage()
		r.service.freeScans.releaseRead(r)
	}
}
