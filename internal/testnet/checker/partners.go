package checker

// MergePartners returns the summary of a validator with two nodes: that of the node with the longer chain, with the violations and
// precommits of both. The other chain must be a prefix of it.
func MergePartners(first, second *NodeSummary) *NodeSummary {
	if second.Height > first.Height {
		first, second = second, first
	}
	for _, header := range second.Headers {
		if position := len(first.Headers) - 1 - int(first.Height-header.Height); position >= 0 && first.Headers[position].Hash != header.Hash {
			first.Violations.addf(KindFork, "the two nodes of %s store different blocks at height %d", describeNode(first.Index), header.Height)
			break
		}
	}
	for height := range second.Height + 1 {
		if second.PrecommitHeights.containsLine(height) {
			first.RecordPrecommit(height)
		}
	}
	first.Violations.merge(second.Violations...)
	return first
}
