package importer

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/tree"
)

func TestRegistersMergeByEntryWhateverTheirPages(t *testing.T) {
	random, want := rand.New(rand.NewPCG(1, 2)), map[string]tree.Textless{}
	sides := [3][2]map[string]tree.Textless{{{}, {}}, {{}, {}}, {{}, {}}} // begun, ours and theirs
	for i := range 2000 {
		id := fmt.Sprint(strings.Repeat("folder/", 40), i)
		var marks [3]string
		if random.IntN(2) == 0 {
			marks, want[id] = [3]string{"old", "old", "old"}, tree.Textless{Mark: "old"}
		}
		for _, side := range []int{2, 1} { // the twin is one register, to which we write last
			if random.IntN(2) == 0 {
				marks[side], want[id] = fmt.Sprint(side), tree.Textless{Mark: fmt.Sprint(side)}
			}
		}
		for side, mark := range marks {
			if mark != "" {
				sides[side][random.IntN(2)][id] = tree.Textless{Mark: mark}
			}
		}
	}
	var pages [3][][]byte
	for side := range sides {
		for _, entries := range sides[side] {
			body, err := json.Marshal(entries)
			require.NoError(t, err)
			pages[side] = append(pages[side], append([]byte(registerFormat), body...))
		}
	}
	merged, err := MergeRegisters(pages[0], pages[1], pages[2])
	require.NoError(t, err)
	require.Greater(t, len(merged), 2)
	got, err := parseRegister(merged)
	require.NoError(t, err)
	require.Equal(t, want, got)
	again, err := MergeRegisters(pages[0], merged, pages[2])
	require.NoError(t, err)
	require.Equal(t, merged, again)
}
