package coordinator

import (
	"context"
	"math"
	"time"

	"gossipmap/internal/storage/membership"
)

const diskForecastInterval = 30 * time.Second

// watchDisk updates the forecast in the background, so that a hung disk blocks neither the status nor a scrape.
func (c *Coordinator) watchDisk(ctx context.Context) {
	for {
		err := c.archive.UpdateDiskForecast(ctx, time.Now(), c.config.Retention, c.config.SweepInterval)
		if err != nil {
			c.logger.Debug("cannot forecast the disk usage", "error", err)
		}
		if sleep(ctx, diskForecastInterval) != nil {
			return
		}
	}
}

// addDisk adds gauges that are NaN without a forecast.
func (w gaugeWriter) addDisk(forecast *membership.DiskForecast) {
	freeBytes, days := math.NaN(), math.NaN()
	if forecast != nil {
		freeBytes, days = float64(forecast.FreeBytes), math.Inf(1)
		if forecast.DaysUntilFull != nil {
			days = *forecast.DaysUntilFull
		}
	}
	w.addGauge("gossipmap_disk_free_bytes", "Free space on the disk of the store.", nil, freeBytes)
	w.addGauge("gossipmap_disk_days_until_full", "Days until the store fills its disk at its recent growth, or +Inf.", nil, days)
}
