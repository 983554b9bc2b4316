package consensustest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/effect"
)

// Commands maps the first word of a script line to its implementation.
type Commands map[string]func(Arguments)

// Component adapts the component under test to scripts. Its functions may be nil.
type Component struct {
	// Commands are added to the common ones of commands.go.
	Commands Commands
	// BeginHeight is called at the start of each height, including the first.
	BeginHeight         func()
	HandleMachineEffect func(effect.Effect)
	// DescribeValue returns the details of an effect or a message, or "" for the default format.
	DescribeValue func(value any) string
}

// RunScripts runs each script under path on a new Node and component.
func RunScripts(t *testing.T, path string, newComponent func(*Node) Component) {
	datadriven.Walk(t, path, func(t *testing.T, path string) {
		n := NewNode(t)
		if n.component = newComponent(n); n.component.BeginHeight != nil {
			n.component.BeginHeight()
		}
		commands := n.listCommonCommands()
		maps.Copy(commands, n.component.Commands)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			n.output.Reset()
			runCommand := func(name string, arguments []datadriven.CmdArg) {
				require.NotNil(t, commands[name], "%s: unknown command %q", data.Pos, name)
				parsed := Arguments{t: t, values: map[string][]string{}, isRead: map[string]bool{}}
				for _, argument := range arguments {
					parsed.values[argument.Key] = argument.Vals
				}
				commands[name](parsed)
				for _, argument := range arguments {
					require.True(t, parsed.isRead[argument.Key], "%s: %s ignored the argument %q", data.Pos, name, argument.Key)
				}
			}
			runCommand(data.Cmd, data.CmdArgs)
			for line := range strings.Lines(data.Input) {
				name, arguments, err := datadriven.ParseLine(strings.TrimSpace(line))
				require.NoError(t, err, data.Pos)
				runCommand(name, arguments)
			}
			return cmp.Or(n.replaceNames(n.output.String()), "no effect")
		})
	})
}

// Printf adds a line to the output of the current commands.
func (n *Node) Printf(format string, values ...any) {
	n.output.WriteString(strings.TrimSpace(fmt.Sprintf(format, values...)) + "\n")
}

// RecordEffects prints effects, and queues their tasks for the command "run-tasks".
func (n *Node) RecordEffects(effects effect.List) {
	for _, requested := range effects {
		switch e := requested.(type) {
		case effect.Send:
			n.Printf("send to %v: %s", e.Recipients, n.describeValue(e.Message))
		case effect.Wake:
			n.Printf("wake at %v", e.At)
		case effect.Run:
			n.tasks = append(n.tasks, e)
			n.Printf("start task: %s", e.Name)
		case effect.Prefetch:
			n.Printf("prefetch %d transactions", len(e.Transactions))
		case effect.Observe: // Some durations are real time.
		default:
			n.Printf("%s", n.describeValue(e))
		}
	}
}

func (n *Node) describeValue(value any) string {
	var details string
	if n.component.DescribeValue != nil {
		details = n.component.DescribeValue(value)
	}
	if details == "" {
		details = strings.TrimSuffix(strings.TrimPrefix(fmt.Sprintf("%+v", value), "{"), "}")
	}
	return reflect.TypeOf(value).Name() + " " + details
}

// replaceNames replaces keys and block hashes by their names in the script.
func (n *Node) replaceNames(text string) string {
	for name, key := range n.keys {
		text = strings.ReplaceAll(text, key.PublicKey().String(), name)
	}
	for name, block := range n.blocks {
		text = strings.ReplaceAll(text, block.Hash.String(), name)
	}
	return text
}

// logHandler prints log messages without their attributes.
type logHandler struct{ node *Node }

func (logHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h logHandler) WithAttrs([]slog.Attr) slog.Handler     { return h }
func (h logHandler) WithGroup(string) slog.Handler          { return h }

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	h.node.Printf("log: %s", record.Message)
	return nil
}
