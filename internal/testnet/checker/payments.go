package checker

import (
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// lineSet has one bit for each trace line.
type lineSet []byte

func (s lineSet) containsLine(line uint64) bool {
	return line/8 < uint64(len(s)) && s[line/8]&(1<<(line%8)) != 0
}

// addLine reports whether line was absent.
func (s *lineSet) addLine(line uint64) bool {
	wasAbsent := !s.containsLine(line)
	*s = append(*s, make([]byte, max(int(line/8)+1-len(*s), 0))...)
	(*s)[line/8] |= 1 << (line % 8)
	return wasAbsent
}

// checkPayment requires that at most one signed copy of a payment succeeds, whether or not
// its client got an answer. It relates the copies by their trace lines, so it relies
// neither on the keys in their bytes nor on the model.
func (c *Checker) checkPayment(record *loadgen.HistoryRecord, executed *execution) {
	isPaid := record.PaymentLine != 0 && record.Op != loadgen.KindCancel && executed.code == protocol.ResultSucceeded
	if isPaid && !c.summary.PaidLines.addLine(record.PaymentLine) {
		c.summary.Violations.addf(KindDoublePayment, "line %d succeeded at height %d, and so did another copy of the payment of line %d",
			record.Line, executed.height, record.PaymentLine)
	}
}

// mergePayments extends checkPayment to copies that different machines sent.
func (e *evaluation) mergePayments(source string, paidLines lineSet) {
	for line := range 8 * uint64(len(paidLines)) {
		if paidLines.containsLine(line) && !e.paidLines.addLine(line) {
			e.Violations.addf(KindDoublePayment, "%s and another machine each sent a copy of the payment of line %d that succeeded", source, line)
		}
	}
}
