"""Writes the files in share/. It needs LibreOffice, and Python's Pillow for the scans.

Whatever a reader doesn't see has the word SECRET. Outlook's files are written here from MS-OXMSG and MS-CFB.
"""
import email.message
import email.policy
import io
import os
import struct
import subprocess
import tempfile
import zipfile

from PIL import Image, ImageDraw, ImageFont

SHARE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "share")
SPACES = " ".join(
    f'xmlns:{name}="urn:oasis:names:tc:opendocument:xmlns:{kind}:1.0"'
    for name, kind in dict(
        office="office", table="table", text="text", style="style", draw="drawing", presentation="presentation",
        number="datastyle", fo="xsl-fo-compatible", svg="svg-compatible",
    ).items()
) + ' xmlns:of="urn:oasis:names:tc:opendocument:xmlns:of:1.2"'


def save(name, data):
    with open(os.path.join(SHARE, name), "wb") as out:
        out.write(data)
    return data


def office(name, flat, kind, styles, body):
    """Has LibreOffice save a flat OpenDocument file under a name of Microsoft's."""
    stem, ending = name.split(".")
    with tempfile.TemporaryDirectory() as scratch:
        source = f"{scratch}/{stem}.{flat}"
        with open(source, "w") as out:
            out.write(
                f'<?xml version="1.0"?><office:document {SPACES} office:version="1.2" '
                f'office:mimetype="application/vnd.oasis.opendocument.{kind}"><office:automatic-styles>{styles}'
                f"</office:automatic-styles><office:body><office:{kind}>{body}</office:{kind}></office:body></office:document>"
            )
        subprocess.run(
            ["soffice", f"-env:UserInstallation=file://{scratch}/profile", "--headless", "--convert-to", ending, "--outdir", SHARE, source],
            check=True,
        )
    with open(os.path.join(SHARE, name), "rb") as made:
        return made.read()


def cell(text, more='office:value-type="string"', tag="table-cell", note=""):
    return f"<table:{tag} {more}>{note}<text:p>{text}</text:p></table:{tag}>"


def row(*cells, more=""):
    return f"<table:table-row {more}>{''.join(cells)}</table:table-row>"


STRUCK = '<style:text-properties style:text-line-through-style="solid" style:text-line-through-type="single"/>'


def workbook():
    def money(value, formula=""):
        return cell("", f'table:style-name="money" office:value-type="float" office:value="{value}" {formula}')

    def day(value):
        return cell("", f'table:style-name="day" office:value-type="date" office:date-value="{value}"')

    styles = (
        '<number:number-style style:name="N1"><number:text>£</number:text>'
        '<number:number number:decimal-places="2" number:min-decimal-places="2" number:min-integer-digits="1" number:grouping="true"/>'
        '</number:number-style><number:date-style style:name="N2"><number:day/><number:text> </number:text>'
        '<number:month number:textual="true"/><number:text> </number:text><number:year number:style="long"/></number:date-style>'
        '<style:style style:name="money" style:family="table-cell" style:data-style-name="N1"/>'
        '<style:style style:name="day" style:family="table-cell" style:data-style-name="N2"/>'
        f'<style:style style:name="struck" style:family="table-cell">{STRUCK}</style:style>'
        f'<style:style style:name="cut" style:family="text">{STRUCK}</style:style>'
        '<style:style style:name="hidden" style:family="table"><style:table-properties table:display="false"/></style:style>'
    )
    note = "<office:annotation><text:p>SECRET comment</text:p></office:annotation>"
    loss = (
        '<table:table-column/><table:table-column table:visibility="collapse"/><table:table-column table:number-columns-repeated="2"/>'
        + row(cell("Item"), cell("SECRET reserve"), cell("Cost"), cell("Bought"))
        + row(cell("Oak flooring in the hall", note=note), cell("SECRET column"), money(1200.5), day("2024-03-14"))
        + row(cell("SECRET row"), cell("x"), money(7), more='table:visibility="collapse"')
        + row(cell("SECRET filtered"), cell("x"), money(8), more='table:visibility="filter"')
        + row(cell("Walnut sideboard that the water has lifted from its plinth"), cell(""), cell(""), day("2019-11-02"))
        + row(cell("SECRET struck", 'table:style-name="struck" office:value-type="string"'), cell(""), money(30))
        + row(cell('Carpet <text:span text:style-name="cut">SECRET</text:span> underlay'), cell(""), money(99))
        + row(cell("Total"), cell(""), money(1299.5, 'table:formula="of:=[.C2]+[.C7]+0*LEN(&quot;SECRET formula&quot;)"'))
    )
    notes = row(
        cell("The kitchen was dry on the second visit.", 'office:value-type="string" table:number-columns-spanned="2"'),
        cell("SECRET merged", tag="covered-table-cell"),
    )
    return office("schedule.xlsx", "fods", "spreadsheet", styles, (
        f'<table:table table:name="Loss">{loss}</table:table>'
        f'<table:table table:name="SECRET sheet" table:style-name="hidden">{row(cell("SECRET suspicion of fraud"))}</table:table>'
        f'<table:table table:name="Visits">{notes}</table:table>'
    ))


def slides():
    def box(text, more="", x=2):
        return (
            f'<draw:frame {more} svg:x="{x}cm" svg:y="2cm" svg:width="15cm" svg:height="3cm">'
            f"<draw:text-box><text:p>{text}</text:p></draw:text-box></draw:frame>"
        )

    title = 'presentation:class="title"'
    table = (
        '<draw:frame svg:x="2cm" svg:y="6cm" svg:width="15cm" svg:height="3cm"><table:table>'
        '<table:table-column/><table:table-column/>'
        f'{row(cell("Peril"), cell("Claims"))}{row(cell("Subsidence"), cell("14"))}</table:table></draw:frame>'
    )
    styles = (
        '<style:style style:name="off" style:family="drawing-page">'
        '<style:drawing-page-properties presentation:visibility="hidden"/></style:style>'
        f'<style:style style:name="cut" style:family="text">{STRUCK}</style:style>'
    )
    made = office("review.pptx", "fodp", "presentation", styles, (
        f'<draw:page>{box("Winter losses", title)}'
        + box('Frozen pipes <text:span text:style-name="cut">SECRET </text:span>doubled in January.')
        + box("SECRET shape", 'draw:name="unseen"') + box("SECRET beside the slide", x=60)
        + f"""<presentation:notes>{box("SECRET notes", 'presentation:class="notes"')}</presentation:notes></draw:page>"""
        + f'<draw:page draw:style-name="off">{box("SECRET slide")}</draw:page><draw:page>{table}</draw:page>'
    ))
    # LibreOffice doesn't save that a shape is hidden.
    with zipfile.ZipFile(io.BytesIO(made)) as old, zipfile.ZipFile(f"{SHARE}/review.pptx", "w", zipfile.ZIP_DEFLATED) as new:
        for part in old.namelist():
            new.writestr(part, old.read(part).replace(b'name="unseen"', b'name="unseen" hidden="1"'))


def scan(name, text):
    page = Image.new("1", (1240, 600), 1)
    ImageDraw.Draw(page).text((80, 120), text, font=ImageFont.truetype("DejaVuSans.ttf", 36))
    page.save(os.path.join(SHARE, name), resolution=150, **({"compression": "group4"} if name.endswith("tiff") else {}))


def mail(subject, text):
    m = email.message.EmailMessage(policy=email.policy.SMTP)
    m["From"], m["To"], m["Cc"] = "Zofia Wójcik <zofia@example.org>", "claims@example.com", "Broker <desk@example.net>"
    m["Bcc"], m["Subject"], m["Date"] = "SECRET@example.com", subject, "Tue, 03 Mar 2026 09:30:00 +0100"
    m.set_content(text, charset="iso-8859-2", cte="quoted-printable")
    return m


def messages(schedule):
    m = mail("Zalana piwnica: drying bill", "The dehumidifiers ran for nine days. SECRET preheader\n")
    m.add_alternative('<p>The dehumidifiers ran for nine days.<span style="display:none">SECRET preheader</span><!-- SECRET -->', "html")
    m.get_payload()[1].add_related(b"\x89PNG", "image", "png", cid="<logo>", filename="logo.png", disposition="inline")
    m.add_attachment(schedule, "application", "octet-stream", filename="schedule.xlsx")
    m.add_attachment(mail("Plumber", "The plumber from Łódź found a split joint.\n\n> Was the stopcock\n> closed?\n"))
    m.add_attachment(b"PK", "application", "zip", filename="photos.zip")
    save("drying-bill.eml", m.as_bytes())


def compound(tree):
    """Returns a compound file of a dict of streams and dicts. Each storage's children form one chain."""
    END, FREE, entries, small, large = 0xFFFFFFFE, 0xFFFFFFFF, [], (bytearray(), []), (bytearray(), [])

    def place(data, where, size):
        body, table = where
        first, count = len(table), -(-len(data) // size)
        body += data.ljust(count * size, b"\0")
        table += [first + i + 1 if i < count - 1 else END for i in range(count)]
        return first if count else END

    def add(name, value):
        entry = dict(name=name, kind=2, right=FREE, child=FREE, start=0, size=0)
        entries.append(entry)
        number = len(entries) - 1
        if isinstance(value, dict):
            children = [add(key, value[key]) for key in sorted(value, key=lambda key: (len(key), key.upper()))]
            entry.update(kind=1, child=children[0])
            for one, following in zip(children, children[1:]):
                entries[one]["right"] = following
        else:
            entry.update(size=len(value), start=place(value, small, 64) if len(value) < 4096 else place(value, large, 512))
        return number

    def words(numbers):
        return struct.pack(f"<{len(numbers)}I", *numbers).ljust(-(-len(numbers) // 128) * 512, b"\xff")

    add("Root Entry", tree)
    entries[0].update(kind=5, size=len(small[0]), start=place(bytes(small[0]), large, 512))
    small_table = place(words(small[1]), large, 512)
    directory = place(b"".join(
        struct.pack("<64sHBBIII36xIQ", e["name"].encode("utf-16le"), 2 * len(e["name"]) + 2, e["kind"], 1, FREE, e["right"], e["child"],
                    e["start"], e["size"])
        for e in entries
    ), large, 512)
    first, count = len(large[1]), len(large[1]) // 127 + 1
    header = struct.pack("<8s16xHHHHH6xIIIIIIIII", bytes.fromhex("d0cf11e0a1b11ae1"), 0x3E, 3, 0xFFFE, 9, 6, 0, count, directory, 0, 4096,
                         small_table, -(-len(small[1]) // 128), END, 0)
    return (header + words(range(first, first + count)))[:512] + large[0] + words(large[1] + [0xFFFFFFFD] * count)


def storage(header, properties, **children):
    streams, table = dict(children), bytes(header)
    for key, value in properties.items():
        if isinstance(value, int):
            table += struct.pack("<HHIQ", 0x40 if value >> 32 else 3, key, 6, value)
        elif isinstance(value, str):
            streams[f"__substg1.0_{key:04X}001F"] = value.encode("utf-16le")
        else:
            streams[f"__substg1.0_{key:04X}{'000D' if isinstance(value, dict) else '0102'}"] = value
    return streams | {"__properties_version1.0": table}


def outlook(schedule):
    rtf = (
        rb"{\rtf1\ansi\ansicpg1250\fromhtml1 {\fonttbl{\f0 SECRET font;}}{\*\htmltag64 <p>}\htmlrtf {SECRET stand-in\htmlrtf0 "
        rb"The roofer in \'a3\'f3d\'9f wants \u8364?900.\htmlrtf }\htmlrtf0 {\*\htmltag0 <span hidden>}SECRET{\*\htmltag0 </span></p>}}"
    )
    # Eight literals follow each byte of flags, but for a first reference to the window's own "{\rtf1\ansi".
    items = [struct.pack(">H", 11 - 2)] + [bytes([b]) for b in rtf[11:]] + [struct.pack(">H", (207 + len(rtf)) << 4)]
    packed = b"".join(
        bytes([sum((len(item) == 2) << bit for bit, item in enumerate(items[i : i + 8]))]) + b"".join(items[i : i + 8])
        for i in range(0, len(items), 8)
    )
    inner = storage(24, {0x37: "Gutters", 0xC1A: "Roofer", 0x1000: "The gutters were cleared in autumn."})
    parts = {
        f"__recip_version1.0_#{i:08X}": storage(8, {0xC15: kind, 0x3001: name, 0x39FE: address})
        for i, (kind, name, address) in enumerate([(1, "Claims", "claims@example.com"), (3, "SECRET", "SECRET@example.com")])
    } | {
        f"__attach_version1.0_#{i:08X}": storage(8, properties)
        for i, properties in enumerate([
            {0x3707: "schedule.xlsx", 0x3701: schedule},
            {0x3001: "Gutters", 0x3701: inner},
            {0x3707: "hidden.txt", 0x3701: b"SECRET attachment", 0x7FFE: 1},
        ])
    }
    save("roof.msg", compound(storage(32, {
        0x1A: "IPM.Note", 0x37: "Roof estimate", 0x39: (1772526600 + 11644473600) * 10**7, 0xC1A: "Zofia Wójcik",
        0xC1F: "/O=EXAMPLE/CN=ZOFIA", 0x5D01: "zofia@example.org", 0xE02: "SECRET", 0x1000: "The roofer wants 900. SECRET",
        0x1009: struct.pack("<II4sI", len(packed) + 12, len(rtf), b"LZFu", 0) + packed,
    }, **parts)))


if __name__ == "__main__":
    book = workbook()
    slides()
    messages(book)
    outlook(book)
    scan("letter.pdf", "The surveyor found dry rot under the staircase.")
    scan("fax.tiff", "The garage has ordered a new windscreen.")
