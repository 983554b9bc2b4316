package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// examplePortPattern matches the ports in the documentation.
var examplePortPattern = regexp.MustCompile(`:74\d\d\b`)

// walkthroughPrologue defines the assertions that the test adds between pages.
const walkthroughPrologue = `set -euxo pipefail
require_output() { local pattern=$1 output; shift; output=$("$@"); grep -E "$pattern" <<< "$output"; }
wait_for_output() { until require_output "$@"; do sleep 0.5; done; }
require_failure() { local pattern=$1 output; shift; if output=$("$@" 2>&1); then return 1; fi; grep -E "$pattern" <<< "$output"; }
`

// requireSuccess ends the script after a failed && list, which "set -e" ignores.
const requireSuccess = "test $? = 0\n"

// walkthroughSteps lists the pages whose sh blocks run, in order, each with the commands that follow it.
var walkthroughSteps = []struct{ page, commands string }{
	{"network-setup.md", `
nerova-5 genesis assemble --network network.toml --balances balances.csv --output second {delta,bravo,alpha,charlie}/descriptor.toml
diff -r genesis second`},
	{"followers.md", `
wait_for_output '500500\.00' nerova balance --home reader "$PAYEE"`},
	{"access.md", `
until require_failure revoked nerova status --home reader --token-file bank.token; do sleep 0.5; done`},
	{"history.md", `
require_output 'retention is archive' nerova status --home archive
stop_node archive`},
	{"governance.md", `
require_output 'echo +10 of 50' nerova governance state --home echo
require_output 'USD +2' nerova governance state --home echo
PROPOSAL=$(nerova governance propose --home echo --set-power echo=100 | awk '/^Proposal:/ {print $2}')
require_output 'operator echo alone can halt' nerova governance approve --home bravo "$PROPOSAL"
require_output 'Approved by: +echo \(10\)$' nerova governance withdraw --home bravo "$PROPOSAL"
require_output 'Status: +closed' nerova governance withdraw --home echo "$PROPOSAL"`},
	{"runbooks/upgrade.md#1.", `wait_for_output 'alpha +1 of 1' nerova upgrade status --home alpha`},
	{"runbooks/upgrade.md#2.", ""},
	{"runbooks/rollback.md", `wait_for_output 'alpha +0 of 1' nerova upgrade status --home alpha`},
	{"runbooks/restore.md#1.", ""},
	{"runbooks/upgrade.md#3.", `
test "$operator" = echo && nerova status --home echo --wait-for voting || exit 1
wait_for_output 'Active version: +6' nerova upgrade status --home alpha
require_failure 'requires protocol version 6' nerova-5 upgrade check --home alpha`},
	{"runbooks/key-rotation.md", ""},
	{"runbooks/restore.md#2.", "rm -r bravo/data"},
	{"runbooks/restore.md#3.", `
nerova transfer --home delta-new --key treasury.key --to "$PAYEE" --amount 0.01 --asset EUR --reference INV-1
wait_for_output '500500\.01' nerova balance --home bravo "$PAYEE"`},
}

func TestOperatorsFollowTheDocumentation(t *testing.T) {
	t.Parallel()
	directory := prepareDirectory(t)
	require.NoError(t, os.Symlink(getReleasePath(latestRelease), filepath.Join(directory, "nerova")))
	script := walkthroughPrologue
	for _, step := range walkthroughSteps {
		script += extractShellBlocks(t, step.page) + requireSuccess + step.commands + "\n"
	}
	log, err := os.Create(filepath.Join(directory, "walkthrough.log"))
	require.NoError(t, err)
	defer log.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 3*waitTimeout)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", replaceExamplePorts(t, script)+"kill $(jobs -p); wait")
	shell.Dir, shell.Stdout, shell.Stderr = directory, log, log
	shell.Env = []string{"HOME=" + directory, "PATH=" + strings.Join([]string{directory, releaseDirectory, os.Getenv("PATH")}, ":")}
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, shell.Start())
	if err = shell.Wait(); err != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // It fails if no node is left in the group.
	}
	output, readErr := os.ReadFile(log.Name())
	require.NoError(t, readErr)
	require.NoError(t, err, "%s", output[max(0, len(output)-3000):])
}

func replaceExamplePorts(t *testing.T, script string) string {
	replacements := map[string]string{}
	return examplePortPattern.ReplaceAllStringFunc(script, func(port string) string {
		if replacements[port] == "" {
			address, _ := reserveAddresses(t)
			replacements[port] = address[strings.LastIndex(address, ":"):]
		}
		return replacements[port]
	})
}
