package election

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Ranking orders all validators as proposers of one round. Each rank is drawn
// in proportion to power from the unranked validators, skipping the operator of
// the previous rank while another remains. Suspended validators then move to the
// end. No recent block affects it, so the next proposer is known before the current block commits.
//
// Ranks are computed on demand, because the first live validator is almost
// always among the first few.
type Ranking struct {
	validators *protocol.ValidatorSet
	seed       [sha256.Size]byte
	ranked     []int
	unranked   []int
	suspended  []int
	// tiers, unless nil, has a number for each validator. A rank is drawn from the lowest tier that remains.
	tiers []int
}

// NewRanking returns the ranking of height and round without regard to regions or the standby. suspended holds validator indexes.
func (Schedule) NewRanking(validators *protocol.ValidatorSet, height uint64, round uint32, suspended ...int) *Ranking {
	var w codec.Writer
	validators.Hash().EncodeTo(&w)
	w.Uint64(height)
	w.Uint32(round)
	ranking := &Ranking{validators: validators, seed: sha256.Sum256(w), unranked: make([]int, validators.Len()), suspended: suspended}
	for index := range ranking.unranked {
		ranking.unranked[index] = index
	}
	return ranking
}

// All iterates over the validator indexes from the best rank to the worst.
func (r *Ranking) All(yield func(validatorIndex int) bool) {
	for rank := range r.validators.Len() {
		if rank == len(r.ranked) {
			r.drawNextRank()
		}
		if index := r.ranked[rank]; !slices.Contains(r.suspended, index) && !yield(index) {
			return
		}
	}
	for _, index := range r.ranked {
		if slices.Contains(r.suspended, index) && !yield(index) {
			return
		}
	}
}

// FindFirst returns the best-ranked validator that is live.
func (r *Ranking) FindFirst(isLive func(validatorIndex int) bool) (int, bool) {
	for index := range r.All {
		if isLive(index) {
			return index, true
		}
	}
	return 0, false
}

// IsWithinFirst reports whether fewer than liveCount live validators rank above
// the validator at validatorIndex, which itself need not be live.
func (r *Ranking) IsWithinFirst(liveCount, validatorIndex int, isLive func(validatorIndex int) bool) bool {
	for index := range r.All {
		if index == validatorIndex {
			return true
		}
		if isLive(index) {
			if liveCount--; liveCount == 0 {
				break
			}
		}
	}
	return false
}

func (r *Ranking) drawNextRank() {
	eligible := r.unranked
	if r.tiers != nil {
		lowest := r.tiers[slices.MinFunc(eligible, func(a, b int) int { return r.tiers[a] - r.tiers[b] })]
		eligible = slices.DeleteFunc(slices.Clone(eligible), func(index int) bool { return r.tiers[index] != lowest })
	}
	if len(r.ranked) > 0 {
		previous := r.validators.At(r.ranked[len(r.ranked)-1]).Operator
		others := slices.DeleteFunc(slices.Clone(eligible), func(index int) bool { return r.validators.At(index).Operator == previous })
		if len(others) > 0 {
			eligible = others
		}
	}
	var totalPower uint64
	for _, index := range eligible {
		totalPower += r.validators.At(index).Power
	}
	r.seed = sha256.Sum256(r.seed[:])
	offset := binary.BigEndian.Uint64(r.seed[:]) % totalPower
	for _, index := range eligible {
		power := r.validators.At(index).Power
		if offset < power {
			r.ranked = append(r.ranked, index)
			r.unranked = slices.DeleteFunc(r.unranked, func(other int) bool { return other == index })
			return
		}
		offset -= power
	}
}
