package sim

import (
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/vfs"
)

// restoreMethod is how a backup is put back.
type restoreMethod string

const (
	// fileCopy copies the files of the whole home, the high-water mark included.
	fileCopy restoreMethod = "file_copy"
	// dataImage restores a block-level image of the data directory, and leaves the mark.
	dataImage restoreMethod = "data_image"
	// wholeImage restores an image of both, which the host cannot detect.
	wholeImage restoreMethod = "whole_image"
)

// restoreDisks puts backups back after duration. Each is taken now, or was taken by an earlier call.
func restoreDisks(s *simulation, targets []*host, duration time.Duration) {
	for _, target := range targets {
		r := s.getStream("restored_disk", target.index)
		if target.backup == nil || r.drawBool(70) {
			s.takeBackup(target)
		}
		s.scheduleAfter(duration, func() {
			if s.isFaultPhase() && s.canBecomeFaulty(target) {
				s.restoreBackup(target, drawElement(r, fileCopy, dataImage, wholeImage))
			}
		})
	}
}

func (s *simulation) takeBackup(target *host) {
	target.backup, target.backedUpAt = target.disk.CloneImage(), s.now
}

func (s *simulation) restoreBackup(target *host, method restoreMethod) {
	s.incrementCounter("fault/restored_disk")
	s.writeTrace("%s is restored from its backup by %s", target, method)
	// A power loss or an earlier loss of the disk leaves the mark outdated until the next vote.
	canDetect := method == fileCopy || (method == dataImage && target.process != nil && target.process.votedHeight > target.lostHeight+2)
	s.killHost(target, 0)
	disk := target.backup.CloneImage()
	switch markPath := config.Default().SigningMarkPath(homeDirectory); method {
	case fileCopy:
		disk = target.backup.Clone()
	case dataImage:
		requireNoError(disk.RemoveAll(markPath))
		if mark, err := vfs.ReadFile(target.disk, markPath); err == nil {
			requireNoError(disk.MkdirAll(homeDirectory)) // The backup of a wiped disk lacks it.
			requireNoError(vfs.WriteFileAtomically(disk, markPath, mark))
		}
	}
	s.replaceDisk(target, disk)
	target.canDetectRestore = canDetect
	s.votes.markRestored(target)
}

// checkHelloReply checks what every fence relies on: a reply is at least the parent of each
// height at which its sender has voted, on this disk or a lost one.
func (s *simulation) checkHelloReply(sender *host, message wire.Message) {
	if reply, isReply := message.(wire.HelloReply); isReply && sender.canDetectRestore && !sender.isFaultyByRole && reply.Height+1 < sender.signedHeight {
		s.reportViolation("handshake_reply", "%s replies with height %d after it voted at height %d", sender, reply.Height, sender.signedHeight)
	}
}
