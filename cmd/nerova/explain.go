package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/reflect/protoreflect"

	"nerova.example/ledger/client"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// maxPrintedLateVotes bounds the late votes of a round in the text. JSON has all of them.
const maxPrintedLateVotes = 10

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain HEIGHT",
		Short: "Show where the time of a recent height went: its rounds, proposers, stages and late voters",
		Long: "Show where the time of a recent height went, as the first --node that holds its timeline saw it.\n" +
			"The height after the last block shows what a stalled network waits for.",
		Args: cobra.ExactArgs(1),
	}
	var network *networkFlags
	network = setClientAction(command, func(ledger *client.Client, arguments []string) error {
		// The dashboard prints heights with commas.
		height, err := strconv.ParseUint(strings.ReplaceAll(strings.TrimSpace(arguments[0]), ",", ""), 10, 64)
		if err != nil || height == 0 {
			return newUsageError("HEIGHT is %q, expected an integer of at least 1", arguments[0])
		}
		var failures error
		for index, node := range network.nodes {
			timeline, err := ledger.GetTimeline(command.Context(), index, height)
			if err == nil {
				return printTimeline(command, node, timeline)
			}
			if connect.CodeOf(err) == connect.CodeUnimplemented {
				err = fmt.Errorf("node %s records no timelines: they need release 6 or later", node)
			}
			failures = errors.Join(failures, err)
		}
		return failures
	})
	return command
}

func printTimeline(command *cobra.Command, node string, timeline *nerovav1.GetTimelineResponse) error {
	report := convertProtobufValue(timeline.ProtoReflect()).(map[protoreflect.Name]any)
	report["node"] = node
	operators := map[uint32]string{}
	for _, validator := range timeline.GetValidators() {
		operators[validator.GetIndex()] = validator.GetOperator()
	}
	describeValidator := func(index uint32) string { return fmt.Sprintf("validator %d (%s)", index, operators[index]) }
	return printResult(command, report, func(w io.Writer) {
		state := "in progress"
		if timeline.GetIsCommitted() {
			state = "committed"
		}
		fmt.Fprintf(w, "Height:\t%d, %s\nSeen by:\t%s\nStarted:\t%s\n", timeline.GetHeight(), state, node, formatUnixMs(uint64(timeline.GetStartedAtMs())))
		var work []string
		for _, kind := range timeline.GetWork() {
			work = append(work, fmt.Sprintf("%s %.1f ms", kind.GetName(), kind.GetDurationMs()))
		}
		fmt.Fprintf(w, "Work:\t%s\n", cmp.Or(strings.Join(work, ", "), "none"))
		for _, round := range timeline.GetRounds() {
			writeRound(w, round, describeValidator)
		}
	})
}

func writeRound(w io.Writer, round *nerovav1.TimelineRound, describeValidator func(uint32) string) {
	proposer := "none"
	if round.GetProposer() >= 0 {
		proposer = describeValidator(uint32(round.GetProposer()))
	}
	fmt.Fprintf(w, "\nRound %d:\t%s\nProposer:\t%s\n", round.GetRound(), strings.ReplaceAll(round.GetOutcome(), "_", " "), proposer)
	for _, index := range round.GetSkippedProposers() {
		fmt.Fprintf(w, "Skipped proposer:\t%s\n", describeValidator(index))
	}
	for _, stage := range round.GetStages() {
		fmt.Fprintf(w, "  %s\t%9.1f ms  %+9.1f\n", stage.GetName(), stage.GetAtMs(), stage.GetDurationMs())
	}
	late := round.GetLateVotes()
	fmt.Fprintf(w, "Late voters:\t%d\n", len(late))
	for _, vote := range late[:min(len(late), maxPrintedLateVotes)] {
		delay := fmt.Sprintf("%s %.0f ms late", vote.GetType(), vote.GetDelayMs())
		if vote.GetIsMissing() {
			delay = "no " + vote.GetType()
		}
		fmt.Fprintf(w, "\t%s: %s\n", describeValidator(vote.GetValidator()), delay)
	}
	if len(late) > maxPrintedLateVotes {
		fmt.Fprintf(w, "\t%d more, which --json lists\n", len(late)-maxPrintedLateVotes)
	}
}
