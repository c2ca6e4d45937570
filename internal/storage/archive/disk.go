package archive

import (
	"cmp"
	"context"
	"errors"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/membership"
)

const (
	day = 24 * time.Hour
	// growthPeriod is the time over which the growth by maps is averaged.
	growthPeriod = 7 * day
)

// closedPeriod is a Period that includes both of its ends.
type closedPeriod struct{ since, until time.Time }

func (p closedPeriod) Overlaps(earliest, latest time.Time) bool {
	return !latest.Before(p.since) && !earliest.After(p.until)
}

// GetDiskForecast returns the result of the last UpdateDiskForecast, or nil if that has failed. It does not block.
func (a *Archive) GetDiskForecast() *membership.DiskForecast { return a.diskForecast.Load() }

// UpdateDiskForecast extrapolates the sizes of the recent sweeps in the local copy. sweepInterval is 0 without a schedule.
func (a *Archive) UpdateDiskForecast(ctx context.Context, now time.Time, retention, sweepInterval time.Duration) error {
	shortest := cmp.Or(sweepInterval, day) // one sweep stands for at least this time
	freeBytes, freeErr := a.node.GetFreeBytes()
	kept, keptErr := a.measureGrowth(ctx, now, shortest, max(growthPeriod, shortest), prefixChunk, prefixEvidence, prefixEvidencePart)
	expiring, expiringErr := a.measureGrowth(ctx, now, shortest, retention, expiringPrefixes...)
	err := errors.Join(freeErr, keptErr, expiringErr)
	if err != nil {
		a.diskForecast.Store(nil)
		return err
	}
	a.diskForecast.Store(forecastDisk(freeBytes, kept, expiring, retention))
	return nil
}

// growth is the size of what the sweeps of the latest period have stored.
type growth struct {
	byteCount uint64
	period    time.Duration
}

func (g growth) getBytesPerDay() float64 {
	return float64(g.byteCount) * float64(day) / float64(max(g.period, time.Second))
}

// measureGrowth covers the age of the cluster, but at least shortest, and in any case at most longest.
func (a *Archive) measureGrowth(ctx context.Context, now time.Time, shortest, longest time.Duration, prefixes ...string) (growth, error) {
	oldest, _, oldestErr := sweepList.readLocalPage(ctx, a, Page{Limit: 1})
	first, _, err := sweepList.readLocalPage(ctx, a, Page{Period: closedPeriod{now.Add(-longest), now}, Limit: 1})
	if err := errors.Join(oldestErr, err); err != nil || len(first) == 0 || len(oldest) == 0 {
		return growth{period: longest}, err
	}
	measured := growth{period: min(max(now.Sub(oldest[0].StartedAt), shortest), longest)}
	for _, prefix := range prefixes {
		byteCount, err := a.node.EstimateBytes(makeKey(prefix, first[0].ID), makeKey(prefix, measurement.SweepID(maxNumber)))
		if err != nil {
			return growth{}, err
		}
		measured.byteCount += byteCount
	}
	return measured, nil
}

// forecastDisk lets the expiring records grow until they cover the retention period, and the kept ones forever.
func forecastDisk(freeBytes uint64, kept, expiring growth, retention time.Duration) *membership.DiskForecast {
	free, keptRate, expiringRate := float64(freeBytes), kept.getBytesPerDay(), expiring.getBytesPerDay()
	fillingDays := float64(retention-expiring.period) / float64(day)
	forecast := &membership.DiskForecast{FreeBytes: freeBytes, GrowthBytesPerDay: uint64(keptRate)}
	switch {
	case free < (keptRate+expiringRate)*fillingDays:
		forecast.DaysUntilFull = new(free / (keptRate + expiringRate))
	case keptRate > 0:
		forecast.DaysUntilFull = new((free - expiringRate*fillingDays) / keptRate)
	}
	return forecast
}
