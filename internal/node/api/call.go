package api

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"nerova.example/ledger/internal/operations/credentials"
)

type callKey struct{}

// call is one request of an authenticated client.
type call struct {
	*credential
	route route
	// debt takes the cost of the call's unproductive bytes, and a settlement call waits for it.
	debt *cpuDebt
	// abort ends the call with a cause.
	abort context.CancelCauseFunc
	// isGRPC means that the client may be unable to read more than maxGRPCReplySize.
	isGRPC bool
	// isJSON means that replies are encoded by jsonCodec.
	isJSON bool
	// isProductive exempts a settlement call from callCost. It has waited for a receipt and got it.
	isProductive atomic.Bool

	// The goroutine that receives messages owns these two fields.
	request allocation
	// unproductiveSize counts the received bytes that no entry accounts for, until they are charged.
	unproductiveSize int

	// The goroutine that sends messages owns these two fields.
	reply allocation
	// readClass is that of the route, or of the block that a stream reads.
	readClass readClass
}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// getQuota returns the quota of the client that made the request of ctx.
func getQuota(ctx context.Context) *quota { return getCall(ctx).quota }

// selectDebt keeps the cost of every call that cannot submit out of the debt of submissions.
func (c *credential) selectDebt(r route) *cpuDebt {
	switch {
	case r.isHeartbeat:
		return c.quota.heartbeatDebt
	case r.acceptsTransactions && c.Scopes.HasAny(credentials.ScopeSubmit):
		return c.quota.submissions.bulk.debt
	default:
		return c.quota.lookups.bulk.debt
	}
}

// finishRequest releases the last message, charges the CPU time that it wasted
// and addedCost to debt, and returns how long the client must now wait.
func (c *call) finishRequest(debt *cpuDebt, addedCost time.Duration) (delay time.Duration) {
	c.request.release()
	cost := addedCost + time.Duration(max(0, c.unproductiveSize))*receivedByteCost
	c.unproductiveSize = 0
	if cost == 0 {
		return 0
	}
	return debt.chargeUnproductiveWork(cost)
}

func (c *call) finishCall() {
	var cost time.Duration
	if c.route.isSettlement && !c.isProductive.Load() {
		cost = callCost
	}
	c.finishRequest(c.debt, cost)
	c.reply.release()
}

// reserveReply charges the memory of message until the next reply or the end of the call,
// and the CPU time of a read.
func (c *call) reserveReply(message proto.Message) error {
	size := proto.Size(message)
	if !c.route.isSettlement {
		c.getReadShare().cpu.chargeRead(estimateReplyCost(size, c.readClass, c.isJSON))
	}
	return c.reply.resize(replySizeFactor * size)
}

// chargeUnaryReplies is an interceptor that charges each reply to its client.
func (s *service) chargeUnaryReplies(handle connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		c := getCall(ctx)
		if c.route.isPage {
			waitContext, cancel := limitCPUWait(ctx)
			defer cancel()
			release, err := c.beginPage(waitContext, c.getReadShare().pageSlots)
			if err != nil {
				return nil, s.convertError(ctx, err)
			}
			defer release()
		}
		response, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		message := response.Any().(proto.Message)
		if err := c.reserveReply(message); err == nil {
			return response, nil
		} else if c.route.scopes != credentials.ScopeSubmit {
			return nil, err
		}
		// A refusal would tell the client that nothing has executed.
		return nil, connect.NewError(connect.CodeDeadlineExceeded,
			errors.New("client has too many unread replies, and the transactions may have committed: submit the same bytes again"))
	}
}

// beginPage waits until the client may build another large reply, and reserves memory for it.
// Its cost is known only afterwards, so slots bounds the pages that can start without debt.
func (c *call) beginPage(ctx context.Context, slots *semaphore.Weighted) (release func(), err error) {
	if slots.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	if err = c.getReadShare().cpu.waitAndCharge(ctx, 0); err == nil {
		err = c.reply.resize(pageReservationSize)
	}
	if err != nil {
		slots.Release(1)
		return nil, err
	}
	return func() { slots.Release(1) }, nil
}
