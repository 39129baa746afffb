//go:build planted

package planted

import (
	"fmt"
	"os"
	"slices"
)

// Built reports whether this binary contains the bugs.
const Built = true

var chosen = choose(Bug(os.Getenv("PICKET_PLANT")))

// choose stops on a mistyped name, which would otherwise look like a bug that
// the checkers missed.
func choose(bug Bug) Bug {
	if bug != "" && !slices.Contains(All, bug) {
		panic(fmt.Sprintf("PICKET_PLANT=%q is none of %v", bug, All))
	}
	return bug
}

// On reports whether the bug is switched on.
func On(bug Bug) bool { return bug == chosen }
