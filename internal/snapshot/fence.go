package snapshot

import "nerova.example/ledger/protocol"

// checkOwnVote does for a downloaded certificate what replay does: a signature of
// this key that the record lacks proves that the disk is outdated. The mark is
// durable before the certificate is stored, because no later start reads it again.
func (c *Client) checkOwnVote(certified protocol.CertifiedHeader) error {
	validators := c.survey.Load().history.findGoverning(certified.Header.Height).NextValidators
	index, isValidator := validators.FindIndex(c.config.PublicKey)
	if !isValidator {
		return nil
	}
	if vote, hasSigned := certified.Certificate.FindVote(index); hasSigned && !c.config.Signer.Covers(vote.Ballot) {
		return c.markRecordStale()
	}
	return nil
}

// checkSkippedCertificates assumes that the certificates between the log and
// firstHeight hold such a signature, unless the record accounts for all those heights.
func (c *Client) checkSkippedCertificates(firstHeight uint64) error {
	record := c.config.Signer.Record()
	firstUncheckedHeight := max(c.config.Log.Height(), record.FenceHeight) + 1
	if len(record.Ballots) > 0 {
		firstUncheckedHeight = max(firstUncheckedHeight, record.Ballots[0].Height)
	}
	if firstHeight <= firstUncheckedHeight {
		return nil
	}
	return c.markRecordStale()
}

func (c *Client) markRecordStale() error {
	if record := c.config.Signer.Record(); record.IsStale || record.IsOverridden {
		return nil
	}
	return c.config.Signer.MarkStale()
}
