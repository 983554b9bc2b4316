package sigverify

import (
	"crypto/rand"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"nerova.example/ledger/protocol"
)

const (
	// minBatchSize is the number of equations from which their weighted sum is
	// faster than individual verification.
	minBatchSize = 3
	// groupSize is the number of equations of a failed batch that are retested together.
	groupSize = 16
)

// verifyBatch sets isValid on each check whose signature is valid.
func verifyBatch(transactions protocol.Transactions, checks []signatureCheck) {
	equations := decodeEquations(transactions, checks)
	if len(equations) < minBatchSize {
		verifyIndividually(equations)
		return
	}
	random := make([]byte, len(equations)*weightSize)
	rand.Read(random)
	for index := range equations {
		equations[index].setWeight([weightSize]byte(random[index*weightSize:]))
	}
	switch residual := computeResidual(equations); {
	case residual.IsSmallOrder():
		markValid(equations)
	case len(equations) <= groupSize:
		verifyIndividually(equations)
	default:
		verifyGroups(equations, residual)
	}
}

// decodeEquations omits the checks whose key or signature cannot be decoded, so
// that they stay invalid without failing the batch.
func decodeEquations(transactions protocol.Transactions, checks []signatureCheck) []equation {
	equations := make([]equation, 0, len(checks))
	keyPoints := make([]curve.EdwardsPoint, len(checks))
	var (
		key        protocol.PublicKey
		keyPoint   *curve.EdwardsPoint
		isKeyValid bool
	)
	for index, check := range checks {
		transaction, signerIndex := transactions[check.transactionIndex], int(check.signerIndex)
		if signer := transaction.Signer(signerIndex); index == 0 || signer != key {
			key, keyPoint = signer, &keyPoints[index]
			isKeyValid = decodeKey(keyPoint, key)
		}
		decoded := equation{key: keyPoint, check: &checks[index]}
		if isKeyValid && decoded.decodeSignature(key, transaction.ID().Digest(), transaction.Signature(signerIndex)) {
			equations = append(equations, decoded)
		}
	}
	return equations
}

// verifyGroups finds the valid equations of a batch whose residual is not of
// small order. It subtracts each failed group's residual from the batch's and
// stops once the remainder has small order, which proves the later groups valid.
func verifyGroups(equations []equation, residual *curve.EdwardsPoint) {
	remaining, previousInvalidCount := equations, 0
	for group := range slices.Chunk(equations, groupSize) {
		remaining = remaining[len(group):]
		if previousInvalidCount > 1 {
			// Where invalid signatures are dense, a group's residual only adds cost.
			previousInvalidCount = verifyIndividually(group)
			continue
		}
		groupResidual := computeResidual(group)
		if groupResidual.IsSmallOrder() {
			markValid(group)
			continue
		}
		previousInvalidCount = verifyIndividually(group)
		if residual.Sub(residual, groupResidual).IsSmallOrder() {
			markValid(remaining)
			return
		}
	}
}

func verifyIndividually(equations []equation) (invalidCount int) {
	for index := range equations {
		equation := &equations[index]
		equation.check.isValid = equation.isSatisfied()
		if !equation.check.isValid {
			invalidCount++
		}
	}
	return invalidCount
}

func markValid(equations []equation) {
	for index := range equations {
		equations[index].check.isValid = true
	}
}
