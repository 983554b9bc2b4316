package download

import "time"

// maxQueueingDelay is how long the awaited replies may occupy the local link. They share its
// queue with the pings and acknowledgments of every session, which stalls after 2.5 s of silence.
const maxQueueingDelay = 2 * time.Second

// requestWindow allows as many requests as were answered in the last maxQueueingDelay, and at
// least one. By Little's law it grows while replies take less than that, and otherwise shrinks.
type requestWindow struct{ replyTimes []time.Duration }

func (w *requestWindow) recordReply(now time.Duration) {
	w.expireReplies(now)
	w.replyTimes = append(w.replyTimes, now)
}

func (w *requestWindow) computeSize(now time.Duration) int {
	w.expireReplies(now)
	return max(1, len(w.replyTimes))
}

func (w *requestWindow) expireReplies(now time.Duration) {
	for len(w.replyTimes) > 0 && now-w.replyTimes[0] >= maxQueueingDelay {
		w.replyTimes = w.replyTimes[1:]
	}
}
