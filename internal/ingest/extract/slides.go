package extract

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
)

// Slides reads a PPTX file. A paragraph's Section is its slide's number, which counts hidden slides too, as PowerPoint does.
// It leaves out hidden slides and shapes, shapes beside the slide, struck text, notes, comments, and what masters add.
func Slides(data []byte) (Text, error) {
	f, err := openOffice(data, "PPTX")
	if err != nil {
		return Text{}, err
	}
	main := cmp.Or(f.related("")["officeDocument"], "ppt/presentation.xml")
	presentation, parts := f.part(main), f.relations(main)
	if f.err == nil && presentation.name() != "presentation" {
		f.err = errors.New("it is no presentation")
	}
	r, isRead := &slideReader{slideSize: presentation.child("sldSz")}, map[string]bool{}
	for i, listed := range presentation.child("sldIdLst").children() {
		name := parts[listed.relationID()].part
		if name == "" || isRead[name] {
			return Text{}, cmp.Or(f.err, errors.New("its list of slides is damaged"))
		}
		isRead[name] = true
		slide, first := f.part(name), len(r.Paragraphs)
		if f.err != nil || r.size > maxText {
			break
		}
		if !isFalse(slide.attribute("show")) {
			r.readShapes(slide.child("cSld", "spTree"), true)
			r.endSection(first, strconv.Itoa(i+1))
		}
	}
	if f.err != nil {
		return Text{}, f.err
	}
	return r.finish()
}

type slideReader struct {
	builder
	slideSize *element
}

// readShapes takes a slide's tree or a group. Only the shapes at the top have the slide's coordinates.
func (r *slideReader) readShapes(group *element, isTop bool) {
	for _, shape := range group.children() {
		if shape.name() == "AlternateContent" {
			r.readShapes(shape.child("Choice"), isTop)
			continue
		}
		if len(shape.Children) == 0 || isTrue(shape.Children[0].child("cNvPr").attribute("hidden")) || isTop && r.liesBeside(shape) {
			continue
		}
		switch shape.name() {
		case "grpSp":
			r.readShapes(shape, false)
		case "sp":
			role := shape.child("nvSpPr", "nvPr", "ph").attribute("type")
			if !slices.Contains([]string{"sldNum", "dt", "ftr", "hdr"}, role) {
				r.heading = role == "title" || role == "ctrTitle"
				r.readBody(shape.child("txBody"))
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

// liesBeside reports whether a shape's own place is wholly off the slide, where a show doesn't have it.
func (r *slideReader) liesBeside(shape *element) bool {
	place := cmp.Or(shape.child("spPr", "xfrm"), shape.child("grpSpPr", "xfrm"), shape.child("xfrm"))
	isOff := func(offset, extent string) bool {
		start, noStart := strconv.Atoi(place.child("off").attribute(offset))
		length, noLength := strconv.Atoi(place.child("ext").attribute(extent))
		limit, noLimit := strconv.Atoi(r.slideSize.attribute(extent))
		return errors.Join(noStart, noLength, noLimit) == nil && (start >= limit || start < 0 && start+length <= 0)
	}
	return isOff("x", "cx") || isOff("y", "cy")
}

func (r *slideReader) readBody(body *element) {
	for _, p := range body.children() {
		if p.name() != "p" {
			continue
		}
		for _, run := range p.Children {
			switch run.name() {
			case "r", "fld":
				r.readRun(run)
			case "br":
				r.write("\n")
			case "m", "AlternateContent":
				r.omit(formulaPart)
			}
		}
		r.endParagraph()
	}
}

func (r *slideReader) readRun(run *element) {
	text, properties := run.child("t"), run.child("rPr")
	switch strike := properties.attribute("strike"); {
	case text == nil, strike != "" && strike != "noStrike":
	case properties.child("noFill") != nil, properties.child("solidFill").find("alpha").number(1) == 0:
		r.writeIf(maybe, text.Text)
	default:
		r.write(text.Text)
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
				cells = append(cells, r.captureCell(func() { r.readBody(c.child("txBody")) }))
			}
		}
		r.addRow(cells, false)
	}
}
