package status

import (
	"strings"

	"larkmoor.example/picket/internal/cluster"
)

// CheckLayout adds a problem for each host or zone that the cluster can't afford to lose, or a warning if the
// operator has accepted that or a lost zone has left no choice.
// Waiting mends none of these, so Wait leaves them out.
func CheckLayout(c *cluster.Config, report *Report) {
	for _, risk := range c.Risks() {
		switch {
		case risk.Accepted:
			report.Warnings = append(report.Warnings, risk.String())
		case risk.ByRepair:
			report.Warnings = append(report.Warnings, risk.String()+": they are spread again once a third zone has spares")
		default:
			report.Problems = append(report.Problems,
				risk.String()+": spread them with picket move, or run picket zones accept-risk")
		}
	}
	if hosts := c.Unzoned(); len(hosts) > 0 {
		report.Warnings = append(report.Warnings, "these hosts have no zone, so each is taken to fail by itself: "+
			strings.Join(hosts, ", ")+". Name their zones with picket zones set")
	}
}
