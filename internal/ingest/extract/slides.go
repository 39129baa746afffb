package extract

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
)

// Slides reads a PPTX file. A paragraph's Section is its slide's number, which counts hidden slides too, as PowerPoint does.
// It leaves out hidden slides and shapes, shapes beside the slide, struck text, notes, comments, and what masters add.
func (r *Reading) Slides(data []byte) (Text, error) {
	f, err := openOffice(data, "PPTX")
	if err != nil {
		return Text{}, err
	}
	main := cmp.Or(f.related("")["officeDocument"], "ppt/presentation.xml")
	presentation, parts := f.part(main), f.relations(main)
	if f.err == nil && presentation.name() != "presentation" {
		f.err = errors.New("it is no presentation")
	}
	reader, isRead := &slideReader{reading: r, presentation: presentation}, map[string]bool{}
	templates := map[string]*element{}
	for i, listed := range presentation.child("sldIdLst").children() {
		name := parts[listed.relationID()].part
		if name == "" || isRead[name] {
			return Text{}, cmp.Or(f.err, errors.New("its list of slides is damaged"))
		}
		isRead[name] = true
		slide, first := f.part(name), len(reader.Paragraphs)
		if f.err != nil || reader.size > maxText {
			break
		}
		if !isFalse(slide.attribute("show")) {
			reader.layout, reader.master = f.templatesOf(name, templates)
			reader.readShapes(slide.child("cSld", "spTree"), nil)
			reader.endSection(first, strconv.Itoa(i+1))
		}
	}
	if f.err != nil {
		return Text{}, f.err
	}
	return reader.finish()
}

type slideReader struct {
	builder
	reading *Reading
	// layout and master are those of the slide that is being read.
	presentation, layout, master *element
}

// readShapes takes a slide's tree or a group, and the places of the groups around that, the innermost first.
func (r *slideReader) readShapes(group *element, around []*element) {
	for _, shape := range group.children() {
		if shape.name() == "AlternateContent" {
			r.readShapes(shape.child("Choice"), around)
			continue
		}
		if len(shape.Children) == 0 || isTrue(shape.Children[0].child("cNvPr").attribute("hidden")) {
			continue
		}
		models := r.modelsOf(shape)
		if r.liesBeside(models, around) {
			continue
		}
		switch shape.name() {
		case "grpSp":
			r.readShapes(shape, append([]*element{placeOf(shape)}, around...))
		case "sp":
			role := placeholderOf(shape).attribute("type")
			if !slices.Contains([]string{"sldNum", "dt", "ftr", "hdr"}, role) {
				r.heading = isTitle(role)
				r.readBody(shape.child("txBody"), r.stylesOf(models))
				r.heading = false
			}
		case "pic":
			r.pictures++
		case "graphicFrame":
			if table := shape.child("graphic", "graphicData", "tbl"); table != nil {
				r.readTable(table)
			} else {
				r.doubt(embeddedPart)
			}
		}
	}
}

// readBody takes the lists of styles that its runs inherit from, the nearest first.
func (r *slideReader) readBody(body *element, styles []*element) {
	for _, p := range body.children() {
		if p.name() != "p" {
			continue
		}
		inherited := inheritedBy(p, styles)
		for _, run := range p.Children {
			switch run.name() {
			case "r", "fld":
				r.readRun(run, inherited)
			case "br":
				r.write("\n")
			case "m", "AlternateContent":
				r.omit(formulaPart)
			}
		}
		r.endParagraph()
	}
}

func (r *slideReader) readRun(run *element, inherited runStyle) {
	if run.child("t") == nil {
		return
	}
	own, style := runStyle{run.child("rPr")}, append(runStyle{run.child("rPr")}, inherited...)
	shown, text := own.isShown(), r.reading.either(run.child("t").Text, style.worded(run.child("t").Text, r.lastLetter()))
	if style.isShown() != shown && r.reading.mends() {
		shown = style.isShown()
	}
	if shown != no {
		r.writeIf(shown, text)
	}
}

func (r *slideReader) readTable(table *element) {
	for _, row := range table.Children {
		var cells []cell
		for _, c := range row.Children {
			switch {
			case c.name() != "tc":
			case isTrue(c.attribute("hMerge")) || isTrue(c.attribute("vMerge")): // its neighbour covers it
				cells = append(cells, cell{})
			default:
				cells = append(cells, r.captureCell(func() { r.readBody(c.child("txBody"), []*element{c.child("txBody", "lstStyle")}) }))
			}
		}
		r.addRow(cells, false)
	}
}
