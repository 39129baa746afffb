#!/usr/bin/env bash
# Usage: write.sh PICKET ARCHIVE
# Has a release's binary import a share over three nights, and saves its stopped cluster and the share for
# TestImportsOfEveryRelease. The only secret in the archive is the gateways', which guards nothing else.
set -euo pipefail
picket=$(realpath "$1") archive=$(realpath "$2")
cd "$(mktemp -d)"
run() { "$picket" "$@" --dir cluster; }
night() { run import --folders --json share "$@"; }

# text NAME FIRST LAST prints paragraphs of one sentence each. The test knows them by their first two words.
text() {
	for n in $(seq "$2" "$3"); do
		printf '%s %s %s.\n\n' "$1" "$n" "$(printf '%s' "$1 $n" | sha512sum | tr 0-9 g-p | cut -c1-120 | sed 's/....../& /g; s/ $//')"
	done
}

run init --shards 1 --replicas 1 --store-replicas 1 --gateways 1 --base-port 27400 >/dev/null
nodes=()
for name in permissions-0 versions-0 index-0-0 gateway-0; do
	"$picket" node --dir cluster --name "$name" 2>/dev/null &
	nodes+=($!)
done
trap 'kill "${nodes[@]}" 2>/dev/null || true' EXIT
run status --wait 60s >/dev/null

mkdir -p share/board share/open
for name in readme renamed held struck partly deleted edited split host; do
	text "${name^}" 1 30 >"share/$name.md"
done
text Minutes 1 6 >share/board/minutes.md
text Agenda 1 6 >share/board/agenda.md
text Notice 1 6 >share/open/notice.md
printf 'II*\0 a scan' >share/scan.tif
cat >rows.csv <<ROWS
object,relation,subject
folder:share/open,viewer,user:cy
folder:share/board,viewer,user:cy
folder:share,viewer,user:ana
folder:share,viewer,user:ben
doc:claim-1,viewer,user:ana
doc:claim-1,viewer,user:ben
ROWS
echo '{"id": "claim-1", "chunks": [{"text": "The claim of the first night, which a feed renumbers."}]}' >feed.jsonl
night rows.csv feed.jsonl

for id in share/renamed.md share/deleted.md share/edited.md share/split.md share/scan.tif claim-1; do
	run grant "doc:$id" blocked user:ben
done
run revoke folder:share/board viewer user:cy
run hold share/held.md --reason matter-7
run retract share/struck.md
run retract share/partly.md --version 1 --chunks 0

mv share/renamed.md share/renamed-2.md
mv share/held.md share/held-2.md
mv share/struck.md share/struck-2.md
rm share/deleted.md
text Edited 1 28 >share/edited.md
text Split 1 15 >share/split.md
{ text Split 16 30 && text Part 1 2; } >share/part.md
{ cat share/board/minutes.md && text Addendum 1 1; } >share/open/minutes-edited.md
rm share/board/minutes.md
printf 'doc:claim-2,viewer,user:ana\ndoc:claim-2,viewer,user:ben\n' >>rows.csv
echo '{"id": "claim-2", "moved_from": ["claim-1"], "chunks": [{"text": "The claim of the first night, which a feed renumbers."}]}' >feed.jsonl
night rows.csv feed.jsonl
night
run lift

kill "${nodes[@]}"
wait
mv share rows.csv feed.jsonl cluster/
tar -czf "$archive" -C cluster cluster.json data keys/gateway.secret share rows.csv feed.jsonl
rm -r "$PWD"
