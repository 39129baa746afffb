package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A sheet is a file in the naive twin, which knows what each was made from.
type sheet struct {
	folder    *string
	stem, ext string
	// scan numbers the original that it comes from, and text is empty if it has none.
	scan   int
	text   string
	parent *sheet
	// isWalled says that it must have its scan's wall, and isSettled that its heirs have got that.
	isGone, isWalled, isSettled bool
}

func (f *sheet) id() string { return *f.folder + "/" + f.stem + f.ext }

// An archive makes random changes to scans and their conversions. A file takes one step a night, since nothing relates
// one that loses its name and its bytes at once.
type archive struct {
	*site
	random  *rand.Rand
	names   int
	folders []*string
	files   []*sheet
	busy    map[*sheet]bool
	// late is the conversions that have yet to arrive.
	late []*sheet
}

func (a *archive) fresh(kind string) string { a.names++; return fmt.Sprint(kind, a.names) }

func (a *archive) save(f *sheet) {
	a.t.Log("save", f.id(), f.scan, f.text)
	switch {
	case f.ext == ".tif":
		a.writeText(f.id(), fmt.Sprint("picture ", f.scan))
	case f.text == "":
		a.scan(f.id(), a.fresh("page"))
	default:
		a.ocr(f.id(), f.text)
	}
	if a.busy[f] = true; !slices.Contains(a.files, f) {
		a.files = append(a.files, f)
	}
}

// anyTwin reports whether a file of the same scan and format has gone tonight, or else has come or changed. To copy one
// and delete another in the same night is to rename that one.
func (a *archive) anyTwin(f *sheet, isGone bool) bool {
	return slices.ContainsFunc(a.files, func(o *sheet) bool { return a.busy[o] && o.scan == f.scan && o.ext == f.ext && o.isGone == isGone })
}

func (a *archive) step() {
	f, folder := a.files[a.random.IntN(len(a.files))], a.folders[a.random.IntN(len(a.folders))]
	made := &sheet{folder: f.folder, stem: f.stem, ext: ".html", scan: f.scan, parent: f}
	canConvert := f.ext == ".tif" && !slices.ContainsFunc(a.files, func(o *sheet) bool { return o.id() == made.id() })
	switch kind := a.random.IntN(9); {
	case f.isGone:
	case kind < 2 && canConvert:
		if kind == 0 {
			made.text = a.fresh("text")
		}
		a.save(made)
	case a.busy[f]:
	case kind < 3 && f.ext != ".tif" && f.text == "":
		f.text = a.fresh("text")
		a.save(f)
	case kind == 3 && !a.anyTwin(f, true) && (f.ext == ".tif" || f.text != ""):
		a.busy[f] = true
		a.save(&sheet{folder: folder, stem: a.fresh("copy"), ext: f.ext, scan: f.scan, text: f.text, parent: f})
	case kind == 4 || kind == 5:
		was := f.id()
		f.folder, f.stem, a.busy[f] = folder, a.fresh("name"), true
		a.t.Log("move", was, f.id())
		a.move(was, f.id())
	case a.anyTwin(f, false):
	case kind == 6 || kind == 7:
		a.t.Log("remove", f.id())
		a.remove(f.id())
		f.isGone, a.busy[f] = true, true
		if canConvert && !slices.ContainsFunc(slices.Concat(a.files, a.late), func(o *sheet) bool { return o.scan == f.scan && o.ext != ".tif" }) {
			made.text, a.late = a.fresh("text"), append(a.late, made)
		}
	case kind == 8 && f.ext == ".tif":
		a.t.Log("overwrite", f.id())
		a.writeText(f.id(), a.fresh("another"))
		f.isGone, a.busy[f] = true, true
	}
}

func (a *archive) night() {
	if len(a.late) > 0 && a.random.IntN(2) == 0 {
		a.save(a.late[0])
		a.late[0].isWalled = a.late[0].parent.isWalled
		a.late = a.late[1:]
	}
	for range 5 {
		a.step()
	}
	if folder := a.folders[a.random.IntN(len(a.folders))]; len(a.live()) > 0 && a.random.IntN(2) == 0 {
		was := *folder
		*folder = a.fresh("hb/d")
		a.t.Log("move", was, *folder)
		a.move(was, *folder)
	}
	a.t.Log("import")
	a.loadBesideScans("hb")
	clear(a.busy)
	for _, f := range a.files {
		for from := f.parent; from != nil; from = from.parent {
			f.isWalled = f.isWalled || from.isWalled && from.isGone && !from.isSettled && from.text == ""
		}
	}
	for _, f := range a.files {
		f.isSettled = f.isGone
	}
}

func TestWhatIsMadeFromAScanGetsItsWallsWhenItGoesAndNoOthersUnasked(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			a := &archive{site: newSite(t), random: rand.New(rand.NewPCG(seed, 0)), busy: map[*sheet]bool{}}
			a.write("hb/scan.md", "instructions")
			for i := range 3 {
				folder := new(a.fresh("hb/d"))
				a.folders = append(a.folders, folder)
				for range 5 { // so that most of a folder's files stay in it
					a.write(*folder+a.fresh("/index")+".md", a.fresh("index"))
				}
				a.relate("folder:"+*folder, "blocked", fmt.Sprint("user:folder", i))
				a.save(&sheet{folder: folder, stem: "scan", ext: ".tif", scan: i, isWalled: true})
				a.relate("doc:"+*folder+"/scan.tif", "blocked", fmt.Sprint("user:scan", i))
			}
			for range 8 {
				a.night()
				for i, folder := range a.folders {
					require.Contains(t, a.rows(), fmt.Sprint("folder:", *folder, ",blocked,user:folder", i))
				}
				for _, f := range a.files {
					if f.isGone {
						continue
					}
					own := fmt.Sprint("doc:", f.id(), ",blocked,user:scan", f.scan)
					walls := slices.DeleteFunc(a.restrictionsOf("doc:"+f.id()), func(row string) bool { return !strings.Contains(row, "user:scan") })
					if f.isWalled {
						require.Contains(t, walls, own)
					}
					a.requireListed(slices.DeleteFunc(walls, func(row string) bool { return row == own })...)
				}
			}
		})
	}
}

// takeSteps, for each step, writes a file (+), removes one (-), renames one (>), releases it (^) or imports (;).
func (s *site) takeSteps(steps string) {
	for i, step := range strings.Fields(steps) {
		switch id := "hb/" + step[1:]; step[0] {
		case ';':
			s.load("hb")
		case '+':
			s.write(id, fmt.Sprint("text", i))
		case '-':
			s.remove(id)
		case '^':
			s.release("doc:" + id)
		default:
			from, to, _ := strings.Cut(step, ">")
			s.move("hb/"+from, "hb/"+to)
		}
	}
}

func TestHeirsOfAScan(t *testing.T) {
	for name, c := range map[string]struct{ steps, walled, open string }{
		"together, in another folder": {"+b/x.md ; -a/x.tif", "b/x.md", ""},
		"late, in another folder":     {"; -a/x.tif ; ; +b/x.md", "b/x.md", ""},
		"late, after a thumbnail":     {"; -a/x.tif +a/x.jpg ; +a/x.md", "a/x.md", ""},
		"alone in a renamed folder":   {"+b/x.tif ; -a +c/x.md", "c/x.md", "b/x.tif"},
		"two renamed folders":         {"+b/x.tif ; -a -b +a-old/x.md +b-old/x.md", "a-old/x.md", "b-old/x.md"},
		"one case for another":        {"+b/x.tif +a/p.md ; -a +c/q.md +c/x.md", "", "c/x.md"},
		"name reused":                 {"; +a/x.md ; -a/x.tif ; a/x.md>y.md ; ^y.md ; +a/x.txt", "", "y.md a/x.txt"},
		"deleted heir's name reused":  {"+a/x.md ; a/x.md>y.md ; -y.md ; +y.md ; -a/x.tif", "", "y.md"},
		"common name":                 {"+b/x.md +c/x.md ; -a/x.tif ; +d/x.md", "", "b/x.md c/x.md d/x.md"},
		"only renamed":                {"+a/x.md ; a/x.tif>a/y.tif ; a>b", "b/y.tif", "b/x.md"},
		"filed elsewhere":             {"+a/x.md ; a/x.tif>y.tif", "y.tif a/x.md", ""},
		"back elsewhere":              {"; +a/x.md ; a/x.tif>../x.tif ; ../x.tif>y.tif", "a/x.md y.tif", ""},
		"back in place":               {"; +a/x.md ; a/x.tif>../x.tif ; ../x.tif>a/x.tif", "a/x.md a/x.tif", ""},
		"lifted":                      {"+a/x.md ; -a/x.tif ; ^a/x.md +a/x.md ; a/x.md>x.md", "", "x.md"},
		"lifted, overwritten again":   {"+a/x.md ; +a/x.tif ; ^a/x.md +a/x.tif", "a/x.tif", "a/x.md"},
		"edited workbook":             {"+w.ods +w.md ; +w.ods", "", "w.md"},
		"deleted workbook":            {"+w.ods +w.md ; +w.ods w.md>y.md ; -w.ods", "y.md", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.relate("doc:hb/a/x.tif", "blocked", "user:ben")
			s.relate("doc:hb/w.ods", "blocked", "user:ben")
			s.takeSteps("+index.md +a/x.tif " + c.steps + " ;")
			for id := range strings.FieldsSeq(c.walled) {
				s.requireWalled("hb/" + id)
			}
			for id := range strings.FieldsSeq(c.open) {
				s.requireOnlyAsked(s.nightOf("hb"), s.hasNoRule, "hb/"+id)
			}
		})
	}
}

func TestAScanThatComesWithItsOCRIsKnownByItsPages(t *testing.T) {
	s := newSite(t)
	s.writePDF("hb/scan0042.pdf", picture(1))
	s.writePDF("hb/report.pdf", picture(1)+textLayer)
	s.loadBesideScans("hb")
	s.relate("doc:hb/scan0042.pdf", "blocked", "user:ben")
	s.remove("hb/scan0042.pdf")
	s.load("hb")
	s.requireWalled("hb/report.pdf")
}

func TestAScanThatIsDeletedWithItsHeirNeedsNoOtherKey(t *testing.T) {
	s := newSite(t)
	s.documentsOnly = true
	for _, name := range []string{"index.md", "x.tif", "x.md"} {
		s.write("hb/"+name, name)
	}
	s.load("hb")
	s.remove("hb/x.tif")
	s.remove("hb/x.md")
	s.load("hb")
	s.load("hb")
	s.serves("hb/index.md index.md")
}

func TestARenamedFolderOfCopiedPhotosKeepsItsWalls(t *testing.T) {
	for _, c := range []struct {
		photos       int
		name, beside string
	}{{1, "smith-closed", "hb/inbox"}, {1, "closed/smith", "hb/inbox"}, {2, "0017", "hb"}, {3, "0017", "hb/inbox"}} {
		s := newSite(t)
		for i := range c.photos {
			s.writeText(fmt.Sprintf("hb/smith/%d.jpg", i), fmt.Sprint(i))
			s.writeText(fmt.Sprintf("hb/inbox/%d.jpg", i), fmt.Sprint(i))
		}
		s.write(c.beside+"/note.md", "note")
		s.write("hb/smith/draft.md", "draft")
		s.load("hb")
		s.relate("folder:hb/smith", "blocked", "user:ben")
		s.remove("hb/smith/draft.md")
		s.write("hb/smith/report.md", "report")
		s.move("hb/smith", "hb/"+c.name)
		s.load("hb")
		require.Contains(t, s.rows(), "folder:hb/"+c.name+",blocked,user:ben")
	}
}

func TestAScanThatLeavesAPageBehindKeepsItsWalls(t *testing.T) {
	s := newSite(t)
	s.write("hb/index.md", "index")
	s.write("other/index.md", "other")
	s.writePDF("hb/case/scan.pdf", picture(1), picture(2), picture(3))
	s.loadBesideScans("hb", "other")
	s.relate("doc:hb/case/scan.pdf", "blocked", "user:ben")
	s.relate("folder:hb/case", "blocked", "user:cy")
	s.move("hb/case", "other/case")
	s.writePDF("hb/receipt.pdf", picture(1))
	s.loadBesideScans("hb")
	s.loadBesideScans("other")
	s.requireWalled("hb/receipt.pdf", "other/case/scan.pdf")
	require.Contains(t, s.rows(), "folder:other/case,blocked,user:cy")
}

func TestATypedFileWithAScansCoverIsAQuestion(t *testing.T) {
	s := newSite(t)
	s.writePDF("hb/scan.pdf", picture(1), picture(2), picture(3))
	s.loadBesideScans("hb")
	s.relate("doc:hb/scan.pdf", "blocked", "user:ben")
	read := picture(2) + textLayer
	covers := []string{picture(3) + textLayer, picture(1), read, read, read, read}
	for i, cover := range covers {
		s.writePDF(fmt.Sprintf("hb/%d.pdf", i), cover, fmt.Sprintf("BT /F 11 Tf 72 720 Td (Leaflet %d is about storms.) Tj ET", i))
	}
	s.loadBesideScans("hb")
	s.remove("hb/scan.pdf")
	s.load("hb")
	for i := range covers {
		s.requireWalled(fmt.Sprintf("hb/%d.pdf", i))
		s.requireOnlyAsked(s.nightOf("hb"), s.hasNoRule, fmt.Sprintf("hb/%d.pdf", i))
	}
}
