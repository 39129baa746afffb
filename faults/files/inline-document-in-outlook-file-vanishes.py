"""An Outlook file has an attachment that is no picture, and is marked as shown within the body. It is left out, with no
warning. In an EML such an attachment is read.

docs/files.md leaves out only "pictures within the body", and warns of attachments that can't be read. Cause:
addAttachment (extract/msg.go) drops whatever has the flag 4. CONTROL=1 clears it.
"""

import os
import struct

from lib import ROOT, Cluster, add, finish, port, write

CONTROL = os.environ.get("CONTROL")
c = Cluster(port(9300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(name, data):
    """Puts one file into the folder, and imports that. Returns what the import said, and the text that Ana is served."""
    with open(write("in/" + name, ""), "wb") as f:
        f.write(data)
    said = c.cli("import", "--folders", ROOT + "/in", check=False).text.replace(ROOT, "")
    assert "Permissions" in said or name in said, said
    c.perms(add("folder:in", "viewer", "user:ana"))
    return said, "\n".join(x.get("text", "") for x in c.get("ana", "in/" + name).get("document", {}).get("chunks", []))


def compound(tree):
    """Outlook's container, for small streams. The tree maps a name to bytes, or to another tree."""
    END, FREE, entries, mini, minifat, body, fat = 0xFFFFFFFE, 0xFFFFFFFF, [], bytearray(), [], bytearray(), []

    def chain(data, store, table, size):
        n, first = -(-len(data) // size), len(table)
        table += [*range(first + 1, first + n), END]
        store += bytes(data).ljust(n * size, b"\0")
        return first

    def enter(name, value, kind):
        e, at, last = (
            {"name": name, "kind": kind, "right": FREE, "child": FREE, "start": 0, "size": 0},
            len(entries),
            None,
        )
        entries.append(e)
        if kind == 2:
            e.update(size=len(value), start=chain(value, mini, minifat, 64))
        else:
            for n in sorted(value, key=lambda n: (len(n), n.upper())):
                i = enter(n, value[n], 1 if isinstance(value[n], dict) else 2)
                (last or e)["right" if last else "child"] = i
                last = entries[i]
        return at

    def words(line):
        return struct.pack(f"<{len(line)}I", *line) + b"\xff" * (-len(line) * 4 % 512)

    enter("Root Entry", tree, 5)
    entries[0].update(start=chain(mini, body, fat, 512), size=len(mini))
    small = chain(words(minifat), body, fat, 512)
    listed = chain(
        b"".join(
            e["name"].encode("utf-16le").ljust(64, b"\0")
            + struct.pack(
                "<HBBIII36xIQ",
                2 * len(e["name"]) + 2,
                e["kind"],
                1,
                FREE,
                e["right"],
                e["child"],
                e["start"],
                e["size"],
            )
            for e in entries
        ),
        body,
        fat,
        512,
    )
    return (
        bytes.fromhex("d0cf11e0a1b11ae1")
        + struct.pack("<16x5H6x9I", 0x3E, 3, 0xFFFE, 9, 6, 0, 1, listed, 0, 4096, small, 1, END, 0)
        + struct.pack("<109I", len(fat), *[FREE] * 108)
        + body
        + words(fat + [0xFFFFFFFD])
    )


def properties(header, values):
    """By tag, which is an id and a type: a number, or the bytes of a stream."""
    table = bytes(header) + b"".join(
        struct.pack("<IIQ", tag, 6, v if isinstance(v, int) else len(v)) for tag, v in values.items()
    )
    return {
        "__properties_version1.0": table,
        **{f"__substg1.0_{tag:08X}": v for tag, v in values.items() if not isinstance(v, int)},
    }


def wide(text):
    return text.encode("utf-16le")


file = properties(
    8, {0x3707001F: wide("survey.txt"), 0x37010102: b"The roof needs new slates.", 0x37140003: 0 if CONTROL else 4}
)
said, text = load(
    "1.msg",
    compound(
        {
            **properties(32, {0x001A001F: wide("IPM.Note"), 0x1000001F: wide("Here is the survey.")}),
            "__attach_version1.0_#00000000": file,
        }
    ),
)
finish("slates" not in text and "1.msg" not in said, f"served {text!r}; {said!r}")
