package state

import (
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol/codec"
)

// overlaidBranch is a branch of which only the last overlay has been read.
type overlaidBranch struct {
	*pendingNode
	lastOverlay []byte
	// page receives the base page, and olderPages the other overlays.
	page       []byte
	olderPages [maxOverlayCount - 1]pinnedNode
}

// beginBranch sets the layout of a branch whose first page has been read into page.
func (r *nodeReader) beginBranch(pending *pendingNode, page []byte) {
	if len(page) != pageSize {
		pending.err = r.pages.reportCorruption(pending.child.page, errInvalidOverlay)
		return
	}
	layout := pending.getLayout()
	if !isOverlayPage(pending.contents) {
		*layout = branchLayout{basePage: pending.child.page}
		return
	}
	id := getOverlayID(&pending.child.hash)
	overlay := findOverlay(pending.contents, id)
	reader := codec.NewReader(overlay)
	*layout = readOlderParts(reader)
	if pending.err = r.pages.reportCorruption(pending.child.page, reader.Err()); pending.err != nil {
		return
	}
	layout.overlays[layout.overlayCount] = overlayInfo{page: pending.child.page, id: id}
	layout.overlayCount++
	r.lastOverlays = append(r.lastOverlays, overlay...)
	r.overlaid = append(r.overlaid, overlaidBranch{pendingNode: pending, lastOverlay: r.lastOverlays[len(r.lastOverlays)-len(overlay):], page: page})
}

// assembleBranches reads the other parts of the overlaid branches, all at once.
func (r *nodeReader) assembleBranches() {
	if len(r.overlaid) == 0 {
		return
	}
	var buffers []*pinnedNode
	for index := range r.overlaid {
		for olderIndex := range r.overlaid[index].getLayout().overlayCount - 1 {
			buffers = append(buffers, &r.overlaid[index].olderPages[olderIndex])
		}
	}
	r.pages.branches.pinEmpty(buffers)
	defer r.pages.branches.unpinNodes(buffers)
	for index := range r.overlaid {
		branch := &r.overlaid[index]
		layout := branch.getLayout()
		r.addRequest(branch.page, layout.basePage)
		for olderIndex := range layout.overlayCount - 1 {
			r.addRequest(branch.olderPages[olderIndex].contents, layout.overlays[olderIndex].page)
		}
	}
	requests := r.completeRequests()
	for index := range r.overlaid {
		branch := &r.overlaid[index]
		count := branch.getLayout().overlayCount
		branch.err, requests = r.pages.applyOverlays(branch, &requests[0], requests[1:count]), requests[count:]
	}
	r.overlaid, r.lastOverlays = r.overlaid[:0], r.lastOverlays[:0]
}

func (f *pageFile) applyOverlays(branch *overlaidBranch, base *vfs.Request, olderPages []vfs.Request) (err error) {
	layout := branch.getLayout()
	if branch.contents, err = f.unwrapRead(base, false); err == nil {
		err = f.reportCorruption(layout.basePage, branch.validateBranch())
	}
	for index := 0; index <= len(olderPages) && err == nil; index++ {
		overlay, info := branch.lastOverlay, &layout.overlays[index]
		if index < len(olderPages) {
			contents, err := f.unwrapRead(&olderPages[index], false)
			if err != nil {
				return err
			}
			overlay = findOverlay(contents, info.id)
		}
		err = f.reportCorruption(info.page, branch.applyOverlay(overlay, &info.kept))
	}
	return err
}
