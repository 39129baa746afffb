package questions

import (
	"context"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// To release a folder opens whatever lies in it. So its documents are part of its row, and of the state that an answer names.

const mostContents = 200

// addContents fills in those of the held folders.
func (s Service) addContents(ctx context.Context, q *queue, questions []*picketv1.Question) error {
	q.contents = map[string]*picketv1.FolderContents{}
	var folders []string
	for _, question := range questions {
		for _, held := range question.Held {
			if id, isFolder := strings.CutPrefix(held.Object, "folder:"); isFolder && q.contents[held.Object] == nil {
				q.contents[held.Object], folders = &picketv1.FolderContents{}, append(folders, id)
			}
			held.Contents = q.contents[held.Object]
		}
	}
	if len(folders) == 0 {
		return nil
	}
	return s.Backend.EachIn(ctx, folders, func(doc, folder string) {
		c, object := q.contents["folder:"+folder], "doc:"+doc
		c.Count, c.Digest = c.Count+1, c.Digest+xxh3.HashString(doc)
		if at, _ := slices.BinarySearch(c.Documents, object); at < mostContents {
			c.Documents = slices.Insert(c.Documents[:min(len(c.Documents), mostContents-1)], at, object)
		}
	})
}
