package scim

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The twin knows which names have had a leaver's grants, and which of those a person has resumed.
func TestNoNewcomerGetsALeaversNameWithoutAPerson(t *testing.T) {
	names := []string{"Jo Ann", "jo ann", "JO ANN", "joann", "JOANN", "roe"}
	for seed := range uint64(400) {
		g, r := newRig(t), rand.New(rand.NewPCG(seed, 4))
		pick := func() string { return names[r.IntN(len(names))] }
		name := pick()
		leaver, granted, log := "/Users/"+g.user(name), map[string]bool{}, []string{"leaver " + name}
		for range 3 {
			if used := pick(); r.IntN(3) == 0 {
				g.set(leaver, "userName", used)
				name, log = used, append(log, "renamed "+used)
			} else {
				g.write("hr", "doc:a,viewer,user:"+used)
				granted[used], log = true, append(log, "granted "+used)
			}
		}
		isDeleted := r.IntN(2) == 0
		if g.set(leaver, "active", false); isDeleted {
			g.call(http.StatusOK, "DELETE", leaver, "")
		}
		for used := range granted {
			granted[used] = g.isSuspended(used)
		}
		newcomer, present := "", ""
		for range 6 {
			switch used, act := pick(), r.IntN(3); {
			case !isDeleted && strings.EqualFold(used, name):
			case newcomer == "":
				newcomer, present, log = "/Users/"+g.user(used), used, append(log, fmt.Sprint(isDeleted, " newcomer ", used))
			case act == 0:
				g.set(newcomer, "userName", used)
				present, log = used, append(log, "renamed "+used)
			case act == 1:
				g.write("", "user:"+present+",suspended,false")
				granted[present], log = false, append(log, "resumed")
			default:
				g.set(newcomer, "active", false)
				g.set(newcomer, "active", true)
				log = append(log, "reactivated")
			}
			for used, isLeavers := range granted {
				require.True(t, !isLeavers || g.isSuspended(used), "seed %d, %s: %q", seed, used, log)
			}
		}
	}
}

func TestALookalikeWhoseNameWasNeverSuspendedNeedsNoPerson(t *testing.T) {
	g := newRig(t)
	g.call(http.StatusOK, "DELETE", "/Users/"+g.user("Jo Ann"), "")
	g.user("Joann")
	require.False(t, g.isSuspended("Joann"))
}
