# Feeds declare their moves

Outdated in part: [a move now ends its old id](a-move-ends-its-old-id.md), and swaps, shifts and reuse are refused.

## The problem

`moved_from` said that a document had once had an id. It didn't say whether a repeat was the old move or a new one, nor whether c, naming b,
had taken b's old text or the text that the same load brought there. Release 0.2.0 [judged both from the texts](a-feeds-move.md), in
`internal/succession` and seven files of the importer and the gateway. Sixteen open scripts showed it wrong in both directions. A countdown
that reached its neighbour's last figure moved a wall every night. A claim that did move, on a night with new figures, left its wall behind.
Those are the same bytes to any comparison, so no threshold could mend both.

## The rule

It is in `internal/schema/feedmoves`, which the importer and the gateway share, and which never sees text. [The manual](../docs/reference/feeds.md) has it in full.
A move is (from, to, `moved_at`) and applies once. The new id gets what the old one had just before that time, and keeps what it had.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where "once" is recorded | A record for each pair of ids, with its times | In the links between versions. A release deletes those, and the next night's repeat would close the document again. Two shifts between retracted ids would also share one key |
| Where an id's past ends | A `moved_at` that reuses an id always makes a version | A time filter in every walk over links. Purges, holds and catch-ups all walk by versions. The cost is one new version for a document whose text is unchanged |
| The newcomer at the head of a shift | `moved_at` without `moved_from` | Taking any other text for a newcomer, which is a comparison. Without the time, its closings reach the document that left, as a question |
| A merge into an id that has been split | It lists its own id | Never ending an id's links at a merge. A shift looks the same |
| What stays behind in a shift, in the permission store | The notes of 0.2.0, numbered by the time of reuse | Version numbers, as before. They change between the parts of an interrupted import, and an id without a document has none |
| A move that comes late | It closes every id on the document's later way, as it would have in time | Only the ids that have the document now: see below |
| An undated move | It chains, in any order of arrival | Taking a later arrival for reuse, as 0.2.0 did when the texts differed. That is the leak of `edited-advice-taken-early-sheds-wall` |
| A time for a move that was loaded without one | Only recorded, if the document is unchanged | A new move. Adding `moved_at` after the upgrade would have spread every wall by one id |
| An ambiguous request to the API | Its expiries are committed, and the refusal is kept in its receipt | Refusing in the gateway alone. A retry could then have succeeded without writing anything |

## What the twins found

`feed_twin_test.go` has two. One makes shifts, rings, merges, splits, renames and reuses, restricts present and former ids in five ways, repeats old
lines, and interrupts imports at any write. Every id must have exactly the twin's restrictions, and have them before its text. The other delivers
the same days in any order, some a line at a time, and checks that no text lacks a restriction of its first id.

- **First run: 20 of 60 and 8 of 120 histories failed.** A shift dropped provisional walls and levels, since the notes of what stays behind knew only permanent ones.
- **My wrong guess** was that a late move should spare an id that its document had left. But a second late move may still take from that id, and
  then got none of the first one's restrictions. Three narrower mends left 4 of 120 failing. Giving every id on the way what it would have had in time ended that, and removed code.
- A document may leave an id before it was ever loaded there, and the id be reused. Version 0 now stands for it.
- A ring was taken for a feed that had skipped an id. An id that is reused as its document leaves can't have been skipped.

With 500 and 1,200 seeds, three more failed, all in the twin: it sent a later merge along an earlier split. Once that was mended, 1 of 400 showed that the
permission store does the same, since its links have no times. A later wall on the merged old id then also reaches the earlier part, as a question. That
only closes, so it stays. The suite runs 60 and 120 seeds.

## One refusal more than the design had

A leaflet is split off a closed bundle, and the feed repeats that without a time. One night the leaflet gains the bundle's advice. Only one document has changed, so the
design lets the load through. Walls reach the leaflet anyway, but 0.2.0 also took away the readers that the bundle lacks, and now nothing would have.
A warning opens the text all the same. Closing at each edit can't be released for good without ending the link. So an import refuses that repeat,
only if the move wasn't of the whole document and the new id has a viewer that the old one lacks.

## What it costs

- A feed that shifts ids without times is refused until it gives them.
- Without times, a late merge closes all later ids, also those that took none of its text. 0.2.0 spared those.
- A record that repeats an old time, and gains retracted text of the newcomer at its old id, is served: the feed has moved text without saying so. 0.2.0 held that back, and with it every record that shared a retracted footer.
- An id keeps its restrictions when it is reused. A wall that shifts n times leaves n ids walled, as before.
- A move that arrives after its old id has been reused takes the newcomer's expiry, retractions and holds too. An import orders its requests to avoid that, which fails only once in a ring of over 1,000 ids.
- A shift still takes 6 to 9 times as long as a first load: see the times below.
- `internal/text/wording` stays, only to replay the entries of protocol 4.

## The scripts

| script | now |
| --- | --- |
| `edited-advice-taken-early-sheds-wall`, `late-named-merge-misses-taker-of-part`, `expiry-of-old-id-with-other-name-misses-new-id` | Passed unchanged. `TestMergesInAnyOrderChain` and `TestADateOnAnOldIDFollowsUntilTheIDIsReused` keep them |
| `quoted-advice-of-split-file-counts-as-stock`, `quoted-advice-merged-into-renumbered-host` | `TestAdviceThatIsMergedAgainNeedsATime` |
| `countdown-spreads-wall-night-by-night`, `repeated-shift-spreads-retraction-night-by-night`, `repeated-shift-retracts-edit-after-omitted-record`, `retracted-chunk-gives-wall-to-next-record`, `retracted-footer-spreads-wall-to-all-later-records`, `shift-of-very-long-numbered-records-sheds-wall` | `TestARepeatedShiftMovesNothingAndALaterOneMovesAll` |
| `named-claim-moved-one-place-sheds-wall`, `expired-claim-that-another-cites-is-served` | `TestRestrictionsFollowOneClaimThatMovesOnePlace` |
| `shift-named-a-night-late-spreads-walls` | `TestAShiftThatIsNamedANightLateMovesEachWallOnePlace` |
| `wall-stays-behind-between-retracted-ids` | `TestAWallPassesThroughRetractedIDs` |
| `newcomer-with-lower-case-flat-expires-moved-policy` | `TestWhatClosesAnOldIDIsListedAndOneReleaseEndsIt` |

The twelve in the middle rows first demand a refusal that changes nothing, and then make the script's check with `moved_at`. The scripts themselves also passed, once each, with
`moved_at` added to their lines that name a move. The tests of comparisons in
`belated_test.go`, `leftover_test.go`, `repeated_shifts_test.go` and `numbered_shifts_test.go` gave way to those and the twins. The others got times.

## A second reading

Somebody who wrote none of this checked each replaced test against release 0.2.0's. The importer's old tests of feeds were also run unchanged against the new code.
Of the 33 that fail, 26 stop at a refusal that names `moved_at`, and 7 because more is closed. Six of those pass once they demand only what they demanded closed, and the
seventh demands nothing closed. No test of feeds had changed without being listed.

| replacement | verdict |
| --- | --- |
| Lines got `moved_at`; a refusal first | As strict, or stricter. None opens text |
| Another text at an old id now expires the new one | Closes more. It is listed, and one release ends it |
| A late undated merge closes all later ids | Closes more. Its walls are listed. Its retractions and expiry are not, since undated moves chain by rule. `moved_at` spares those ids |
| A date, a person's renewal, and the same date again | Right by promise 9. The date had reached the new id, a person lifted it, and a repeat says nothing new |
| A repeated old `moved_at` gains the newcomer's retracted text | **Opens what 0.2.0 held back.** Only a comparison could tell it from an edit, and the design puts it outside. Without a time it is refused. The manual and the changelog say so |
| Text returns to a reused id without a move, and its date stays there | The same, and said in the same places |
| With falling times, an id that took a closed sentence early stays open | The same again. No test has that case any more |

Use of a running cluster then found eight faults, and each has a test now.

| fault | mend |
| --- | --- |
| After a move dated 2099, the true next move came "before" it and shed the wall | Over a day ahead is refused. A clock that is steadily wrong does no harm, so the slack can cover any zone |
| a became b, and b became c in the next import, both dated by the day. c got a's retraction and not its wall | A move at the time of an id's first stored document takes that document. In one load the two are still a shift: a missed night looks the same |
| A released document counted as unchanged, so a new move of retracted text passed for a repeat | Its digest counts |
| The wall that a merge carried was listed as a guess, for a reviewer to release | `CopyRestrictions.declared` |
| A catch-up without the old permissions gave a merged document back the readers that it had lost, and the feed's repeat did nothing | The catch-up compares the readers again |
| A revocation that the old cluster had kept, or made by hand, was releasable after a catch-up | The pin that is no guess is the stricter |
| An expiry or retraction that was released after the backup came back closed, and in no question | A restriction stays provisional just if each cluster that has it has it so |
| After any write to the new cluster, all later questions came in as permanent | The same rule, and walls and levels are carried with their records. Revocations and withheld folders still become permanent: beneath them lies a grant, which a catch-up may not bring in |

A later wall on a merged old id that reaches an earlier split part is listed, and one release ends it. No key but the admin's was shown text, and
none without `lift` could release or declare stock.

| 20,000 one-line documents, in seconds | first load | first shift | second shift | repeat of that |
| --- | --- | --- | --- | --- |
| 0.2.0, without times | 0.6 to 0.8 | 21.6 to 22.9 | 24.9 to 28.6 | 28.8 to 58.9 |
| declared moves | 0.6 to 0.8 | 4.6 to 5.5 | 5.9 to 6.0 | 1.4 to 1.9 |

Each ran three times, alternately, with one node of each kind on 4 busy cores.
