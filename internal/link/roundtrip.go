package link

import "time"

// A mean is over about meanSamples pings, of which none counts for more than longestSample.
const meanSamples, longestSample = 32, 100 * time.Millisecond

// MeanRoundTrip follows the last few dozen pings. It starts at zero.
func (c *Conn) MeanRoundTrip() time.Duration { return time.Duration(c.watch.meanRoundTrip.Load()) }

// RecentRoundTrip is RoundTrip, and has that measured again for later calls if it is older than an age.
func (c *Conn) RecentRoundTrip(age time.Duration) time.Duration {
	if time.Since(processStart)-time.Duration(c.watch.answered.Load()) > age+c.RoundTrip() {
		c.Ping()
	}
	return c.RoundTrip()
}
