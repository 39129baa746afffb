package names

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
)

func TestNamesWithOneHashGetTheirOwnKeys(t *testing.T) {
	first, second := []byte("claim-255909f2a29cd208"), []byte("claim-a0dd626e78dac39a")
	hash := keys.HashBytes(first)
	require.Equal(t, hash, keys.HashBytes(second))

	var table Table
	firstKey := table.Add(first)
	require.Empty(t, table.AppendKeys(nil, [][]byte{second}))
	secondKey := table.Add(second)
	require.NotEqual(t, firstKey, secondKey)
	require.Equal(t, hash%keys.Partitions, secondKey%keys.Partitions)
	require.Equal(t, []uint64{firstKey, secondKey}, slices.Collect(table.WithHash(hash)))

	table.Sweep(func(key uint64) bool { return key == secondKey })
	require.Equal(t, []uint64{secondKey}, table.AppendKeys(nil, [][]byte{second}))
	require.Contains(t, slices.Collect(table.WithHash(hash)), secondKey)
}

func TestSweepsBoundTheTable(t *testing.T) {
	var table Table
	kept := table.Add([]byte("kept"))
	for i := range 10 * sweepSlack {
		table.Add(fmt.Append(nil, "gone", i))
		if table.SweepDue(0) {
			table.Sweep(func(key uint64) bool { return key == kept })
		}
	}
	require.Less(t, table.Len(), 2*sweepSlack)
	require.Equal(t, []uint64{kept}, table.AppendKeys(nil, [][]byte{[]byte("gone0"), []byte("kept")}))
}

func TestReadersFindEveryNameWhileTheTableGrows(t *testing.T) {
	var table Table
	var first [][]byte
	var want []uint64
	for i := range 100 {
		first = append(first, bytes.Repeat([]byte("n"), 3*i))
		want = append(want, table.Add(first[i]))
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for i := range 300_000 { // enough that some share a tag
			table.Add(fmt.Append(nil, "later", i))
		}
	}()
	for growing := true; growing; {
		select {
		case <-done:
			growing = false
		default:
		}
		require.Equal(t, want, table.AppendKeys(nil, first))
	}
	for i := range 600_000 {
		name := fmt.Append(nil, "later", i)
		found := table.AppendKeys(nil, [][]byte{name})
		if slices.Contains(found, keys.HashBytes(name)) != (i < 300_000) {
			t.Fatalf("%s has the keys %v", name, found)
		}
	}
}
