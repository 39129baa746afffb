package filetree

import (
	"crypto/sha256"
	"encoding/hex"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/schema/keys"
)

// A source has one viewer, at its top, and says all else with restrictions. So nobody's grant can open a file further than
// its server does, and rules can be changed in any order as long as the new ones go up before the old ones come down.
//
// Each restriction names a group that is the source's own. By that name the stores leave it behind when a file moves, and
// the source takes it down when it no longer applies, whoever has set it.

// A Gate requires, or blocks, the members of some groups.
type Gate struct {
	relation, group string
	// members is joined by spaces. It is unset in a gate that was read from the cluster.
	members string
}

const (
	requires = "requires"
	blocked  = "blocked"
	anyOf    = "any:"
)

// Require admits those who are in any of the groups. With none it admits nobody.
func Require(source string, groups ...string) Gate { return newGate(source, requires, groups) }

// Block keeps out a group's members.
func Block(source, group string) Gate { return newGate(source, blocked, []string{group}) }

// newGate names a group by its members, so that equal rules share one, and none ever changes.
func newGate(source, relation string, groups []string) Gate {
	members := strings.Join(slices.Compact(slices.Sorted(slices.Values(groups))), " ")
	hash := sha256.Sum256([]byte(members))
	return Gate{relation, connect.Own(source, anyOf+hex.EncodeToString(hash[:16])), members}
}

func leaseGate(source string) Gate { return Gate{relation: requires, group: connect.Lease(source)} }

func (g Gate) kind() keys.Relation {
	if g.relation == requires {
		return keys.Requires
	}
	return keys.Blocked
}

func (g Gate) isOf(source string) bool { return keys.IsGate(source, g.kind(), g.group) }

func (g Gate) isKeepOut(source string) bool {
	return g.relation == blocked && strings.HasPrefix(g.group, connect.KeepOutPrefix(source))
}

func (g Gate) is(other Gate) bool { return g.relation == other.relation && g.group == other.group }

type gates []Gate

func (gs gates) has(g Gate) bool { return slices.ContainsFunc(gs, g.is) }

// hash is the same in any order.
func (gs gates) hash() (sum uint64) {
	for _, g := range gs {
		sum += xxh3.HashSeed([]byte(g.group), uint64(len(g.relation)))
	}
	return sum
}

// meanings is as in tree.SharedFile.
func (gs gates) meanings() (all []string) {
	for _, g := range gs {
		all = append(all, keys.GateMeaning(g.kind(), g.group))
	}
	slices.Sort(all)
	return all
}

// These three leave their operands alone.

func (gs gates) with(others gates) gates {
	if more := others.without(gs); len(more) > 0 {
		return slices.Concat(gs, more)
	}
	return gs
}

func (gs gates) without(others gates) (rest gates) {
	for _, g := range gs {
		if !others.has(g) && !rest.has(g) {
			rest = append(rest, g)
		}
	}
	return rest
}

func (gs gates) within(others gates) gates {
	if lacking := gs.without(others); len(lacking) > 0 {
		return gs.without(lacking)
	}
	return gs
}

// A demand is what must hold for a file, or for every file below a folder.
type demand struct {
	gates gates
	// isShut admits nobody. It meets any demand, so a shut file takes no gate away from its folder.
	isShut bool
}

// A layout has the demands of files and folders by their paths. The top is ".".
type layout struct{ files, folders map[string]demand }

// newLayout gives each folder what all files below it have in common.
func newLayout(files map[string]demand) layout {
	folders := map[string]demand{}
	for name, file := range files {
		for name != "." {
			name = path.Dir(name)
			switch folder, isKnown := folders[name]; {
			case !isKnown || folder.isShut:
				folders[name] = file
			case !file.isShut:
				folders[name] = demand{gates: folder.gates.within(file.gates)}
			}
		}
	}
	if len(files) == 0 {
		folders["."] = demand{isShut: true}
	}
	return layout{files, folders}
}

// rowsOf returns the gates that a file or folder must have itself. inherits says that it lies in the folder of its path.
func (l layout) rowsOf(name string, d demand, inherits bool, lease, nobody Gate) gates {
	own, above := d.gates, l.folders[path.Dir(name)]
	if d.isShut {
		own = gates{nobody}
	}
	switch {
	case name == "." || !inherits:
		return own.with(gates{lease})
	case above.isShut:
		return nil
	}
	return own.without(above.gates)
}
