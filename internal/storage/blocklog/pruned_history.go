package blocklog

import "slices"

// PrunedHistory describes the files that Prune has moved from Log to Directory. It is not safe for concurrent use.
type PrunedHistory struct {
	Log       *Log
	Directory string

	// isComplete is the cached result for files and earliestHeight.
	files          []PrunedFile
	earliestHeight uint64
	isComplete     bool
}

// IsComplete reports whether there are files, and they hold every ancestor of the log's earliest block.
// It reads two headers of each file, and only if the list of files or the log's earliest height has changed.
func (h *PrunedHistory) IsComplete() bool {
	earliestHeight := h.Log.EarliestHeight()
	files, err := h.Log.ListPrunedFiles(h.Directory)
	if err != nil || len(files) == 0 || files[0].FirstHeight > 1 {
		h.files = nil
		return false
	}
	if earliestHeight != h.earliestHeight || !slices.EqualFunc(files, h.files, func(a, b PrunedFile) bool { return a.GetPath() == b.GetPath() }) {
		h.files, h.earliestHeight = files, earliestHeight
		h.isComplete = h.linksToFirstBlock()
	}
	return h.isComplete
}

// linksToFirstBlock follows the parent hashes between the files. It skips a file that is unreadable or of another chain.
func (h *PrunedHistory) linksToFirstBlock() bool {
	earliest, err := h.Log.ReadHeader(h.earliestHeight)
	if err != nil {
		return false
	}
	for _, file := range slices.Backward(h.files) {
		log, err := file.Open()
		if err != nil || log.EarliestHeight() >= earliest.Header.Height {
			continue
		}
		if parent, err := log.ReadHeader(earliest.Header.Height - 1); err != nil || parent.Header.ComputeHash() != earliest.Header.ParentHash {
			continue
		}
		if first, err := log.ReadHeader(log.EarliestHeight()); err == nil {
			earliest = first
		}
	}
	return earliest.Header.Height == 1
}
