package keys

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredKeysNeverChange(t *testing.T) {
	require.Equal(t, "\x04\x01\x08user:anamgroup:legal", string(FactKey("user:ana", MemberOf, "group:legal")))
	require.Equal(t, "\x04\x00\x06claimsp", string(FactKey("folder:claims", Parent, "")))
	require.Equal(t, uint64(0x2d06800538d394c2), Hash(""))
	require.Equal(t, Partition("claim-1"), BucketOf(FactKey("doc:claim-1", Level, "")))
}

func FuzzParseFact(f *testing.F) {
	f.Add(FactKey("doc:a", Viewer, "user:b"), []byte{})
	f.Add(FactKey("folder:a", Level, ""), []byte{3})
	f.Add([]byte("\x00\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01v"), []byte{})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if fact, err := ParseFact(key, value); err == nil {
			require.Contains(t, string(key), string(fact.Owner)+string(rune(fact.Relation)))
			require.Equal(t, BucketOf(key), fact.Bucket)
		}
	})
}
