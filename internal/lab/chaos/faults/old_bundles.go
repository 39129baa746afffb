package faults

import (
	"os"
	"path/filepath"
	"strings"
)

// endReplaced ends a node that has been replaced, and checks that nothing in its host's keys/ signs anybody in.
func (t *turn) endReplaced(n *node) {
	t.endFormer(n)
	dir := filepath.Join(n.dir, "keys")
	files, err := os.ReadDir(dir)
	t.must(err)
	for _, file := range files {
		isFromEarlierBuild := file.Name() == "admin.key" && t.earlierBinary != "" // it works until the next rotation
		if file.IsDir() || filepath.Ext(file.Name()) == ".pem" || isFromEarlierBuild {
			continue
		}
		text, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if lines := strings.Fields(string(text)); t.must(err) && len(lines) > 0 {
			t.clients.TryStrayKey(n.Name+"'s old "+file.Name(), lines[len(lines)-1])
		}
	}
}
