package node

import "fmt"

const congestionControlAdvice = "packet loss then limits each distant peer to about 100 kB/s; " +
	"install deploy/sysctl/60-nerova.conf, for a container on its host"

// requireCongestionControl takes the result of transport.CheckCongestionControl. It refuses only the first start of
// a node, which an operator attends. A restart must succeed: if a kernel update removed BBR from many hosts,
// refusals would halt the network, which is worse than a slow one. Such a node logs an error and raises an alert.
func (n *network) requireCongestionControl(cause error, headHeight uint64, isNetworkLocal bool) error {
	n.hasBBR = cause == nil
	switch {
	case cause == nil || isNetworkLocal:
	case headHeight == 0 && !n.settings.AllowsWithoutBBR:
		return fmt.Errorf("%w; %s, or set peer.allow_without_bbr if no link loses packets", cause, congestionControlAdvice)
	default:
		n.logger.Error("running without BBR; "+congestionControlAdvice, "error", cause)
	}
	return nil
}
