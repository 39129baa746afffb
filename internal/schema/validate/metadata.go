package validate

import (
	"cmp"
	"fmt"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// The stated limits of metadata.
const (
	MaxListItems     = 1000    // in all of a document's lists
	MaxChunkMetadata = 4 << 10 // bytes
)

func sizeOfPairs(pairs map[string]string) (size int) {
	for key, value := range pairs {
		size += len(key) + len(value)
	}
	return size
}

// checkLists returns the bytes in a document's lists.
func checkLists(doc *picketv1.Document) (size int, err error) {
	items := 0
	for key, list := range doc.GetMetadataLists() {
		if _, twice := doc.GetMetadata()[key]; twice {
			return 0, fmt.Errorf("the key %s is in both metadata and metadata_lists", quote(key))
		}
		if err := checkText("a key of metadata_lists", key, MaxHeader); err != nil {
			return 0, err
		}
		if items += len(list.GetValues()); items > MaxListItems {
			return 0, fmt.Errorf("the lists of its metadata have more than %d items", MaxListItems)
		}
		size += len(key)
		for _, item := range list.GetValues() {
			text, err := metadata.Text(item)
			if err = cmp.Or(err, checkText("an item", text, MaxHeader)); err != nil {
				return 0, fmt.Errorf("the list %s of its metadata: %w", quote(key), err)
			}
			size += len(text)
		}
	}
	return size, nil
}

func checkChunkMetadata(pairs map[string]string) error {
	if size := sizeOfPairs(pairs); size > MaxChunkMetadata {
		return fmt.Errorf("metadata has %d bytes; the limit is %d", size, MaxChunkMetadata)
	}
	return checkPairs("metadata", pairs)
}
