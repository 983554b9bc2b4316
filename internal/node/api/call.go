package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"nerova.example/ledger/internal/operations/credentials"
)

type callKey struct{}

// call is one request of an authenticated client.
type call struct {
	*credential
	route route
	// abort ends the call with a cause.
	abort context.CancelCauseFunc
	// isGRPC means that the client may be unable to read more than maxGRPCReplySize.
	isGRPC bool

	// The goroutine that receives messages owns these two fields.
	request allocation
	// unproductiveSize counts the received bytes that no entry accounts for, until they are charged.
	unproductiveSize int

	// The goroutine that sends messages owns reply.
	reply allocation
}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// getQuota returns the quota of the client that made the request of ctx.
func getQuota(ctx context.Context) *quota { return getCall(ctx).quota }

// finishRequest releases the last message, charges the CPU time that it wasted
// and addedCost, and returns how long the client must now wait.
func (c *call) finishRequest(addedCost time.Duration) (delay time.Duration) {
	c.request.release()
	cost := addedCost + time.Duration(max(0, c.unproductiveSize))*receivedByteCost
	c.unproductiveSize = 0
	return c.quota.chargeUnproductiveWork(cost)
}

// reserveReply charges the memory of message until the next reply or the end of the call.
func (c *call) reserveReply(message proto.Message) error {
	return c.reply.resize(replySizeFactor * proto.Size(message))
}

// chargeUnaryReplies is an interceptor that charges each reply to its client.
func (s *service) chargeUnaryReplies(handle connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		c := getCall(ctx)
		if c.route.isPage {
			release, err := c.beginPage(ctx)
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
		if c.route.isPage && c.route.isRead {
			c.quota.chargePage(proto.Size(message))
		}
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
func (c *call) beginPage(ctx context.Context) (release func(), err error) {
	if err := c.quota.pageSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	release = func() { c.quota.pageSlots.Release(1) }
	if err := c.reply.resize(pageReservationSize); err != nil {
		release()
		return nil, err
	}
	return release, nil
}
