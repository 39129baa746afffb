package age

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFolderThatForgetsReplacedFilesSaysSo(t *testing.T) {
	var replaced []Digest
	for i := range mostReplaced {
		replaced = append(replaced, DigestOf(i))
	}
	now := time.Now()
	full, forgot := History{}.AfterChanges(nil, replaced, now)
	require.False(t, forgot)
	next, forgot := full.AfterChanges(nil, []Digest{"one more"}, now.Add(time.Hour))
	require.True(t, forgot)
	_, forgot = next.AfterChanges(nil, nil, now.Add(2*time.Hour))
	require.False(t, forgot)
}
