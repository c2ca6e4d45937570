package network

import (
	"math"
	"math/rand/v2"
	"time"

	"gossipmap/internal/lab/scenario"
)

// GetBaseDelay returns the one-way base delay between two regions.
func GetBaseDelay(a, b scenario.Region) time.Duration {
	milliseconds := [scenario.RegionCount][scenario.RegionCount]uint8{
		scenario.NorthAmerica: {20, 50, 90, 70, 90, 120},
		scenario.Europe:       {50, 12, 100, 105, 140, 80},
		scenario.Asia:         {90, 100, 30, 155, 60, 150},
		scenario.SouthAmerica: {70, 105, 155, 18, 155, 170},
		scenario.Oceania:      {90, 140, 60, 155, 12, 200},
		scenario.Africa:       {120, 80, 150, 170, 200, 25},
	}
	return time.Duration(milliseconds[a][b]) * time.Millisecond
}

// DrawProberDelays draws the delays of the two directions of a prober connection.
func DrawProberDelays(model scenario.Delay, random *rand.Rand, prober, peer scenario.Region) (toPeer, toProber time.Duration) {
	delay := drawConnectionDelay(model, random, prober, peer)
	return scaleDuration(delay, 0.9+0.2*random.Float64()), scaleDuration(delay, 0.9+0.2*random.Float64())
}

// DrawJitter draws the additional delay of one frame.
func DrawJitter(model scenario.Delay, random *rand.Rand) time.Duration {
	return scaleDuration(model.Jitter, random.ExpFloat64())
}

func drawLinkDelay(model scenario.Delay, random *rand.Rand, a, b scenario.Region) (delay time.Duration, isSlow bool) {
	delay = drawConnectionDelay(model, random, a, b)
	if isSlow = random.Float64() < model.SlowLinkFraction; isSlow {
		delay += scaleDuration(model.SlowLinkMax, random.Float64())
	}
	return delay.Round(time.Microsecond), isSlow
}

func drawConnectionDelay(model scenario.Delay, random *rand.Rand, a, b scenario.Region) time.Duration {
	factor := math.Exp(model.Spread * random.NormFloat64())
	return scaleDuration(GetBaseDelay(a, b), factor) + scaleDuration(model.ExtraMax, random.Float64())
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
