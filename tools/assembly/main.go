// Command assembly writes the vector kernels of one package into the directory that
// its argument names. "make generate-assembly" runs it.
package main

import (
	"log"
	"os"
	"path/filepath"

	. "github.com/mmcloughlin/avo/build"
)

var generators = map[string][]func(){
	"sha256batch": {generateSHA256, generateShortSHA256, generatePairSHA256},
	"zip215": {
		generateSHA512, generateMultiplyAdd, generateSquare, generateFillBuckets, generateSumBuckets,
		generateQuadMultiplyAdd, generateQuadSquare, generateQuadAffineAddition, generateQuadSumAddition,
	},
}

func main() {
	if len(os.Args) != 2 || generators[filepath.Base(os.Args[1])] == nil {
		log.Fatalf("arguments are %q, expected the directory of a package with assembly", os.Args[1:])
	}
	if err := os.Chdir(os.Args[1]); err != nil {
		log.Fatal(err)
	}
	ConstraintExpr("!purego")
	for _, generateFunction := range generators[filepath.Base(os.Args[1])] {
		generateFunction()
	}
	// avo copies its arguments into the output, so they must not depend on the directory.
	os.Args = []string{os.Args[0], "-out", "kernels_amd64.s", "-stubs", "kernels_amd64.go"}
	Generate()
}
