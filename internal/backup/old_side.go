package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/status"
	"larkmoor.example/picket/internal/operator"
)

// An OldSide has the processes that a store goes on without, by host. If a majority of both stores
// and a gateway among them woke, cut off from the rest, they would serve what has been revoked since.
// No protocol can stop that, so the operator must see that they stay off.
type OldSide map[string][]string

// Affirm returns nil once the operator has affirmed that the old side is off.
type Affirm func(OldSide) error

// Hosts returns the hosts, in order.
func (o OldSide) Hosts() []string { return slices.Sorted(maps.Keys(o)) }

// String has a line for each host.
func (o OldSide) String() string {
	var lines []string
	for _, host := range o.Hosts() {
		lines = append(lines, "  "+host+": "+strings.Join(o[host], ", "))
	}
	return strings.Join(lines, "\n")
}

func (o OldSide) add(place cluster.Place, why string) {
	o[place.Host()] = append(o[place.Host()], fmt.Sprintf("%s at %s (%s)", place.Name, place.Addr, why))
}

// oldSide lists the stores' replicas and the gateways that have left their places, or don't answer. It also
// lists replicas that have lost their disks, since another machine may have been given the same address.
func oldSide(config *cluster.Config, answers []status.Answer) OldSide {
	old := OldSide{}
	for _, place := range config.Vacated {
		if !place.IsIndex() {
			old.add(place, "moved or retired")
		}
	}
	for _, answer := range answers {
		node := answer.Node
		switch {
		case node.Role == cluster.Index:
		case answer.Status == nil:
			old.add(node.Place(), "no answer")
		case !config.HasMoved(node.Name) && (answer.Status.LostMajority || answer.Status.Damaged):
			old.add(node.Place(), "any earlier machine with this address")
		}
	}
	return old
}

// askNodes returns what every node says of itself.
func askNodes(ctx context.Context, s *operator.Session) []status.Answer {
	checker := status.CheckerOver(s.Cluster.Config(), s.Dial)
	defer checker.Close()
	return checker.Ask(ctx)
}

// affirmOff has the operator affirm that the old side is off. The places that were vacated are then not asked about again.
func affirmOff(ctx context.Context, s *operator.Session, answers []status.Answer, affirm Affirm) error {
	config := s.Cluster.Config()
	if err := affirm(oldSide(config, answers)); err != nil || len(config.Vacated) == 0 {
		return err
	}
	return s.Edit(ctx, func(now *cluster.Config) error {
		affirmed := func(place cluster.Place) bool { return !place.IsIndex() && slices.Contains(config.Vacated, place) }
		now.Vacated = slices.DeleteFunc(now.Vacated, affirmed)
		return now.Save()
	})
}

// movedMajority reports whether most replicas of either store have left places that nobody has affirmed to be off.
func movedMajority(config *cluster.Config) bool {
	return slices.ContainsFunc([]cluster.Role{cluster.Permissions, cluster.Versions}, func(store cluster.Role) bool {
		replicas := cluster.Names(config.ByRole(store))
		stayed := slices.DeleteFunc(slices.Clone(replicas), config.HasMoved)
		return 2*len(stayed) < len(replicas)
	})
}
