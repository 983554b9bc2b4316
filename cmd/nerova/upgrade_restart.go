package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/operations/upgrade"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/protocol"
)

const smallNetworkAdvice = "agree on a time with the other operators and pass --reserve-percent 0"

// reservationRetryInterval is long because each attempt reads the blocks of upgrade.ReservationLifetime.
const reservationRetryInterval = 5 * time.Second

func newCanRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "can-restart [VALIDATOR...]",
		Short: "Exit with 0 if stopping these validators now leaves a quorum and a reserve, and with 1 if not",
		Long: "Exit with 0 if stopping these validators now leaves a quorum and a reserve, and with 1 if not.\n" +
			"VALIDATOR is a public key, at least its first 16 digits, or an operator. The default is the node asked.\n\n" +
			"The reserve keeps the quorum if any one other operator stops at the same moment.\n" +
			"In a network too small for that, " + smallNetworkAdvice + ".\n\n" +
			"With --wait and the default reserve, the command also commits a reservation with the voting key in --home,\n" +
			"and counts the operators that reserved within the last " + upgrade.ReservationLifetime.String() + " as stopped. It warns if it cannot reserve.\n" +
			"Without --wait, it only reads the node's status.",
		Example: "  nerova upgrade can-restart --home alpha --wait && systemctl restart nerova",
	}
	reservePercent := command.Flags().Uint64("reserve-percent", 0,
		"`percent` of total power that must remain live beyond the quorum (default: the power of the largest other operator)")
	waits := command.Flags().Bool("wait", false, "ask again until the answer is yes, or until --timeout, and reserve the restart")
	var network *networkFlags
	network = setClientAction(command, func(ledger *client.Client, selectors []string) error {
		if len(network.nodes) != 1 || *reservePercent > 33 || slices.Contains(selectors, "") {
			return newUsageError("expected one --node, a --reserve-percent of at most 33 and no empty VALIDATOR")
		}
		if !command.Flags().Changed("reserve-percent") {
			reservePercent = nil
		}
		var verdict *upgrade.RestartVerdict
		var err error
		if *waits {
			verdict, err = waitForRestartVerdict(command, ledger, network.home, selectors, reservePercent)
		} else {
			verdict, err = fetchRestartVerdict(command, ledger, selectors, reservePercent)
		}
		if err != nil {
			return err
		}
		if err := printResult(command, verdict, func(w io.Writer) { writeRestartVerdict(w, verdict) }); err != nil || verdict.CanRestart {
			return err
		}
		if verdict.IsFinal && reservePercent == nil {
			return fmt.Errorf("%s; every validator is live, so %s", verdict.Reason, smallNetworkAdvice)
		}
		return errors.New(verdict.Reason)
	})
	return command
}

func fetchRestartVerdict(command *cobra.Command, ledger *client.Client, selectors []string, reservePercent *uint64) (*upgrade.RestartVerdict, error) {
	status, err := ledger.GetStatus(command.Context(), 0)
	if err != nil {
		return nil, &exitError{code: exitNoAnswer, cause: err}
	}
	verdict, err := upgrade.EvaluateRestart(status, selectors, reservePercent)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return verdict, nil
}

// waitForRestartVerdict polls until the answer is yes or final. With the default reserve, it reserves the restart or warns.
func waitForRestartVerdict(command *cobra.Command, ledger *client.Client, home string, selectors []string, reservePercent *uint64) (verdict *upgrade.RestartVerdict, err error) {
	pollUntil(command.Context(), func() bool {
		verdict, err = fetchRestartVerdict(command, ledger, selectors, reservePercent)
		if err == nil && verdict.CanRestart && reservePercent == nil && len(verdict.StoppingOperators) > 0 {
			switch refusal, reservationErr := reserveRestart(command, ledger, home, selectors, verdict.StoppingOperators); {
			case reservationErr != nil:
				// The status may have changed during the attempt.
				if verdict, err = fetchRestartVerdict(command, ledger, selectors, nil); err == nil && verdict.CanRestart {
					printWarning(command, "nothing was reserved, so other operators may get a yes at the same time: "+reservationErr.Error())
				}
			case refusal != nil:
				verdict = refusal
				_ = periodic.Sleep(command.Context(), reservationRetryInterval) // pollUntil ends with the context.
			}
		}
		return (err == nil && (verdict.CanRestart || verdict.IsFinal)) || (err != nil && selectExitCode(err) == exitUsage)
	})
	return verdict, err
}

// reserveRestart calls upgrade.ReserveRestart with the voting key in home.
func reserveRestart(command *cobra.Command, ledger *client.Client, home string, selectors, stoppingOperators []string) (refusal *upgrade.RestartVerdict, _ error) {
	loadKey := func() (protocol.Signer, error) {
		if home == "" {
			return nil, errors.New("no --home supplies a voting key")
		}
		return datadir.LoadKey(home)
	}
	return upgrade.ReserveRestart(command.Context(), ledger, loadKey, selectors, stoppingOperators)
}

func writeRestartVerdict(w io.Writer, verdict *upgrade.RestartVerdict) {
	fmt.Fprintf(w, "Can restart:\t%t\nReason:\t%s\n", verdict.CanRestart, verdict.Reason)
	if verdict.QuorumStatus != nil {
		writeQuorumStatus(w, verdict.QuorumStatus)
	}
}
