package batch

import "nerova.example/ledger/protocol"

// sampledRowCount bounds the statements that are searched for one file.
const sampledRowCount = 8

// SampleRecipientKeys selects the recipients of evenly spaced rows, including the first and the last. It returns
// the keys of all rows that pay those recipients. rows must not be empty.
func SampleRecipientKeys(rows []Row, includesRelease4 bool) map[protocol.Address][]protocol.IdempotencyKey {
	keysByRecipient := map[protocol.Address][]protocol.IdempotencyKey{}
	for index := range sampledRowCount {
		keysByRecipient[rows[index*(len(rows)-1)/(sampledRowCount-1)].transfer.To] = nil
	}
	for index := range rows {
		row := &rows[index]
		if keys, isSampled := keysByRecipient[row.transfer.To]; isSampled {
			if keys = append(keys, row.key); includesRelease4 {
				keys = append(keys, row.deriveRelease4Key())
			}
			keysByRecipient[row.transfer.To] = keys
		}
	}
	return keysByRecipient
}

// SampleRecipientKeys applies the function of that name to the rows of b.
func (b *Batch) SampleRecipientKeys(includesRelease4 bool) map[protocol.Address][]protocol.IdempotencyKey {
	return SampleRecipientKeys(b.rows, includesRelease4)
}
