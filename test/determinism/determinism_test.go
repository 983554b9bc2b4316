// Package determinism checks the source of packages whose output must depend
// only on their input: the rules, because every validator must compute the same
// result, and the replica, because a simulation must replay from its seed.
package determinism

import (
	"fmt"
	"go/ast"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

const internalPath = "nerova.example/ledger/internal/"

// A check returns a description of the violation at node, or "".
type check func(info *types.Info, node, parent ast.Node) string

var ruleChecks = []check{checkEnvironment, checkConcurrency, checkMapIteration, checkFloatingPoint}

func TestRulesAreDeterministic(t *testing.T) {
	require.Empty(t, findViolations(t, ruleChecks, internalPath+"ledger/rules/...", internalPath+"ledger/election"))
}

// The rules decode, hash and compute with these packages.
func TestProtocolIsDeterministic(t *testing.T) {
	violations := findViolations(t, ruleChecks, "nerova.example/ledger/protocol/...")
	isKeyGeneration := regexp.MustCompile(`^protocol/key\.go:\d+: use of crypto/rand\.Read$`).MatchString
	violations = slices.DeleteFunc(violations, isKeyGeneration)
	// The AVX2 kernels keep integers below 2^53 in float64 and compute exactly, as tools/assembly/avx2_field.go shows.
	// They are compared with the portable arithmetic at each start, and the library decides every signature that they reject.
	isExactLimb := regexp.MustCompile(`^zip215/(avx2|kernels_amd64)\.go:\d+: floating point$`).MatchString
	violations = slices.DeleteFunc(violations, isExactLimb)
	// The random weights of a signature batch change its result with a probability of at most 2^-127.
	require.Len(t, violations, 1)
	require.Regexp(t, `^zip215/equation\.go:\d+: use of crypto/rand\.Read$`, violations[0])
}

func TestConsensusAndReplicaUseOnlyInjectedEnvironment(t *testing.T) {
	checks := []check{checkEnvironment, checkConcurrency}
	require.Empty(t, findViolations(t, checks, internalPath+"consensus/...", internalPath+"synchronization/catchup"))
}

func TestChecksReportExactlyTheMarkedLines(t *testing.T) {
	source, err := os.ReadFile("testdata/example/example.go")
	require.NoError(t, err)
	var expected []string
	for index, line := range strings.Split(string(source), "\n") {
		if _, violation, isMarked := strings.Cut(line, "// violation: "); isMarked {
			expected = append(expected, fmt.Sprintf("example/example.go:%d: %s", index+1, violation))
		}
	}
	require.Equal(t, expected, findViolations(t, ruleChecks, "./testdata/example"))
}

// findViolations skips test files, and test support packages such as rulestest.
func findViolations(t *testing.T, checks []check, patterns ...string) (violations []string) {
	const mode = packages.NeedName | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo
	loaded, err := packages.Load(&packages.Config{Mode: mode}, patterns...)
	require.NoError(t, err)
	loaded = slices.DeleteFunc(loaded, func(p *packages.Package) bool { return strings.HasSuffix(p.Name, "test") })
	require.NotEmpty(t, loaded)
	for _, p := range loaded {
		require.Empty(t, p.Errors)
		for _, file := range p.Syntax {
			violations = append(violations, checkFile(p, file, checks)...)
		}
	}
	return slices.Compact(violations)
}

func checkFile(p *packages.Package, file *ast.File, checks []check) (violations []string) {
	ast.PreorderStack(file, []ast.Node{nil}, func(node ast.Node, ancestors []ast.Node) bool {
		for _, check := range checks {
			if violation := check(p.TypesInfo, node, ancestors[len(ancestors)-1]); violation != "" {
				position := p.Fset.Position(node.Pos())
				violations = append(violations, fmt.Sprintf("%s/%s:%d: %s", p.Name, filepath.Base(position.Filename), position.Line, violation))
			}
		}
		return true
	})
	return violations
}

// checkEnvironment forbids clocks, unseeded randomness, files and sockets.
func checkEnvironment(info *types.Info, node, _ ast.Node) string {
	identifier, _ := node.(*ast.Ident)
	path, name := getQualifiedName(info.Uses[identifier])
	isForbidden := false
	switch path {
	case "crypto/rand", "crypto/tls", "hash/maphash", "net", "net/http", "os", "os/exec", "runtime", "syscall":
		isForbidden = name != "SplitHostPort" && name != "JoinHostPort"
	case "math/rand", "math/rand/v2":
		_, isFunction := info.Uses[identifier].(*types.Func)
		isForbidden = isFunction && !strings.HasPrefix(name, "New")
	case "time":
		isForbidden = slices.Contains([]string{"After", "AfterFunc", "NewTicker", "NewTimer", "Now", "Since", "Sleep", "Tick", "Until"}, name)
	}
	if isForbidden {
		return "use of " + path + "." + name
	}
	return ""
}

func checkConcurrency(info *types.Info, node, _ ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "goroutine"
	case *ast.SelectStmt:
		return "select statement"
	case *ast.CallExpr:
		if callee := typeutil.StaticCallee(info, node); callee != nil && callee.Name() == "Go" && strings.Contains(callee.Pkg().Path(), "sync") {
			return "goroutine"
		}
	}
	return ""
}

var mapIterationMethods = []string{"(*sync.Map).Range", "(reflect.Value).MapKeys", "(reflect.Value).MapRange"}

// checkMapIteration permits only an iterator that is passed directly to slices.Sorted or a variant.
func checkMapIteration(info *types.Info, node, parent ast.Node) string {
	if loop, isLoop := node.(*ast.RangeStmt); isLoop {
		if _, isMap := info.TypeOf(loop.X).Underlying().(*types.Map); isMap {
			return "map iteration"
		}
	}
	if path, name := getCallee(info, node); path == "maps" && slices.Contains([]string{"All", "Keys", "Values"}, name) {
		if path, name := getCallee(info, parent); path != "slices" || !strings.HasPrefix(name, "Sorted") {
			return "map iteration"
		}
	}
	identifier, _ := node.(*ast.Ident)
	if method, isFunction := info.Uses[identifier].(*types.Func); isFunction && slices.Contains(mapIterationMethods, method.FullName()) {
		return "map iteration"
	}
	return ""
}

func checkFloatingPoint(info *types.Info, node, _ ast.Node) string {
	expression, _ := node.(ast.Expr)
	if value := info.Types[expression]; value.Type != nil {
		if basic, isBasic := value.Type.Underlying().(*types.Basic); isBasic && basic.Info()&(types.IsFloat|types.IsComplex) != 0 {
			return "floating point"
		}
	}
	return ""
}

func getCallee(info *types.Info, node ast.Node) (path, name string) {
	if call, isCall := node.(*ast.CallExpr); isCall {
		return getQualifiedName(typeutil.Callee(info, call))
	}
	return "", ""
}

// getQualifiedName returns empty strings unless object is declared at package level.
func getQualifiedName(object types.Object) (path, name string) {
	if object == nil || object.Pkg() == nil || object.Parent() != object.Pkg().Scope() {
		return "", ""
	}
	return object.Pkg().Path(), object.Name()
}
