package monitoring

import "nerova.example/ledger/internal/nodeinfo"

func (w gaugeWriter) writeStorage(s *nodeinfo.Storage) {
	if s == nil {
		return
	}
	const secondsPerDay = 24 * 60 * 60
	w.writeGauge("nerova_block_log_bytes", "Size of the block log.", float64(s.LogSize), nil)
	w.writeGauge("nerova_block_log_budget_bytes", "Size beyond which the block log is pruned by default.", float64(s.BudgetSize), nil)
	w.writeGauge("nerova_block_log_bounded", "1 if pruning keeps the block log from filling its volume.", convertBool(s.IsBounded), nil)
	w.writeGauge("nerova_block_log_damaged_files", "Files of the block log that await a repair.", float64(s.DamageCount), nil)
	w.writeGauge("nerova_disk_available_bytes", "Free space on the volume of the block log.", float64(s.AvailableSize), nil)
	w.writeGauge("nerova_disk_remaining_seconds", "Time until payments are refused, at the recent growth and without pruning.", s.DaysLeft*secondsPerDay, nil)
	w.writeGauge("nerova_payments_paused", "1 if new payments are refused for lack of disk space.", convertBool(s.PauseReason != ""), nil)
	w.writeGauge("nerova_archive_operators", "Operators with an archive that claims the node's oldest blocks.", float64(s.ArchiveOperatorCount), nil)
	w.writeGauge("nerova_archive_operators_required", "Such operators that pruning requires.", float64(s.RequiredOperatorCount), nil)
}
