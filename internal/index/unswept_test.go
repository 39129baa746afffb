package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/keys"
)

func TestASweepLooksOnlyAtWhatMayHaveChanged(t *testing.T) {
	var u unswept
	blob := blobstore.Held{Slot: blobstore.Slot{Doc: 5*keys.Partitions + 20}, Tag: blobstore.Tag{Epoch: 7}}
	require.True(t, u.take(0)(blob), "the first sweep")
	for why, happen := range map[string]func(){
		"its document changed":       func() { u.noteDocument(blob.Slot.Doc) },
		"it may have been put again": func() { u.notePut(7) },
		"partitions moved":           u.noteAll,
		"too much changed to list": func() {
			for doc := range uint64(mostUnswept + 1) {
				u.noteDocument(1<<40 + doc)
			}
		},
	} {
		u.noteDocument(1)
		u.notePut(8)
		require.False(t, u.take(1)(blob))
		happen()
		require.True(t, u.take(1)(blob), why)
	}
	require.True(t, u.take(20+sweepRotation)(blob), "its turn has come")
}
