package api

import (
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func encodeStorage(s *nodeinfo.Storage) *nerovav1.Storage {
	if s == nil {
		return nil
	}
	encoded := &nerovav1.Storage{
		Retention: string(s.Retention), EarliestHeight: s.EarliestHeight, BlockLogBytes: uint64(s.LogSize), BudgetBytes: uint64(s.BudgetSize),
		AvailableBytes: uint64(s.AvailableSize), ReserveBytes: uint64(s.ReserveSize), DaysLeft: s.DaysLeft, IsBounded: s.IsBounded,
		ArchiveOperatorCount: uint32(s.ArchiveOperatorCount), RequiredOperatorCount: uint32(s.RequiredOperatorCount),
		IsRefusingPayments: s.PauseReason != "", DamagedFileCount: uint32(s.DamageCount), Warnings: s.ListWarnings(),
	}
	for _, archive := range s.Archives {
		encoded.Archives = append(encoded.Archives, &nerovav1.Archive{
			Operator: archive.Operator, PublicKey: archive.PublicKey.String(), EarliestHeight: archive.EarliestHeight, Height: archive.Height,
		})
	}
	return encoded
}
