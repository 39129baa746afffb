package source

import (
	"fmt"
	"io"
	"os"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/text/traces"
)

// markSize is how much of each end of a file its mark covers.
const markSize = 64 << 10

// Mark stands for a file's bytes, or for its date if it has none. It is empty if the file can't be read.
func Mark(name string) string {
	file, err := os.Open(name)
	if err != nil {
		return ""
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return ""
	}
	size, hash := info.Size(), xxh3.New()
	if size == 0 {
		return fmt.Sprintf("0:%x", info.ModTime().UnixNano())
	}
	ends := io.MultiReader(io.NewSectionReader(file, 0, markSize), io.NewSectionReader(file, max(markSize, size-markSize), markSize))
	if _, err := io.Copy(hash, ends); err != nil {
		return ""
	}
	return fmt.Sprintf("%x:%x", size, hash.Sum64())
}

// TracesOf returns the traces by which imports follow a file: its sentences and cells, or else its bytes, and the
// pictures of its scanned pages. If it has text that can't be read, the error says why, beside the other traces.
func TracesOf(name string) (sources []traces.Source, err error) {
	info, err := os.Stat(name)
	if err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is no regular file", name)
	}
	hasText := false
	if IsText(name) || IsRich(name) {
		err = Texts([]TextFile{{Path: name, ID: name, Size: info.Size()}}, Options{})(func(item Item) error {
			doc, err := item.Decode()
			sources, hasText = traces.SourcesOfText(doc.GetChunks()), doc != nil && err == nil
			return err
		})
	}
	mark := ""
	if !hasText {
		sources, mark = nil, Mark(name)
	}
	return append(sources, traces.SourcesOfBytes(mark, ScannedPages(name).Hashes)...), err
}
