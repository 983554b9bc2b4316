package model

import (
	"bytes"
	"encoding/binary"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// The rules and layouts follow docs/specification/payment-records.md. The model takes only the
// payloads from package record, so that a defect in its keys or values shows as a difference.
const (
	recordKeySuffix    = "payment record\x00\x06"
	flagsKeyPrefix     = "\xff\xff\xff\xfe"
	flagsKeyKind       = 22
	policyKeyKind      = 23
	defaultRetentionMs = 432_000_000
	maxClockLeadMs     = 300_000

	flagMigrated = 1
	flagMarked   = 2
)

var policyKey = protocol.ComputeSystemKey(policyKeyKind)

// locator is the first half of the state key of a record.
type locator [16]byte

// paymentRecord has the status keyOpen if it is absent.
type paymentRecord struct {
	status                             keyStatus
	digest                             contentsDigest
	height, createdMs, retainedUntilMs uint64
	returned                           word
	// hold is nil unless a reservation has consumed the ID. digest is then zero.
	hold *holdState
}

type paymentPolicy struct {
	retentionMs, minCreatedMs uint64
	hasOnlyRecords            bool
	// isStored is false for the defaults of a network that began below version 6.
	isStored bool
}

func isRecordsEntry(key protocol.Hash, value []byte) bool {
	return bytes.HasSuffix(key[:], []byte(recordKeySuffix)) || len(value) == 1 && bytes.HasPrefix(key[:], []byte(flagsKeyPrefix)) || key == policyKey || isDeadlineEntry(key, value)
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

func (r paymentRecord) computeDigest(location locator) Digest {
	if r.status == keyOpen {
		return 0
	}
	value := binary.BigEndian.AppendUint64([]byte{byte(r.status), encodeBool(r.createdMs != 0)}, r.height)
	if r.hold != nil {
		value[0] = byte(r.hold.status)
	} else if r.status == keyConsumed {
		value = append(value, r.digest[:]...)
	}
	if r.createdMs != 0 {
		value = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(value, r.createdMs), r.retainedUntilMs)
	}
	if r.returned != (word{}) {
		value[1] |= 2
		value = append(value, r.returned[:]...)
	}
	if r.hold != nil {
		value = r.hold.appendValue(value)
	}
	return ComputeEntryDigest(protocol.Hash(append(location[:], recordKeySuffix...)), value) + r.hold.computeDeadlineDigest()
}

func (p paymentPolicy) computeDigest() Digest {
	if !p.isStored {
		return 0
	}
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.retentionMs), p.minCreatedMs)
	return ComputeEntryDigest(policyKey, append(value, encodeBool(p.hasOnlyRecords)))
}

func (p paymentPolicy) computeWatermark(timeMs uint64) uint64 {
	return max(p.minCreatedMs, timeMs-min(timeMs, p.retentionMs))
}

// SetGenesisPolicy adds the payment policy of a genesis of version, which has none below version 6.
// retentionMs is 0 for the default.
func (l *Ledger) SetGenesisPolicy(version protocol.Version, retentionMs uint64) {
	if version >= record.Version {
		if retentionMs == 0 {
			retentionMs = defaultRetentionMs
		}
		l.replacePolicy(paymentPolicy{retentionMs: retentionMs, hasOnlyRecords: true, isStored: true})
	}
}

func (l *Ledger) setRetention(timeMs, retentionMs uint64) {
	l.replacePolicy(paymentPolicy{retentionMs: retentionMs, minCreatedMs: l.policy.computeWatermark(timeMs), hasOnlyRecords: l.policy.hasOnlyRecords, isStored: true})
}

func (l *Ledger) replacePolicy(policy paymentPolicy) {
	l.digest += policy.computeDigest() - l.policy.computeDigest()
	l.policy = policy
}

func (l *Ledger) replaceRecord(location locator, after paymentRecord) {
	l.digest += after.computeDigest(location) - l.records[location].computeDigest(location)
	if l.records[location] = after; after.status == keyOpen {
		delete(l.records, location)
	}
}

func (l *Ledger) setFlag(flag byte, accounts ...protocol.Address) {
	for _, account := range accounts {
		stateKey := protocol.ComputeStateKey(flagsKeyKind, account[:])
		copy(stateKey[:], flagsKeyPrefix)
		if before := l.accountFlags[account]; before != 0 {
			l.digest -= ComputeEntryDigest(stateKey, []byte{before})
		}
		l.accountFlags[account] |= flag
		l.digest += ComputeEntryDigest(stateKey, []byte{l.accountFlags[account]})
	}
}

func (l *Ledger) isMigrated(account protocol.Address) bool {
	return l.policy.hasOnlyRecords || l.accountFlags[account]&flagMigrated != 0
}

// lookUpKey returns the record of key, which may be absent, and the status of key for a transaction of parties.
func (l *Ledger) lookUpKey(parties parties, key protocol.IdempotencyKey, hasID bool) (stored paymentRecord, status keyStatus) {
	if key.Index == 0 {
		stored = l.records[parties.locateRecord(key)]
	}
	statuses := []keyStatus{stored.status}
	for _, account := range parties.accounts {
		if status := l.getKeyStatus(locateKey(account, key)); status == keyConsumed || !hasID || account == parties.findOwner() {
			statuses = append(statuses, status)
		}
	}
	return stored, mergeStatuses(statuses...)
}

func mergeStatuses(statuses ...keyStatus) keyStatus {
	if slices.Contains(statuses, keyConsumed) {
		return keyConsumed
	}
	return slices.Max(statuses)
}

func (l *Ledger) lacksExplicitAccount(parties parties, details record.Details) bool {
	return !parties.isDelegated && !details.IsAccountExplicit && l.accountFlags[parties.accounts[0]]&flagMarked != 0
}

func (l *Ledger) isOld(timeMs uint64, details record.Details) bool {
	return details.CreatedMs != 0 && details.CreatedMs < l.policy.computeWatermark(timeMs)
}

// checkOpenKey returns the result of the checks that apply to a key that is still open.
func (l *Ledger) checkOpenKey(timeMs uint64, parties parties, details record.Details) protocol.ResultCode {
	switch {
	case details.ID != "" && slices.ContainsFunc(parties.accounts, func(account protocol.Address) bool { return !l.isMigrated(account) }):
		return protocol.ResultNotMigrated
	case details.CreatedMs > timeMs+maxClockLeadMs:
		return protocol.ResultTooNew
	default:
		return protocol.ResultSucceeded
	}
}

// executeRecorded takes reserved only with a reservation.
func (l *Ledger) executeRecorded(
	header *protocol.Header, parties parties, payment record.Payment, reserved *hold.Hold, executePlain func() protocol.ResultCode,
) protocol.ResultCode {
	hasID, key := payment.ID != "", deriveKey(payment.Details)
	stored, status := l.lookUpKey(parties, key, hasID)
	var digest contentsDigest
	if hasID && reserved == nil {
		digest = computeContentsDigest(parties.findOwner(), payment)
	}
	if _, isHoldFormat := payment.Operation.(plainPayload); hasID && !isHoldFormat && !l.policy.hasOnlyRecords {
		status = mergeStatuses(status, l.getKeyStatus(locateKey(parties.accounts[0], deriveRelease4Key(payment))))
	}
	switch {
	case !isSettlement(payment.Operation) && l.lacksExplicitAccount(parties, payment.Details):
		return protocol.ResultAccountRequired
	case hasID && stored.status == keyConsumed && stored.hold == nil && stored.digest == digest:
		return protocol.ResultAlreadyPaid
	case stored.status == keyConsumed && stored.createdMs != payment.CreatedMs && l.isOld(header.TimeMs, payment.Details):
		return protocol.ResultTooOld
	case stored.hold.isRepetition(reserved):
		return holdResultCodes[stored.hold.getStatusAt(header.TimeMs)]
	case hasID && stored.status == keyConsumed:
		return protocol.ResultPaymentConflict
	case status == keyConsumed:
		return protocol.ResultKeyConsumed
	case l.isOld(header.TimeMs, payment.Details):
		return protocol.ResultTooOld
	case status == keyCanceled:
		return protocol.ResultKeyCanceled
	}
	if code := l.checkOpenKey(header.TimeMs, parties, payment.Details); code != protocol.ResultSucceeded {
		return code
	}
	if code := executePlain(); code != protocol.ResultSucceeded {
		return code
	}
	l.setFlag(flagMarked, parties.listDelegates()...)
	if hasID {
		written := paymentRecord{status: keyConsumed, digest: digest, height: header.Height, createdMs: payment.CreatedMs, retainedUntilMs: payment.CreatedMs + l.policy.retentionMs}
		if reserved != nil {
			written.hold = &holdState{Hold: *reserved, status: holdReserved}
		}
		l.replaceRecord(parties.locateRecord(key), written)
		return protocol.ResultSucceeded
	}
	for _, account := range parties.accounts {
		l.closeKey(locateKey(account, key), keyConsumed, header.Height)
	}
	return protocol.ResultSucceeded
}

// cancelRecorded requires that the signers have the account's authority.
func (l *Ledger) cancelRecorded(header *protocol.Header, parties parties, cancel record.Cancel) protocol.ResultCode {
	key := deriveKey(cancel.Details)
	_, status := l.lookUpKey(parties, key, cancel.ID != "")
	switch {
	case l.lacksExplicitAccount(parties, cancel.Details):
		return protocol.ResultAccountRequired
	case status == keyConsumed:
		return protocol.ResultKeyConsumed
	case l.isOld(header.TimeMs, cancel.Details):
		return protocol.ResultTooOld
	case status == keyOpen:
		if code := l.checkOpenKey(header.TimeMs, parties, cancel.Details); code != protocol.ResultSucceeded {
			return code
		}
		if cancel.ID != "" {
			l.replaceRecord(parties.locateRecord(key), paymentRecord{status: keyCanceled, height: header.Height})
		} else {
			l.closeKey(locateKey(parties.accounts[0], key), keyCanceled, header.Height)
		}
	}
	l.setFlag(flagMarked, parties.listDelegates()...)
	return protocol.ResultSucceeded
}

// migrateAccount requires that the signers have the account's authority.
func (l *Ledger) migrateAccount(height uint64, parties parties, migration record.Migrate) {
	if !migration.IsPartial {
		l.setFlag(flagMigrated, parties.accounts[0])
	}
	l.setFlag(flagMarked, parties.listDelegates()...)
	for _, series := range migration.PaidSeries {
		if key := locateKey(parties.accounts[0], protocol.IdempotencyKey{Series: series}); l.getKeyStatus(key) == keyOpen {
			l.closeKey(key, keyConsumed, height)
		}
	}
}

// checkEarlierFormat returns the failure of a keyed payment or cancel of format version 4, or
// protocol.ResultSucceeded if it executes as in version 5. Before version 6, no account is migrated.
func (l *Ledger) checkEarlierFormat(parties parties, key protocol.IdempotencyKey, isCancel bool) protocol.ResultCode {
	_, status := l.lookUpKey(parties, key, false)
	switch {
	case !slices.ContainsFunc(parties.accounts, l.isMigrated):
		return protocol.ResultSucceeded
	case status == keyConsumed:
		return protocol.ResultKeyConsumed
	case status == keyCanceled && !isCancel:
		return protocol.ResultKeyCanceled
	default:
		return protocol.ResultMigrated
	}
}

func (l *Ledger) pruneRecords(timeMs uint64, signer protocol.PublicKey, prune record.Prune) protocol.ResultCode {
	if l.governance == nil || l.governance.powers[signer] == 0 {
		return protocol.ResultUnauthorized
	}
	for _, location := range prune.Records {
		stored := l.records[locator(location)]
		if isReserved := stored.hold != nil && stored.hold.status == holdReserved; !isReserved && stored.createdMs != 0 && stored.retainedUntilMs < timeMs && stored.createdMs < l.policy.computeWatermark(timeMs) {
			l.replaceRecord(locator(location), paymentRecord{})
		}
	}
	return protocol.ResultSucceeded
}
