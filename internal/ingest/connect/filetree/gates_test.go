package filetree

import (
	"fmt"
	"math/rand/v2"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheRowsAboveAFileAreItsGatesAndEachStandsOnce(t *testing.T) {
	lease, nobody := leaseGate("s"), Require("s")
	choice := gates{Require("s", "group:a"), Require("s", "group:a", "group:b"), Block("s", "group:a")}
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		files := map[string]demand{}
		for i := range random.IntN(8) {
			name, d := fmt.Sprint(i, ".txt"), demand{isShut: random.IntN(4) == 0}
			for range random.IntN(3) {
				name = fmt.Sprint(random.IntN(2), "/", name)
			}
			for _, g := range choice {
				if !d.isShut && random.IntN(4) > 0 {
					d.gates = append(d.gates, g)
				}
			}
			files[name] = d
		}
		l := newLayout(files)
		for name, d := range files {
			rows := l.rowsOf(name, d, true, lease, nobody)
			for folder := name; folder != "."; {
				folder = path.Dir(folder)
				rows = append(rows, l.rowsOf(folder, l.folders[folder], true, lease, nobody)...)
			}
			if d.isShut {
				require.Contains(t, rows, nobody)
				continue
			}
			require.ElementsMatch(t, append(gates{lease}, d.gates...), rows)
			require.ElementsMatch(t, rows, l.rowsOf(name, d, false, lease, nobody))
		}
	}
}

func TestAListingRefusesWhatWouldShareAnID(t *testing.T) {
	l := newListing("s", []*Entry{
		{Path: "cafe\u0301", IsDir: true}, {Path: "cafe\u0301/a.txt"}, {Path: "caf\u00e9", IsDir: true}, {Path: "caf\u00e9/b.txt"},
		{Path: "re\u0301sume\u0301.txt"},
	})
	require.Nil(t, l.file("caf\u00e9/a.txt"))
	require.Nil(t, l.file("caf\u00e9/b.txt"))
	require.NotNil(t, l.file("r\u00e9sum\u00e9.txt"))
}

func TestAFileUnderSeveralPathsHasTheGatesOfAll(t *testing.T) {
	hr, legal := Require("s", "group:hr"), Block("s", "group:legal")
	file := func(name, number string, born int64, g ...Gate) *Entry {
		return &Entry{Path: name, Number: number, Stamp: Stamp{Size: born, Born: born}, Rule: &Rule{Gates: g}}
	}
	hidden, refused := file(".hr/a.txt", "8", 1, hr), &Entry{Path: "refused.txt", Number: "9", Stamp: Stamp{Born: 1}, Refused: "no"}
	hidden.IsPassedOver = true
	l := newListing("s", []*Entry{
		file("hr/pay.txt", "7", 1, hr), file("link.txt", "7", 1, legal), file("disk/other.txt", "7", 2),
		hidden, file("a.txt", "8", 1), refused, file("b.txt", "9", 1), file("c.txt", "", 1, hr), file("d.txt", "", 1),
	})
	require.ElementsMatch(t, []Gate{hr, legal}, l.file("hr/pay.txt").Rule.Gates)
	require.ElementsMatch(t, []Gate{hr, legal}, l.file("link.txt").Rule.Gates)
	require.Equal(t, []string{"hr/pay.txt", "link.txt"}, l.file("link.txt").twins)
	require.Equal(t, []Gate{hr}, l.file("a.txt").Rule.Gates)
	require.Nil(t, l[".hr/a.txt"])
	require.Nil(t, l.file("b.txt"))
	require.Empty(t, l.file("disk/other.txt").Rule.Gates, "another disk has given it the same number")
	require.Empty(t, l.file("d.txt").Rule.Gates)
}
