package discovery

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

// A correct peer sends at most one request and one reply per tick. Messages
// beyond this limit are dropped.
const (
	maxMessageRate  = rate.Limit(2 * time.Second / tickInterval)
	maxMessageBurst = 16
)

// HandlePeerChange processes the start or the end of a session.
func (d *Directory) HandlePeerChange(peer protocol.PublicKey, isConnected bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isPeerListStale = d.isPeerListStale || !d.isValidator(d.publicKey)
	if !isConnected {
		delete(d.sessions, peer)
		return
	}
	d.sessions[peer] = rate.NewLimiter(maxMessageRate, maxMessageBurst)
	if d.config.Settings.AdvertisedAddress != "" && d.records[d.publicKey].Sequence > 0 {
		d.sendRecord(d.publicKey, peer)
	}
}

// HandleMessage reports whether message belongs to the address exchange, and processes it if so.
func (d *Directory) HandleMessage(from protocol.PublicKey, message wire.Message) (isConsumed bool) {
	switch message := message.(type) {
	case wire.AddressRequest:
		d.handleRequest(from, message)
	case wire.Addresses:
		d.handleRecords(from, message)
	default:
		return false
	}
	return true
}

// requestRecords asks one random peer about the peers that this node dials
// without success. It requires d.mutex.
func (d *Directory) requestRecords() {
	var known []wire.AddressVersion
	for key, isDialed := range d.admitted { // Map order varies, so no key is always left out.
		if isDialed && d.sessions[key] == nil && len(known) < wire.MaxAddressCount {
			known = append(known, wire.AddressVersion{PublicKey: key, Sequence: d.records[key].Sequence})
		}
	}
	if len(known) > 0 && len(d.sessions) > 0 {
		connected := slices.Collect(maps.Keys(d.sessions))
		d.config.Network.Send(wire.AddressRequest{Known: known}, connected[rand.N(len(connected))])
	}
}

func (d *Directory) handleRequest(from protocol.PublicKey, request wire.AddressRequest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.allowMessage(from) {
		return
	}
	var reply wire.Addresses
	for _, known := range request.Known {
		if record := d.records[known.PublicKey]; record.Sequence > known.Sequence {
			reply.Records = append(reply.Records, record)
		}
	}
	if len(reply.Records) > 0 {
		d.config.Network.Send(reply, from)
	}
}

// handleRecords verifies without d.mutex, which the event loop takes at each commit.
func (d *Directory) handleRecords(from protocol.PublicKey, message wire.Addresses) {
	for _, record := range d.selectNewRecords(from, message.Records) {
		if err := verifyRecord(d.config.Genesis, record); err != nil {
			d.config.Logger.Debug("rejected an address record", "peer", from, "error", err)
			return
		}
		d.addRecord(record)
	}
}

// selectNewRecords returns at most one record per key, and only those that would be stored.
func (d *Directory) selectNewRecords(from protocol.PublicKey, records []wire.AddressRecord) book {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.allowMessage(from) {
		return nil
	}
	selected, isSenderOutdated := book{}, false
	for _, record := range records {
		_, isAdmitted := d.admitted[record.PublicKey]
		stored := d.records[record.PublicKey]
		if record.Sequence > stored.Sequence && (isAdmitted || record.PublicKey == d.publicKey) {
			selected[record.PublicKey] = record
		}
		isSenderOutdated = isSenderOutdated || (record.PublicKey == from && record.Sequence < stored.Sequence)
	}
	if isSenderOutdated {
		// The sender has lost its book, and its clock is behind its earlier record.
		d.sendRecord(from, from)
	}
	return selected
}

func (d *Directory) addRecord(record wire.AddressRecord) {
	d.mutex.Lock()
	if record.Sequence > d.records[record.PublicKey].Sequence {
		d.storeRecord(record)
	}
	d.mutex.Unlock()
	if record.PublicKey == d.publicKey {
		d.renewOwnRecord()
	}
}

// renewOwnRecord supersedes an own record that names another address. Its
// sequence is the time, which needs no saved counter. It does not hold d.mutex while a remote key signs, and the next tick repeats a failure.
func (d *Directory) renewOwnRecord() {
	d.mutex.Lock()
	record, address, isStandby := d.records[d.publicKey], d.config.Settings.AdvertisedAddress, d.isStandby
	d.mutex.Unlock()
	if isStandby || address == "" || address == record.Address || record.Sequence == math.MaxUint64 {
		return
	}
	record.PublicKey, record.Address = d.publicKey, address
	record.Sequence = max(record.Sequence+1, uint64(time.Now().UnixMilli()))
	signature, err := votingkey.Sign(d.config.Key, record.BuildStatement(d.config.Genesis))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if record.Signature = signature; err != nil || record.Sequence <= d.records[d.publicKey].Sequence {
		return
	}
	d.storeRecord(record)
	for peer := range d.sessions {
		d.sendRecord(d.publicKey, peer)
	}
}

func (d *Directory) storeRecord(record wire.AddressRecord) {
	if len(d.records) >= maxRecordCount {
		maps.DeleteFunc(d.records, func(key protocol.PublicKey, _ wire.AddressRecord) bool {
			_, isAdmitted := d.admitted[key]
			return !isAdmitted && key != d.publicKey
		})
	}
	d.records[record.PublicKey] = record
	d.isPeerListStale, d.isBookUnsaved = true, true
}

func (d *Directory) sendRecord(subject, recipient protocol.PublicKey) {
	d.config.Network.Send(wire.Addresses{Records: []wire.AddressRecord{d.records[subject]}}, recipient)
}

func (d *Directory) allowMessage(from protocol.PublicKey) bool {
	limiter := d.sessions[from]
	return limiter != nil && limiter.Allow()
}
