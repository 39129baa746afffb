package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

// A scanFate has a scan's files on four nights: before the backup, in the old cluster, and before and after the catch-up.
// A name that ends in + has been through OCR. The old cluster walls ben from walled.
type scanFate struct {
	nights [4]string
	walled string
}

var scanFates = map[string]scanFate{
	"left":           {[4]string{"in/a.pdf", "in/a.pdf", "out/a.pdf", "out/a.pdf+"}, "folder:in"},
	"left-in-folder": {[4]string{"in/sub/b.pdf", "in/sub/b.pdf", "out/sub/b.pdf", "out/sub/b.pdf+"}, "folder:in"},
	"left-freely":    {[4]string{"in/c.pdf", "in/c.pdf", "out/c.pdf", "out/c.pdf+"}, ""},
	"converted":      {[4]string{"", "in/d.pdf", "in/e.pdf+", "in/e.pdf+"}, "doc:in/d.pdf"},
	"deleted-later":  {[4]string{"", "in/f.pdf", "in/f.pdf out/g.pdf+", "out/g.pdf+"}, "doc:in/f.pdf"},
	"renamed-twice":  {[4]string{"in/h.pdf", "in/i.pdf", "out/j.pdf+", "out/j.pdf+"}, "doc:in/i.pdf"},
	"same-bytes":     {[4]string{"", "in/k.tif", "out/l.tif", "out/l.pdf+"}, "doc:in/k.tif"},
	"same-name":      {[4]string{"", "in/m.tif", "out/m.pdf+", "out/m.pdf+"}, "doc:in/m.tif"},
	"namesake":       {[4]string{"out/u.pdf+", "in/u.tif out/u.pdf+", "out/u.pdf+", "out/u.pdf+"}, "doc:in/u.tif"},
	"unwalled":       {[4]string{"", "in/n.pdf", "out/o.pdf+", "out/o.pdf+"}, ""},
	"read":           {[4]string{"", "in/p.pdf", "in/p.pdf+", "in/p.pdf+"}, ""},
	"read-renamed":   {[4]string{"in/q.pdf", "in/r.pdf", "in/r.pdf+", "in/r.pdf+"}, ""},
	"read-walled":    {[4]string{"", "in/s.pdf", "in/s.pdf+", "in/s.pdf+"}, "doc:in/s.pdf"},
	"read-closed":    {[4]string{"", "in/t.pdf", "in/t.pdf+", "in/t.pdf+"}, "doc:in/t.pdf"},
}

func TestALateCatchUpWallsScansThatStayedAndWarnsOfTheRest(t *testing.T) {
	t.Parallel()
	shelf, r := filepath.Join(t.TempDir(), "shelf"), rand.New(rand.NewPCG(31, 32))
	nights := [4]map[string]string{{}, {}, {}, {}}
	for claim, fate := range scanFates {
		scan := fmt.Sprintf("q 270 0 0 12 70 717 cm BI /W 384 /H 1 /CS /G /BPC 1 /F /AHx ID %s%016x> EI Q\n", strings.Repeat("aa", 40), r.Uint64())
		layer := fmt.Sprintf("3 Tr BT /F 11 Tf 72 720 Td (%.45s) Tj ET", randomParagraph(r))
		note, index, letter := randomParagraph(r), randomParagraph(r), randomParagraph(r)
		for night, files := range nights {
			if files[claim+"/in/note.md"], files[claim+"/out/index.md"] = note, index; night > 1 {
				files[claim+"/out/letter.md"] = letter
			}
			for name := range strings.FieldsSeq(fate.nights[night]) {
				name, isRead := strings.CutSuffix(name, "+")
				if files[claim+"/"+name] = twoPages(scan); isRead && claim == "namesake" { // another file, which is edited
					files[claim+"/"+name] = twoPages(fmt.Sprintf("BT /F 11 Tf 72 720 Td (The roof has leaked %d times.) Tj ET", night/2))
				} else if isRead {
					files[claim+"/"+name] = twoPages(scan + layer)
				}
			}
		}
	}
	load := func(c *rig.Cluster, night int) {
		require.NoError(t, os.RemoveAll(shelf))
		for name, data := range nights[night] {
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(shelf, name)), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(shelf, name), []byte(data), 0o600))
		}
		if _, err := rig.Run(t, "import", "--dir", c.Dir, "--folders", shelf); err != nil {
			require.ErrorContains(t, err, "it has no text")
		}
	}
	c, s, old := afterALoss(t, func(c *rig.Cluster, s session) {
		load(c, 0)
		s.permit("folder:shelf viewer user:ana", "folder:shelf viewer user:ben", "folder:shelf viewer user:cy")
	}, func(c *rig.Cluster, s session) {
		load(c, 1)
		for claim, fate := range scanFates {
			if fate.walled != "" {
				s.permit(strings.Replace(fate.walled, ":", ":shelf/"+claim+"/", 1) + " blocked user:ben")
			}
		}
		s.permit("folder:shelf blocked user:cy")
		mustRun(t, "revoke", "--dir", c.Dir, "doc:shelf/read-closed/in/t.pdf", "parent", "folder:shelf/read-closed/in")
		load(c, 1)
	})
	load(c, 2)
	_, left := catchUpAndApply(t, c, old, ".")
	require.Contains(t, left, "files without text")
	load(c, 2)
	load(c, 3)
	for claim, fate := range scanFates {
		report := "shelf/" + claim + "/" + strings.TrimSuffix(fate.nights[3], "+")
		assert.Equal(t, claim != "read-closed", s.get("ana", report) != nil, claim)
		assert.Nil(t, s.get("cy", report), claim)
		if fate.walled == "" || fate.walled == "doc:"+strings.TrimSuffix(fate.nights[3], "+") { // the others are left to a person
			assert.Equal(t, fate.walled == "", s.get("ben", report) != nil, claim)
		}
		assert.NotNil(t, s.get("ben", "shelf/"+claim+"/out/letter.md"), claim)
	}
}
