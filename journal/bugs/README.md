# Mended bugs

Each entry has a bug's cause, its fix and its test, as they were then. [KNOWN_ISSUES.md](../../KNOWN_ISSUES.md) has the open ones.

<!-- make records writes the rest. -->

## Consistency and writes

- [A test signed in before its gateway knew how](a-test-signed-in-before-its-gateway-knew-how.md)
- [An abandoned patch replaced a later one](abandoned-patch-replaces-later-patch.md)
- [abandoned-preview-blocks-listings](abandoned-preview-blocks-listings.md)
- [An abandoned put replaced a later one](abandoned-put-replaced-a-later-one.md)
- [An account that was locked for good was still served](account-locked-for-good-is-still-served.md)
- [An amount matched its groups of digits](amount-matches-its-groups-of-digits.md)
- [Any issuer passed for Entra](any-issuer-passes-for-entra.md)
- [The retention deleted the last sound snapshot](archive-prunes-last-sound-snapshot.md)
- [attachment-with-latin1-name-is-left-out](attachment-with-latin1-name-is-left-out.md)
- [backlog-makes-each-write-dearer](backlog-makes-each-write-dearer.md)
- [A bulk retraction missed what was put meanwhile](bulk-retraction-misses-what-is-put-meanwhile.md)
- [A clause's number beside two prices was a price](clause-beside-two-prices-is-a-price.md)
- [A clause's number took the sign of the sum beside it](clause-number-beside-a-sum-matches-another.md)
- [conditional-accounting-format-drops-every-cell](conditional-accounting-format-drops-every-cell.md)
- [create-key-ignores-request-id](create-key-ignores-request-id.md)
- [A CSV that 0.3.0 loaded was refused](csv-refuses-comment-and-spaced-date.md)
- [cut-mail-is-served-as-whole](cut-mail-is-served-as-whole.md)
- [A damaged fence let the old cluster serve](damaged-last-entry-unfences-old-cluster.md)
- [deleted-file-is-served-from-recycle-bin](deleted-file-is-served-from-recycle-bin.md)
- [deletion-that-overtakes-its-document-is-forgotten](deletion-that-overtakes-its-document-is-forgotten.md)
- [A drill was told to stop production](drill-was-told-to-stop-production.md)
- [earlier-source-keeps-deleted-row-served-for-good](earlier-source-keeps-deleted-row-served-for-good.md)
- [east-asian-date-is-served-as-number](east-asian-date-is-served-as-number.md)
- [empty-permissions-file-withdraws-all-documents](empty-permissions-file-withdraws-all-documents.md)
- [`explain` refused the snapshot of an export](explain-refuses-snapshot-of-fetch.md)
- [export-older-than-a-batch-withdraws-its-rows](export-older-than-a-batch-withdraws-its-rows.md)
- [failed-put-keeps-text-past-retraction](failed-put-keeps-text-past-retraction.md)
- [The gateways couldn't read a fence that root had written](fence-unreadable-to-gateways-user.md)
- [A fenced cluster and a standby exported stale permissions](fenced-cluster-exports-stale-permissions.md)
- [A fenced site of 0.3.0 confirmed a revocation](fenced-cluster-of-last-release-confirms-revocation.md)
- [A fenced cluster took an operator's settings](fenced-cluster-takes-settings.md)
- [A fenced cluster took a write after its restart](fenced-cluster-takes-write-after-restart.md)
- [figure-is-served-in-wrong-section-of-its-format](figure-is-served-in-wrong-section-of-its-format.md)
- [folder-named-recycler-is-dropped-in-silence](folder-named-recycler-is-dropped-in-silence.md)
- [A folder couldn't be retracted before a release](folder-retraction-cannot-be-repeated-in-recovery.md)
- [Form letters stalled the version store](form-letters-stall-version-store.md)
- [Garbled text took quadratic time](garbled-text-is-quadratic.md)
- [A gateway's wrong clock stopped an archive's snapshots, or had its history pruned early](gateways-clock-misdates-snapshots.md)
- [An edited copy lost a title that was withheld for a moment](get-edit-put-loses-withheld-title.md)
- [Black text on a black gradient was served beside an icon](icon-uncovers-text-on-black-gradient.md)
- [An identifier with an @ was missed in a file's name](identifier-with-at-sign-is-missed-in-file-name.md)
- [inline-document-in-outlook-file-vanishes](inline-document-in-outlook-file-vanishes.md)
- [japanese-mail-without-charset-is-served-as-codes](japanese-mail-without-charset-is-served-as-codes.md)
- [A JSON put within the limits was refused](json-put-within-limits-is-refused.md)
- [keep-superseded-put-needs-permission-store](keep-superseded-put-needs-permission-store.md)
- [large-attached-workbook-takes-its-mail-with-it](large-attached-workbook-takes-its-mail-with-it.md)
- [A late batch lost the expiry of an unknown row](late-batch-lost-the-expiry-of-an-unknown-row.md)
- [late-export-withdraws-row-that-a-later-batch-has-given](late-export-withdraws-row-that-a-later-batch-has-given.md)
- [A late load undid one that changed nothing](late-load-after-unchanged-load.md)
- [A late numbered line undid an emptying](late-numbered-line-undid-an-emptying.md)
- [A late write undid a patch that changed nothing](late-patch-undoes-patch-that-changed-nothing.md)
- [A late put undid a load that changed nothing](late-put-undoes-unchanged-load.md)
- [A load ignored an unchanged document's conditions](load-ignores-expected-version.md)
- [A mirror that had just loaded misdated a withheld value](loaded-mirror-misdates-a-withheld-value.md)
- [A long Word table took minutes](long-word-table-is-quadratic.md)
- [One search over many keys of metadata took 10 s](many-metadata-keys.md)
- [`/mcp` took an ID token](mcp-takes-id-token.md)
- [micrograms-on-slide-become-milligrams](micrograms-on-slide-become-milligrams.md)
- [A `not` matched a document whose chunks were all retracted](not-matches-document-without-chunks.md)
- [A noted retraction let a later load serve its text](noted-retraction-lets-later-load-serve-its-text.md)
- [nudged-figure-becomes-superscript](nudged-figure-becomes-superscript.md)
- [An old gateway refuses a long page token](old-gateway-refuses-long-page-token.md)
- [old-line-without-text-withdraws-newer-version](old-line-without-text-withdraws-newer-version.md)
- [An older batch beside an export kept a dropped row](older-batch-beside-an-export-kept-a-dropped-row.md)
- [One of three equal keys was crowded out](one-of-three-equal-keys-is-crowded-out.md)
- [outlook-file-without-unicode-is-garbled](outlook-file-without-unicode-is-garbled.md)
- [The pages of a corrected search ended early](pages-of-corrected-search-end-early.md)
- [A patch between pages repeated results](patch-between-pages-repeats-results.md)
- [A null in a patch kept the old value](patch-with-null-keeps-old-value.md)
- [A paused site woke without its archive, and served past its fence](paused-cluster-serves-past-its-fence.md)
- [piped-old-export-brings-back-replaced-text](piped-old-export-brings-back-replaced-text.md)
- [A price beside a bracketed number was missed](price-beside-bracketed-number-is-missed.md)
- [put-after-settings-keeps-nothing](put-after-settings-keeps-nothing.md)
- [quoted-name-of-sender-is-served-encoded](quoted-name-of-sender-is-served-encoded.md)
- [A ranked search dropped a document that was patched ahead of its snapshot](ranked-search-drops-document-patched-ahead.md)
- [reads-wait-behind-64-stale-poll-replies](reads-wait-behind-64-stale-poll-replies.md)
- [recheck-keeps-retracted-title](recheck-keeps-retracted-title.md)
- [A release retracted a document that had been reinstated](release-retracts-reinstated-document.md)
- [reloading-gateways-starve-the-stores-writes](reloading-gateways-starve-the-stores-writes.md)
- [A repeated `copy add` or `gateway add` made two nodes](repeated-copy-add-makes-two.md)
- [A request id was reused while the other store was slow](request-id-reused-while-store-is-slow.md)
- [A restriction that was noted during a release was never applied](restriction-noted-during-release-is-never-applied.md)
- [A preview omitted what a retraction would reach](retract-preview-omits-documents-that-go.md)
- [retracted-cell-returns-in-row-like-prose](retracted-cell-returns-in-row-like-prose.md)
- [Samba kept the deny of a group that a user had left](samba-keeps-deny-of-group-that-was-left.md)
- [signed-attachment-locks-whole-mail](signed-attachment-locks-whole-mail.md)
- [A slow put that is abandoned quickly replaces a later one](slow-abandoned-put-replaces-later-put.md)
- [One slow clock had kept versions dropped early](slow-clock-drops-kept-versions.md)
- [A release over a slow link never fenced](slow-link-release-never-fences.md)
- [stale-batch-replaces-a-later-correction](stale-batch-replaces-a-later-correction.md)
- [A file with an old footer took the restrictions of all that had dropped it](straggler-takes-all-restrictions.md)
- [textless-line-makes-create-only-put-fail](textless-line-makes-create-only-put-fail.md)
- [Beside patches, the total disagreed with the results](total-disagrees-with-results-beside-patches.md)
- [A trust that the other domain had ended still served](trust-ended-by-other-domain-still-serves.md)
- [Two directories that started together merged namesakes](two-directories-started-together-merge-namesakes.md)
- [A repeat of an unchanged load undid a correction](unchanged-load-forgets-request-id.md)
- [A file that is undeleted beside a mirror is hidden](undeleted-file-beside-mirror-is-hidden.md)
- [Steady writes to stores that were far apart starved reads](unstamped-writes-starve-reads.md)
- [An upgraded gateway served past a fence after a pause](upgraded-gateway-serves-past-fence-after-pause.md)
- [Verify takes the pruning of a listed snapshot for damage](verify-takes-pruning-of-listed-snapshot-for-damage.md)
- [A watch missed ends after `reset-clock`](watch-misses-ends-after-reset-clock.md)
- [word-after-general-is-dropped](word-after-general-is-dropped.md)
- [workbook-with-long-sheet-name-is-called-damaged](workbook-with-long-sheet-name-is-called-damaged.md)
- [A write without a request id was applied twice](write-without-a-request-id-was-applied-twice.md)

## Stores and clusters

- [A gateway that the old disks didn't list was no witness](added-gateway-is-no-witness-after-return.md)
- [`--windows` opened a folder that was closed on Samba's disk](advice-to-pass-windows-opens-closed-folder.md)
- [Bare puts waited for a hung follower](bare-puts-wait-for-hung-follower.md)
- [A bare write failed when the leader restarted](bare-write-fails-when-leader-restarts.md)
- [catch-up-counts-replaced-replica](catch-up-counts-replaced-replica.md)
- [catch-up-drops-kept-versions-of-spared-file](catch-up-drops-kept-versions-of-spared-file.md)
- [catch-up-ignores-witness-of-lost-revocation](catch-up-ignores-witness-of-lost-revocation.md)
- [catch-up-misdates-write-that-witness-saw](catch-up-misdates-write-that-witness-saw.md)
- [A clean restart needed one certain peer](clean-restart-needs-one-certain-peer.md)
- [A replica that stops beside a dead peer needs the other (open)](clean-stop-beside-dead-peer-needs-the-other.md)
- [A clean stop in turn waited for a dead replica](clean-stop-in-turn-waits-for-dead-replica.md)
- [A connector's fast clock kept a dead share open](connectors-fast-clock-keeps-dead-share-open.md)
- [A crash during a repair stopped the store](crash-during-repair-stops-store.md)
- [A cut file postponed an end](cut-offset-postpones-end.md)
- [date-in-named-zone-is-taken-for-utc](date-in-named-zone-is-taken-for-utc.md)
- [A wait for a dead gateway was blamed on the version store](dead-gateway-stops-restarted-cluster.md)
- [The deny of a group above a hidden one was lost](deny-of-nested-hidden-group-is-lost.md)
- [An edit served old text after a lost state, while the directory was down](edit-serves-old-text-after-lost-state-while-directory-is-down.md)
- [An edit that kept size and date gave new readers the old text](edit-that-keeps-size-and-date-serves-old-text.md)
- [An emptied file stopped its whole share](emptied-file-stops-its-whole-share.md)
- [A store whose disks are all slow elects no leader](equally-slow-disks-elect-no-leader.md)
- [Failed closings went unsaid during a long pass](failed-closings-are-swallowed-in-a-long-pass.md)
- [A fast leader makes a release skip lost retractions](fast-leader-makes-release-skip-lost-retraction.md)
- [A leader's fast clock misdates the history](fast-leader-misdates-history.md)
- [Finalize ignored the spares](finalize-ignores-spares.md)
- [A flipped bit ended another node](flipped-bit-in-membership-ends-another-node.md)
- [Damage to the unsigned fields of cluster.json entered the membership](flipped-generation-in-operators-file-spreads.md)
- [Followers waited for a dead replica's history](followers-wait-for-history-of-dead-replica.md)
- [A frozen controller sent a stale decision](frozen-controller-sends-stale-decision.md)
- [A gateway on a slow link never got a large write](gateway-on-slow-link-never-gets-large-write.md)
- [A store's or gateway's host can shut a node out (open)](gateways-host-retires-another-node.md)
- [A group with Authenticated Users opened files to all](group-with-authenticated-users-opens-to-all.md)
- [A hold lost a retracted chunk that two replicas still had](hold-copies-from-repaired-replica.md)
- [A joiner read a file that was closed to her new group](joiner-reads-file-closed-to-her-new-group.md)
- [keep-superseded-refuses-repair-put](keep-superseded-refuses-repair-put.md)
- [A large document couldn't be read over a slow link](large-document-unreadable-on-slow-link.md)
- [A large read waited for a replica that was cut off in mid-reply](large-read-waits-for-silent-replica.md)
- [A large write on a slow link deposed each leader](large-write-on-slow-link-deposes-leaders.md)
- [The last release's command ignored the notes](last-releases-command-ignores-notes.md)
- [A leader behind a closed port led on](leader-behind-closed-port-blocks-revocations.md)
- [A leader that no full-sized packet reached stayed the leader](leader-behind-mtu-black-hole-stays.md)
- [A leader that large packets didn't reach stayed the leader](leader-deaf-to-large-packets-stays.md)
- [A deaf leader gave way again and again, to nobody](leader-gives-way-to-nobody.md)
- [A leader that could not send entries stayed the leader](leader-that-cannot-replicate-stays-leader.md)
- [A leader whose links stuck in turn stayed the leader](leader-with-staggered-stuck-links-stays.md)
- [A key with lift passed for the connector](lift-key-passes-for-the-connector.md)
- [A link served the files of a closed folder](link-serves-files-of-closed-folder.md)
- [A gateway with a lossy link deposed healthy leaders](lossy-gateway-deposes-healthy-leader.md)
- [A replica hung if its spare logs were deleted](missing-spare-log-hangs-replica.md)
- [A move gave one zone every voter](move-after-repair-gives-zone-every-voter.md)
- [A new gateway sent fields that old stores lack](new-gateway-sends-fields-that-old-stores-lack.md)
- [A gateway with an empty disk asked for `upgrade finalize`](new-gateway-serves-under-oldest-protocol.md)
- [An object entry left Samba on a file's earlier rules](object-entry-leaves-samba-on-earlier-rules.md)
- [A mirror outlived the odd replica that it came from](odd-replica-outlived-by-a-mirror.md)
- [One setting undid the others](old-directory-undoes-other-settings.md)
- [Release 0.2.0 opened upgraded data](old-release-opens-upgraded-data.md)
- [A wrong leader's clock moves `restore --to` within an outage](outage-and-wrong-leader-move-restore-to.md)
- [An overtaken connector reopened a closed file](overtaken-connector-reopens-closed-file.md)
- [OWNER RIGHTS of a group opened what Samba refuses](owner-rights-of-group-open-what-samba-refuses.md)
- [Prices after a label with a digit were missed](prices-after-label-with-digit-are-missed.md)
- [A put before the fork reused a lost version's number](put-before-fork-reuses-version.md)
- [A Python write waited for ever on a dead connection](python-write-waits-on-dead-connection.md)
- [A quick replica beside slow disks blocked every election](quick-replica-blocked-every-election.md)
- [A reboot after a peer's clean stop waits for that peer (open)](reboot-after-peers-clean-stop-waits.md)
- [A rejoined replica blocked every election](rejoined-replica-blocks-every-election.md)
- [A release froze a connector's lease](release-froze-a-connectors-lease.md)
- [release-gives-up-held-version-that-returns](release-gives-up-held-version-that-returns.md)
- [Repair chose a spare whose disk was read-only](repair-chooses-read-only-spare.md)
- [Repair chose a spare whose disk was full](repair-chooses-spare-with-full-disk.md)
- [Repair gives one zone most of a store's voters (open)](repair-crowds-a-zone.md)
- [A repair failed a waiting rotation](repair-fails-waiting-rotation.md)
- [Repair gave up a stand-in's last copy](repair-gives-up-last-copy-of-stand-in.md)
- [A repair made a reshape begin again](repair-makes-reshape-begin-again.md)
- [A gateway kept the rows of a replica that had been repaired](repaired-replica-lives-on-in-gateway.md)
- [Two repairs left an old majority](repairs-leave-old-majority-unaffirmed.md)
- [A large write that cost one leader its lease cost each later one too](repeated-large-write-deposes-each-leader.md)
- [Repeats of a large write filled a slow link](repeated-large-write-fills-slow-link.md)
- [A replaced gateway testified for its successor](replaced-gateway-testifies-for-its-successor.md)
- [A gateway keeps the rows of a replica that was replaced uncompared (open)](replaced-odd-replica-lives-on-in-gateway.md)
- [A replaced replica answered for its successor](replaced-replica-helps-to-lose-revocation.md)
- [A replaced replica unseated its successor](replaced-replica-unseats-its-successor.md)
- [Replicas of the permission store judged a bulk write differently](replicas-judge-bulk-write-differently.md)
- [Replicas that had come to differ were never compared](replicas-that-differ-are-never-compared.md)
- [A restart before catching up skipped a hearing](restart-before-catching-up-skips-hearing.md)
- [A machine that resumes with its memory can lose a write (narrowed)](resumed-machine-loses-write.md)
- [`PicketRetriever(k=0)` returned ten documents](retriever-k-0-returns-ten.md)
- [Stale notes spared a store its hearing](return-from-copied-disks-skips-hearing.md)
- [Answers were partial for a second after a zone came back](returning-zone-answers-partial.md)
- [A returning zone denied revocations](returning-zone-denies-revocations.md)
- [Damage to a closed, unflushed log went unnoticed](scrub-skips-closed-logs.md)
- [`TestAScrubFindsDamageThatNothingReads` failed once, on a busy machine](scrub-test-races-with-its-replica.md)
- [Repair replaced a gateway that was serving](serving-gateway-replaced-loses-readings.md)
- [A spare's writes were denied](spare-gateway-gets-permission-denied.md)
- [Spare gateways don't return from empty disks](spare-gateway-never-returns-from-empty-disk.md)
- [Removing spares revoked a store's majority](spare-remove-revokes-serving-replicas.md)
- [The manual's advice withdrew a whole handbook](spared-host-is-wholly-retracted-by-advice.md)
- [Spark's timestamps were read as local](spark-timestamp-postponed-by-zone.md)
- [A stale replica let repair give up a stand-in's last copy](stale-replica-lets-repair-give-up-stand-in.md)
- [A state transfer was followed by a warning of a damaged log](state-transfer-warns-of-damaged-log.md)
- [A struck cell shifted its row](struck-cell-shifts-columns.md)
- [A store's transfer of state needed hard links](transfer-needs-hard-links.md)
- [upgraded-replicas-disagree-on-held-copy](upgraded-replicas-disagree-on-held-copy.md)
- [Users could not rename what the connector was reading](users-cannot-rename-while-connector-reads.md)
- [A gateway that woke from a pause refused with NO_MAJORITY](waking-gateway-refuses-for-no-majority.md)
- [A black box in Word spared a short paragraph](word-black-box-spares-short-paragraph.md)
- [A Parquet expiry with a zone of its own was postponed](zoned-parquet-expiry-was-postponed.md)

## Permissions

- [A team could not be taken out of a widely walled group](a-team-could-not-leave-a-widely-walled-group.md)
- [An abandoned put behind a proxy lifted an expiry](abandoned-put-behind-proxy-lifts-expiry.md)
- [An abandoned put lifted a later put's expiry](abandoned-put-lifts-expiry-of-later-put.md)
- [advised-reinstate-serves-clause-retracted-before-loss](advised-reinstate-serves-clause-retracted-before-loss.md)
- [The advised end of a doubt lifted newer retractions](advised-reinstate-unknown-lifts-new-retractions.md)
- [`audit changes` lacked the revocation of a dropped row](audit-changes-lacked-a-revocation-of-a-dropped-row.md)
- [What an authoritative source took out of its private folder shed a revocation above it](authoritative-private-folder-sheds-revocation.md)
- [Bad row during move lifts viewers end](bad-row-during-move-lifts-viewers-end.md)
- [Bad row skips move away from ended viewer](bad-row-skips-move-away-from-ended-viewer.md)
- [based-on-move-sheds-later-wall](based-on-move-sheds-later-wall.md)
- [Brackets in the search box held up revocations](brackets-in-search-box-hold-up-revocations.md)
- [catch-up-advises-lifting-renewed-wall](catch-up-advises-lifting-renewed-wall.md)
- [catch-up-in-two-runs-wall-misses-split](catch-up-in-two-runs-wall-misses-split.md)
- [catch-up-keeps-grant-that-feed-took-over](catch-up-keeps-grant-that-feed-took-over.md)
- [catch-up-renews-wall-lifted-here](catch-up-renews-wall-lifted-here.md)
- [catch-up-wall-misses-what-moved-out](catch-up-wall-misses-what-moved-out.md)
- [A change of a former folder lifted an end](change-of-former-folder-lifts-end.md)
- [An archived letter shed its wall](claim-archived-unchanged-sheds-letters-wall.md)
- [A clause from another host sheds its wall beside a local copy](clause-from-other-host-beside-local-copy-sheds-wall.md)
- [clause-moved-to-three-files-sheds-wall](clause-moved-to-three-files-sheds-wall.md)
- [A footer that many files lost closed new files](cleared-inbox-closes-new-letters.md)
- [Confined key changes anothers temporary wall](confined-key-changes-anothers-temporary-wall.md)
- [A confined key shed an outer folder's wall](confined-lift-key-sheds-outer-wall.md)
- [Beside a foreign row, a confined sync applied no level, end or limit](confined-sync-skips-level-beside-foreign-row.md)
- [A grant that the console had given up undid a later revocation](console-grant-outlasts-revocation.md)
- ["Grant back" made a full member of one who was walls-only](console-grants-back-walls-only-member.md)
- ["Grant back" dropped a grant's end](console-grants-back-without-end.md)
- [The console says "Granted" for a grant that gives nothing](console-says-granted-past-its-end.md)
- ["Grant back" gave nothing back after "Send again" had lost its reply too](console-send-again-loses-grant-back.md)
- [A contractor who joined the staff was shut out, unlisted](contractor-who-joined-staff-was-shut-out-unlisted.md)
- [copied-batch-brings-back-numbered-row-that-a-sync-dropped](copied-batch-brings-back-numbered-row-that-a-sync-dropped.md)
- [copied-claim-wholly-rewritten-sheds-wall](copied-claim-wholly-rewritten-sheds-wall.md)
- [A copy of an old feed lifted an expiry](copied-jsonl-lifts-expiry.md)
- [A copy of a tidied template is hidden from all](copy-of-tidied-template-is-hidden-from-all.md)
- [A cover sheet walled typed PDFs](cover-sheet-walls-typed-pdfs.md)
- [A CSV with bare carriage returns loaded as empty](cr-file-with-until-loads-as-empty.md)
- [cr-txt-of-walls-loads-as-document](cr-txt-of-walls-loads-as-document.md)
- [csv-ditto-marks-swallow-a-wall](csv-ditto-marks-swallow-a-wall.md)
- [cut-before-repeated-last-row-ends-pin](cut-before-repeated-last-row-ends-pin.md)
- [A cut beside seven honest leavers ended a pin](cut-beside-seven-leavers-ends-pin.md)
- [cut-copy-of-older-export-regrants](cut-copy-of-older-export-regrants.md)
- [cut-export-walls-the-wrong-user-for-good](cut-export-walls-the-wrong-user-for-good.md)
- [cut-first-sync-after-import-ends-pin](cut-first-sync-after-import-ends-pin.md)
- [cut-level-opens-document](cut-level-opens-document.md)
- [cut-name-grants-another-user](cut-name-grants-another-user.md)
- [A cut of only a revoked row ends its pin](cut-of-only-a-revoked-row-ends-its-pin.md)
- [A cut-off host that kept running acknowledged revocations that were lost](cut-off-running-host-acknowledges.md)
- [A deactivated user reads under a decomposed name](deactivated-user-reads-under-decomposed-name.md)
- [One claim's wall went to the forms of all later claims](deleted-claim-walls-later-claims-namesakes.md)
- [Deleting a report closed later ones with the same notice](deleted-file-closes-later-siblings.md)
- [A deleted letter walled the files with its footer](deleted-letter-walls-files-with-its-footer.md)
- [A deleted claim's typed form walled a new claim](deleted-typed-form-walls-new-claim.md)
- [A directory undid a revocation by sending a group again](directory-undoes-revocation-by-sending-group-again.md)
- [directory-words-for-disabled-still-grant](directory-words-for-disabled-still-grant.md)
- [A draft shed its wall though it kept its name](draft-moved-under-same-name-sheds-wall.md)
- [A draft that returned with a new date shed its wall](draft-redated-after-a-gap-sheds-wall.md)
- [A dropped wall was not listed under a user's new name](dropped-wall-was-not-listed-under-a-new-name.md)
- [Each move kept a copy of a folder's viewers](each-move-kept-a-copy-of-a-folders-viewers.md)
- [Edited advice, taken early beside a footer, shed its wall](edited-advice-taken-early-beside-footer-sheds-wall.md)
- [Edited advice that is taken early sheds its wall](edited-advice-taken-early-sheds-wall.md)
- [election-after-restore-loses-later-grants](election-after-restore-loses-later-grants.md)
- [One emptied folder kept walls from following elsewhere](emptied-folder-makes-walls-stop-following.md)
- [A viewer loses a small folder's own files when it takes in all the files of one from which they were revoked](emptied-folders-revocation-ends-grant-on-its-host.md)
- [emptied-revoked-folder-hides-its-host-folder](emptied-revoked-folder-hides-its-host-folder.md)
- [An empty cluster refused the sync of an export](empty-cluster-refuses-sync-of-export.md)
- [empty-items-take-gigabytes](empty-items-take-gigabytes.md)
- [An ended admin key granted access during a hold](ended-admin-key-grants-during-hold.md)
- [Ended member reads what leaves private folder](ended-member-reads-what-leaves-private-folder.md)
- [ended-suspension-is-never-listed-and-sync-says-in-step](ended-suspension-is-never-listed-and-sync-says-in-step.md)
- [A document that expired before its grant was shown](expired-then-granted-is-shown.md)
- [An export after a catch-up dropped a folder's wall](export-after-catch-up-drops-folders-wall.md)
- [Export drops ends and revocations without a grant](export-drops-ends-and-revocations-without-a-grant.md)
- [An export dropped a lowered clearance](export-drops-lowered-clearance.md)
- [A clearance that a later export raised was held back unlisted](export-drops-raised-clearance-unlisted.md)
- [After an export and import, a feed postponed the end of a person's own grant](export-forgets-who-set-an-end.md)
- [export-of-011-in-two-files-regrants](export-of-011-in-two-files-regrants.md)
- [export-of-011-regrants-after-012-sync](export-of-011-regrants-after-012-sync.md)
- [export-replaced-before-upgrade-regrants](export-replaced-before-upgrade-regrants.md)
- [An exported revoked parent brings its folder's walls](exported-revoked-parent-brings-its-walls.md)
- [feed-cannot-end-own-suspension](feed-cannot-end-own-suspension.md)
- [Feed swap sheds ended grant](feed-swap-sheds-ended-grant.md)
- [A fenced cluster and a standby described stale state](fenced-cluster-describes-revoked-viewer.md)
- [file-leaves-revoked-folder-and-opens](file-leaves-revoked-folder-and-opens.md)
- [file-moved-back-into-revoked-folder-stays-hidden](file-moved-back-into-revoked-folder-stays-hidden.md)
- [A file that moved between hosts shed its wall](file-moved-between-hosts-sheds-wall.md)
- [A file that moved to another share lost its wall](file-moved-to-another-share-loses-its-wall.md)
- [A file that was saved and moved lost its wall](file-saved-and-moved-loses-its-wall.md)
- [If a folder that a person has placed is emptied into a small open one, that one's own files are hidden until `picket lift`](filed-away-folder-emptied-into-open-one-hides-it.md)
- [A first conversion shed its wall when a new scan was converted](first-conversion-sheds-wall-when-rescan-is-converted.md)
- [first-load-cut-name-grants](first-load-cut-name-grants.md)
- [first-row-skipped-as-title](first-row-skipped-as-title.md)
- [A flipped bit in an operator's cluster.json revoked a healthy node](flipped-bit-in-operators-file-ends-node.md)
- [flood-of-searches-holds-up-another-keys-revocations](flood-of-searches-holds-up-another-keys-revocations.md)
- [A folder that was caught on its way to another share lost its wall](folder-caught-on-its-way-to-another-share-loses-its-wall.md)
- [A folder key's early grant locked it out of a new file](folder-key-locks-itself-out-by-its-own-grant.md)
- [A folder key's sync saved no wall while the version store was down](folder-keys-sync-saves-no-wall-while-versions-down.md)
- [A folder that was made on the server's disk lost its wall](folder-made-on-disk-loses-its-wall-when-renamed.md)
- [A folder that moved during a walk lost its wall](folder-moved-during-a-walk-loses-its-wall.md)
- [A folder that is put back by way of staging kept its wall](folder-put-back-keeps-its-wall.md)
- [A folder that was put back lifted the wall of what had joined it](folder-put-back-lifts-wall-of-what-joined-it.md)
- [A rename above a file lifted the wall that it had kept](folder-rename-lifts-kept-wall.md)
- [A folder whose name was refilled lost its revocation](folder-rollover-lifts-revocation.md)
- [A folder that took its parent's place lost its wall](folder-that-replaces-its-parent-loses-its-wall.md)
- [A folder with a new name and new text sheds its wall](folder-with-new-name-and-text-sheds-wall.md)
- [A gateway whose disk hung stayed ready](gateway-with-hung-disk-stays-ready.md)
- [Renamed folders and scans lost their walls when the permission store went back](going-back-sheds-walls-of-folders-and-scans.md)
- [grant-above-moved-files-stalls-store](grant-above-moved-files-stalls-store.md)
- [grant-above-renamed-folder-hides-it](grant-above-renamed-folder-hides-it.md)
- [A grant after a move readmits a revoked viewer](grant-after-move-readmits-revoked-viewer.md)
- [A cluster on hold refused SCIM's renames](held-cluster-refused-scims-renames.md)
- [held-move-misses-folder-wall](held-move-misses-folder-wall.md)
- [After a late catch-up, a held return to a folder missed the wall of the sync that ended it](held-return-misses-wall-as-it-leaves.md)
- [A gateway that was held up dated a write late](held-up-gateway-dates-a-write-late.md)
- [An ignored column `inactive_since` let a leaver in for good](ignored-inactive-since-grants-for-good.md)
- [An ignored note made an ended grant permanent](ignored-note-makes-ended-grant-permanent.md)
- [import-before-sync-sheds-folders-revocation](import-before-sync-sheds-folders-revocation.md)
- [An imported export walled off innocent readers](imported-export-walls-off-innocent-readers.md)
- [An interrupted release left its notes](interrupted-release-leaves-notes.md)
- [An interrupted split lost its walls](interrupted-split-drops-walls.md)
- [Key without lift lifts end by remove and add](key-without-lift-lifts-end-by-remove-and-add.md)
- [A large load walled a reader off from a file that stayed inside its folder](large-load-walls-reader-of-file-that-stays-inside.md)
- [A first parent in a large load shed ends and revocations](large-loads-first-parent-sheds-revocation.md)
- [A large load's return beside a grant sheds a revocation](large-return-with-grant-sheds-revocation.md)
- [last-row-guard-drops-a-wall](last-row-guard-drops-a-wall.md)
- [late-catch-up-ends-placements-grant-unsaid](late-catch-up-ends-placements-grant-unsaid.md)
- [late-catch-up-forgets-moved-files-revocation](late-catch-up-forgets-moved-files-revocation.md)
- [A late catch-up renewed a lifted wall](late-catch-up-renews-lifted-wall.md)
- [A late catch-up spread a wall that was made here](late-catch-up-spreads-wall-made-here.md)
- [late-catch-up-wall-misses-rolled-over-file](late-catch-up-wall-misses-rolled-over-file.md)
- [late-lift-after-unchanged-sync](late-lift-after-unchanged-sync.md)
- [Late move ignores revocation](late-move-ignores-revocation.md)
- [A late move undid the revocation of a folder's parent](late-move-undoes-revoked-parent.md)
- [A wall on a late newcomer hides its id's last document](late-newcomer-walls-merged-document.md)
- [A late scan walled an edited namesake](late-scan-walls-edited-namesake.md)
- [late-scim-add-undoes-revocation](late-scim-add-undoes-revocation.md)
- [late-scim-request-undoes-refused-removal](late-scim-request-undoes-refused-removal.md)
- [A later end at a former folder walled off a reader](later-end-at-former-folder-walls-off-reader.md)
- [A later export left a parent that an earlier one had pinned](later-export-leaves-pinned-parent.md)
- [Leaver of heavily walled group stalls store](leaver-of-heavily-walled-group-stalls-store.md)
- [Leavers of a widely nested team stopped all revocations](leavers-of-a-widely-nested-team-stopped-revocations.md)
- [leavers-old-name-closes-newcomer](leavers-old-name-closes-newcomer.md)
- [Letters with random names took a deleted one's wall](letters-with-random-names-take-deleted-ones-wall.md)
- [lift-all-ends-live-wall-of-other-spelling](lift-all-ends-live-wall-of-other-spelling.md)
- [`lift --all` put a merge's host back in its open folder](lift-all-refiles-merged-host.md)
- [lift-for-one-opens-moved-file-to-another](lift-for-one-opens-moved-file-to-another.md)
- [A lift by name gave unfiled text to another document's folder](lift-of-merge-with-unfiled-text-gives-other-folder.md)
- [A lift by name put a merge's host in the giver's folder](lift-of-merged-host-placed-by-hand-gives-other-folder.md)
- [lift-of-shared-level-passes-others-lower-one](lift-of-shared-level-passes-others-lower-one.md)
- [Lifting a stale file put it in the other file's folder](lift-of-stale-file-gives-it-to-other-folder.md)
- [picket lift offered a leaver whom the feed had dropped](lift-offers-leaver-whom-the-feed-has-dropped.md)
- [lift-takes-anothers-level](lift-takes-anothers-level.md)
- [lifted-wall-stays-on-renumbered-claim](lifted-wall-stays-on-renumbered-claim.md)
- [Lifting a `requires` hid documents from the group's members](lifting-requires-hides-documents-from-members.md)
- [A listing was lost after five seconds](listing-is-lost-after-five-seconds.md)
- [A long draft shed its wall when it was filed](long-draft-filed-as-signed-sheds-wall.md)
- [malformed-row-keeps-leaver](malformed-row-keeps-leaver.md)
- [A `member_revoked` row lifted the group's walls](member-revoked-row-sheds-walls.md)
- [A membership that followed a move in the same write shed a revocation](membership-after-move-sheds-revocation.md)
- [A move onto a document, beside a shard that was down, lifted its retraction](merge-beside-down-shard-lifts-retraction.md)
- [A merge opened text, depending on the shape of the rows](merge-opens-text-by-shape-of-rows.md)
- [A merge took walls-only links for readers](merge-takes-walls-only-links-for-readers.md)
- [Merged text served to ended viewer](merged-text-served-to-ended-viewer.md)
- [middle-group-name-escapes-wall](middle-group-name-escapes-wall.md)
- [misspelt-load-skips-shared-suspension](misspelt-load-skips-shared-suspension.md)
- [misspelt-load-skips-walls-only-row](misspelt-load-skips-walls-only-row.md)
- [A revocation's row for a misspelt name was accepted](misspelt-revoked-row-is-accepted.md)
- [misspelt-walled-group-is-accepted](misspelt-walled-group-is-accepted.md)
- [model-change-lifts-wordless-retraction](model-change-lifts-wordless-retraction.md)
- [A move lifted an end that release 0.3.0 had stored](move-after-upgrade-lifts-old-end.md)
- [A move shed a revocation if its load opened the old folder too](move-beside-grant-at-old-place-sheds-revocation.md)
- [A move sheds a revocation if its load lets that user into the old folder by a group](move-beside-joining-at-old-place-sheds-revocation.md)
- [A move beside a grant to a former viewer sheds a revocation](move-beside-regrant-sheds-revocation.md)
- [move-from-folder-with-revocations-times-out](move-from-folder-with-revocations-times-out.md)
- [A move inside a withheld folder shed that folder's revocation](move-inside-withheld-folder-sheds-revocation.md)
- [Move into subfolder lifts viewers end](move-into-subfolder-lifts-viewers-end.md)
- [move-of-folder-above-undoes-revocation](move-of-folder-above-undoes-revocation.md)
- [A move out of a folder that then goes undoes a subfolder's revocation](move-out-of-emptied-folder-undoes-revocation.md)
- [move-out-of-revoked-folder-times-out](move-out-of-revoked-folder-times-out.md)
- [A short cell that moves alone sheds its wall](moved-short-cell-sheds-wall.md)
- [Moves from a widely shared folder stalled revocations](moves-from-a-widely-shared-folder-stalled-revocations.md)
- [A namesake in another share depended on the order of passes](namesake-in-another-share-depends-on-order-of-passes.md)
- [near-header-is-taken-for-title](near-header-is-taken-for-title.md)
- [nested-not-kills-gateway](nested-not-kills-gateway.md)
- [A new contract takes a wall by one stock clause](new-contract-takes-wall-by-one-stock-clause.md)
- [A new letter with another reference takes a deleted one's wall](new-letter-with-other-reference-takes-wall.md)
- [A new matter from a template was closed in silence](new-matter-from-template-is-closed-in-silence.md)
- [A new report took the wall of a scan in its claim](new-report-takes-wall-of-scan-in-its-claim.md)
- [newcomer-takes-leavers-spelling](newcomer-takes-leavers-spelling.md)
- [The newest report takes the wall of the oldest](newest-report-takes-deleted-oldests-wall.md)
- [ninth-file-cut-ends-pin](ninth-file-cut-ends-pin.md)
- [A note with a scan's name passes for its conversion](note-with-scans-name-passes-for-conversion.md)
- [An offer shed its wall in a colleague's folder](offer-handed-to-colleague-sheds-wall.md)
- [An old release lifted a later retraction](old-release-lifts-later-retraction.md)
- [Release 0.2.0 lifted limits for good](old-release-lifts-limits-for-good.md)
- [The oldest draft shed its wall with a new date](oldest-dated-draft-redated-sheds-wall.md)
- [one-revocation-hides-every-claim-that-closes](one-revocation-hides-every-claim-that-closes.md)
- [one-row-cut-ends-pin](one-row-cut-ends-pin.md)
- [overlapping-syncs-leave-deleted-row-served](overlapping-syncs-leave-deleted-row-served.md)
- [own-level-keeps-folders-from-being-kept](own-level-keeps-folders-from-being-kept.md)
- [A scan that left a page behind shed its wall](page-left-behind-sheds-scans-wall.md)
- [A pause of the version store left walls on a moved document](paused-version-store-leaves-walls-on-moved-document.md)
- [A pause of the version store made a sync refuse its own file](paused-version-store-makes-sync-refuse-own-file.md)
- [permissions-key-lifts-wall](permissions-key-lifts-wall.md)
- [A picture that left a walled folder lost the wall](picture-from-walled-folder-sheds-wall.md)
- [preview-counts-what-a-refused-sync-omits](preview-counts-what-a-refused-sync-omits.md)
- [A preview mixed two revisions](preview-mixes-revisions.md)
- [Private folder takes deleted folders viewers](private-folder-takes-deleted-folders-viewers.md)
- [A put that was abandoned early lifted an expiry](put-abandoned-early-lifts-expiry.md)
- [A file that is put back keeps its wall against a revoked group](put-back-file-keeps-revoked-groups-wall.md)
- [A file that is put back keeps its wall if its first folder has moved](put-back-under-moved-home-keeps-wall.md)
- [A grant that was abandoned quickly undid a revocation](quickly-abandoned-grant-undoes-revocation.md)
- [A put that was abandoned in a short stall replaced a later one](quickly-abandoned-put-replaces-later-put.md)
- [A recovery undid a lowered clearance](recovery-in-manuals-order-undoes-lowered-clearance.md)
- [A recovery took a wall that reached nothing](recovery-takes-wall-that-reaches-nothing.md)
- [A refused release forgot a folder's retraction](refused-release-forgets-folder-retraction.md)
- [refused-sync-drops-its-walls-and-suspensions](refused-sync-drops-its-walls-and-suspensions.md)
- [After a late catch-up, a group that a feed had left gave no walls when the feed returned](rejoined-member-misses-wall-after-catch-up.md)
- [A release without `--seen` covers a later wall](release-without-seen-covers-later-wall.md)
- [An export that was loaded again hid a scan after OCR](reloaded-export-hides-scan-after-ocr.md)
- [A reloaded export hid a scan that has a viewer](reloaded-export-hides-scan-with-viewer.md)
- [rename-back-lifts-feeds-suspension](rename-back-lifts-feeds-suspension.md)
- [A rename granted what a catch-up had added only for its walls](rename-granted-a-catch-ups-stand-in.md)
- [A claim that was renamed and wholly rewritten shed its wall](renamed-claim-wholly-rewritten-sheds-wall.md)
- [A scan lost its wall when its folder was renamed](renamed-folder-drops-wall-of-scan.md)
- [A renamed member escaped her group's wall after a restore](renamed-member-escaped-a-wall-after-a-restore.md)
- [An empty subfolder lost its wall in a rename](renamed-parent-drops-subfolder-wall.md)
- [renumbered-claim-without-text-stops-sync](renumbered-claim-without-text-stops-sync.md)
- [Reordered cut export ends pin](reordered-cut-export-ends-pin.md)
- [A reordered export that was cut twice ended a pin](reordered-export-cut-twice-ends-pin.md)
- [A repeat of lost nights walls bystanders](repeat-of-lost-nights-walls-bystanders.md)
- [repeat-of-saved-grant-is-told-nothing-was-done](repeat-of-saved-grant-is-told-nothing-was-done.md)
- [A grant that had ended was called "already so"](repeated-grant-is-called-already-so.md)
- [A repeated SCIM deletion could get 404 from a write that wasn't saved](repeated-scim-delete-trusts-unsaved-write.md)
- [A replaced host acknowledged a revocation that was then lost](replaced-host-acknowledges-lost-revocation.md)
- [A replay shed the wall of a part that a catch-up had withdrawn](replay-sheds-wall-of-part-that-catch-up-withdrew.md)
- [A restore to a time dropped the wall of a place that was left](restore-to-time-drops-wall-of-place-that-was-left.md)
- [A restore dropped a later wall on a feed's new id](restore-to-time-drops-wall-on-new-id.md)
- [A retracted chunk gives its record's wall to the next](retracted-chunk-gives-wall-to-next-record.md)
- [A retracted footer spreads a wall to all later records](retracted-footer-spreads-wall-to-all-later-records.md)
- [A return shed the revocation of text that had been merged in](return-after-merge-sheds-parts-revocation.md)
- [A return to a clean stop skips the gateway that knows better (open)](return-from-sealed-copies-skips-gateway.md)
- [A return to a clean stop from other machines skips a dead gateway (open)](return-to-clean-stop-from-other-machines.md)
- [A return let in a revoked viewer whom the folder got as the document left](return-to-folder-opened-as-it-left.md)
- [A return to a folder that had moved shed a revocation](return-to-moved-origin-sheds-revocation.md)
- [reversed-nesting-blocks-every-sync](reversed-nesting-blocks-every-sync.md)
- [A revocation waited for a date](revocation-waited-for-a-date.md)
- [revocation-waits-behind-every-queued-grant](revocation-waits-behind-every-queued-grant.md)
- [A revocation under a file's old id didn't say that its user still read the file](revoke-under-old-id-hides-remaining-access.md)
- [A broad group's revocation hides a moved file from everybody](revoked-broad-group-hides-moved-file-from-all.md)
- [Revoked documents set the weights of a search](revoked-documents-set-scores.md)
- [revoked-folder-emptied-into-new-one-opens](revoked-folder-emptied-into-new-one-opens.md)
- [revoked-folder-emptied-into-old-open-one-opens](revoked-folder-emptied-into-old-open-one-opens.md)
- [revoked-folder-moved-back-stays-hidden](revoked-folder-moved-back-stays-hidden.md)
- [revoked-key-finishes-scim-write](revoked-key-finishes-scim-write.md)
- [Syncing a `viewer_revoked` row ended that very pin](revoked-row-ends-its-own-pin.md)
- [Revoked user is suspended during move](revoked-user-is-suspended-during-move.md)
- [Rows beside documents waited for the version store](rows-beside-documents-wait-for-version-store.md)
- [A file that was converted beside its original lost its wall](scan-converted-beside-original-sheds-wall.md)
- [A scan that was converted within its claim lost its wall](scan-converted-within-its-claim-sheds-wall.md)
- [scan-resampled-into-new-file-sheds-wall](scan-resampled-into-new-file-sheds-wall.md)
- [A deactivation beside an edit was refused](scim-deactivation-beside-edit-is-refused.md)
- [scim-deleted-groups-grants-pass-on](scim-deleted-groups-grants-pass-on.md)
- [scim-email-filter-wipes](scim-email-filter-wipes.md)
- [scim-former-name-survives-deletion](scim-former-name-survives-deletion.md)
- [scim-group-rename-lifts-revocation](scim-group-rename-lifts-revocation.md)
- [scim-large-addition-starved-by-small-ones](scim-large-addition-starved-by-small-ones.md)
- [scim-large-removal-never-ends](scim-large-removal-never-ends.md)
- [scim-large-removal-starved-by-user-updates](scim-large-removal-starved-by-user-updates.md)
- [scim-latin1-name-misses-leaver](scim-latin1-name-misses-leaver.md)
- [scim-leaver-keeps-other-spelling](scim-leaver-keeps-other-spelling.md)
- [scim-leaver-unknown-after-catch-up](scim-leaver-unknown-after-catch-up.md)
- [scim-leavers-key-reads-as-newcomer](scim-leavers-key-reads-as-newcomer.md)
- [scim-listings-bypass-admission](scim-listings-bypass-admission.md)
- [scim-lookalike-resumes-leaver](scim-lookalike-resumes-leaver.md)
- [scim-names-that-no-rule-can-use](scim-names-that-no-rule-can-use.md)
- [scim-new-group-takes-deleted-groups-grants](scim-new-group-takes-deleted-groups-grants.md)
- [A change of case suspended the feeds' spelling](scim-recased-name-suspends-feeds-spelling.md)
- [scim-removal-refused-on-slow-link](scim-removal-refused-on-slow-link.md)
- [A removal under an interim name was undone](scim-removal-under-interim-name-is-undone.md)
- [scim-renamed-group-nesting-misses-members](scim-renamed-group-nesting-misses-members.md)
- [scim-reused-middle-name-cuts-forwarding](scim-reused-middle-name-cuts-forwarding.md)
- [scim-rfc-details](scim-rfc-details.md)
- [scim-unknown-path-deactivates-nobody](scim-unknown-path-deactivates-nobody.md)
- [scim-valid-removals-refused](scim-valid-removals-refused.md)
- [A second conversion shed its wall](second-conversion-sheds-wall.md)
- [second-feed-ends-membership-pin](second-feed-ends-membership-pin.md)
- [A second import served a file that waited for over 16 walled ones](second-import-serves-file-that-waits-for-walls.md)
- [second-of-two-letters-takes-archived-ones-wall](second-of-two-letters-takes-archived-ones-wall.md)
- [A second return let a revoked viewer in](second-return-passes-folders-new-viewer.md)
- [A second shift with new figures shed walls](second-shift-with-new-figures-sheds-wall.md)
- [After `restore --to`, a SCIM record that changed twice counted as changed in both clusters](second-update-takes-own-scim-record-for-conflict.md)
- [shift-of-very-long-numbered-records-sheds-wall](shift-of-very-long-numbered-records-sheds-wall.md)
- [A shift of walled ids held up revocations](shift-of-walled-ids-blocks-revocations.md)
- [A shift of ids spread one wall to all later ids](shift-spreads-one-wall-to-all-later-ids.md)
- [A short stall let an abandoned write in](short-stall-lets-abandoned-write-in.md)
- [SID history opened what Samba refuses](sid-history-opens-what-samba-refuses.md)
- [A feed named an id that it had skipped, and the document lost its wall](skipped-id-named-later-loses-wall.md)
- [slow-survivor-stops-all-revocations](slow-survivor-stops-all-revocations.md)
- [A sorted search left a typo beside a grant](sorted-search-left-a-typo-beside-a-grant.md)
- [source-other-names-is-not-reserved](source-other-names-is-not-reserved.md)
- [Parts of a long file lost its walls](split-of-long-file-drops-walls.md)
- [A stale file took back text that only grants had closed](stale-file-takes-back-text-closed-by-grants.md)
- [A stale note beside a proof lost a revocation](stale-note-beside-proof-loses-revocation.md)
- [stale-sync-refiles-in-open-folder](stale-sync-refiles-in-open-folder.md)
- [A suspension missed a renamed account](suspension-misses-renamed-account.md)
- [sync-before-import-forgets-revoked-parent](sync-before-import-forgets-revoked-parent.md)
- [sync-before-import-walls-folders-own-team](sync-before-import-walls-folders-own-team.md)
- [sync-fails-every-night-after-temp-leaves](sync-fails-every-night-after-temp-leaves.md)
- [A sync of only revocations was refused](sync-of-only-revocations-is-refused.md)
- [A sync's removal waited for the version store](sync-removal-waits-for-version-store.md)
- [A sync removed a person's grant after a revocation](sync-removes-persons-grant-after-a-revocation.md)
- [sync-says-nobody-sees-visible-documents](sync-says-nobody-sees-visible-documents.md)
- [sync-withdraws-document-that-another-source-has-taken](sync-withdraws-document-that-another-source-has-taken.md)
- [Sync without imported file ends pin](sync-without-imported-file-ends-pin.md)
- [sync-without-source-stops-unrelated-imports](sync-without-source-stops-unrelated-imports.md)
- [A template on another host walled a whole folder](template-on-other-host-walls-whole-folder.md)
- [An import's temporary walls put a late catch-up on hold](temporary-walls-put-catch-up-on-hold.md)
- [The twentieth draft shed its wall](twentieth-draft-renumbered-sheds-wall.md)
- [Two step move leaves revoked folder open](two-step-move-leaves-revoked-folder-open.md)
- [An unchanged sync reopened a merged host](unchanged-sync-reopens-merged-host.md)
- [An open letter that is deleted and restored takes the wall of another that came while it was away](undeleted-letter-takes-wall-of-later-one.md)
- [Undoing a fence lifted a catch-up's hold](undone-hand-over-lifts-hold-of-check-line.md)
- [A file that couldn't be read lost its wall](unread-file-of-a-share-loses-its-wall.md)
- [unreadable-file-outside-closes-the-copy](unreadable-file-outside-closes-the-copy.md)
- [Nothing checked that restrictions were repeated at new places](unrepeated-revocation-is-released.md)
- [A vector that 0.1.2 retracted returned under a new model](upgrade-and-new-model-lift-wordless-retraction.md)
- [upgrade-leaves-middle-group-name-outside-wall](upgrade-leaves-middle-group-name-outside-wall.md)
- [upgrade-leaves-spellings-unlinked](upgrade-leaves-spellings-unlinked.md)
- [upgrade-pins-feeds-suspension-of-spelling](upgrade-pins-feeds-suspension-of-spelling.md)
- [The first permission write after an upgrade could never be saved](upgrade-write-copies-every-wall.md)
- [A sentence that 0.1.1 retracted returned in another spelling](upgraded-retraction-lifted-by-spelling.md)
- [A wall missed a group that was nested from outside the base](wall-misses-group-nested-outside-the-base.md)
- [A wall missed a member from a trusted domain](wall-misses-member-from-trusted-domain.md)
- [wall-on-empty-claim-folder-stops-import](wall-on-empty-claim-folder-stops-import.md)
- [A wall that was repeated by hand didn't reach what had left](wall-repeated-by-hand-is-not-carried.md)
- [wall-stays-behind-between-retracted-ids](wall-stays-behind-between-retracted-ids.md)
- [A walled file's new edition was served](walled-file-with-new-figures-is-served.md)
- [A walls-only file opened when it gained text](walls-only-file-opens-when-it-gains-text.md)
- [walls-only-misses-other-names](walls-only-misses-other-names.md)
- [Chunks behind a walls-only parent emptied a search](walls-only-parent-empties-search.md)
- [A walls-only parent handed a document to a confined key](walls-only-parent-hands-document-to-confined-key.md)
- [A walls-only parent past the limit on depth missed later walls](walls-only-parent-past-the-depth-limit.md)
- [walls-only-row-shows-new-version](walls-only-row-shows-new-version.md)
- [walls-only-row-takes-unknown-names](walls-only-row-takes-unknown-names.md)
- [If a withheld folder is emptied into a small open one, that one's own files are hidden until `picket lift`](withheld-folder-emptied-into-open-one-hides-it.md)
- [year-9999-spelling-lifts-end](year-9999-spelling-lifts-end.md)
- [zeros-are-not-written-again-after-a-failed-sync](zeros-are-not-written-again-after-a-failed-sync.md)

## Feeds and moves

- [act-under-old-clusters-id-misses-split](act-under-old-clusters-id-misses-split.md)
- [audit-changes-blames-folders-for-a-feeds-withdrawal](audit-changes-blames-folders-for-a-feeds-withdrawal.md)
- [bad-row-leaves-moved-document-open](bad-row-leaves-moved-document-open.md)
- [A catch-up from 0.3.0 left a feed's old id open](catch-up-from-old-release-leaves-old-id-open.md)
- [A late catch-up hid the rest of a split for good](catch-up-hides-rest-of-split-for-good.md)
- [catch-up-locks-out-user-renamed-in-both](catch-up-locks-out-user-renamed-in-both.md)
- [After a late catch-up, a folder that a feed had moved from gave no walls when the feed returned](catch-up-takes-feeds-move-for-a-persons.md)
- [After a late catch-up, a folder that a feed had left gave no walls when the feed returned](catch-up-takes-feeds-removal-for-a-persons.md)
- [chain-of-moves-of-a-held-document-never-loads](chain-of-moves-of-a-held-document-never-loads.md)
- [A folder's changes omitted what had moved out](changes-of-folder-omit-what-moved-out.md)
- [A clause that moved between imported folders was served](clause-moved-between-folders-is-served.md)
- [A clause that was cut and pasted shed its restrictions](clause-moved-in-one-night-is-served.md)
- [A closed old edition is served once it is moved into place](closed-old-edition-moved-into-place-is-served.md)
- [A folder key's unchanged feed failed for good once a document had been moved out](confined-feed-fails-after-unconfined-run.md)
- [Beside a foreign id, a confined feed applied no expiry or deletion](confined-feed-skips-deletions-beside-foreign-id.md)
- [A confined key couldn't lower its own folder's level on a moved file](confined-key-cannot-lower-own-level-after-move.md)
- [A confined key's check raced a move](confined-keys-check-races-a-move.md)
- [A countdown spreads a wall night by night](countdown-spreads-wall-night-by-night.md)
- [A formula after two separators was not guarded](csv-formula-after-two-separators.md)
- [A damaged file at an old name hid the move of its predecessor](damaged-successor-hides-move.md)
- [A dated newcomer was purged with the document that had moved from its id](dated-newcomer-is-purged-with-moved-document.md)
- [A dated put on an old id missed the new id](dated-put-on-old-id-misses-new-id.md)
- [A deactivated user read under a composed name](deactivated-user-reads-under-composed-name.md)
- [dead-link-opens-namesake](dead-link-opens-namesake.md)
- [A deleted letter closed the next customer's](deleted-letter-closes-next-customers.md)
- [A deleted old edition closes the current one](deleted-old-edition-closes-current-one.md)
- [deleted-unknown-old-id-retracts-its-successor](deleted-unknown-old-id-retracts-its-successor.md)
- [deletion-in-the-next-batch-retracts-a-renumbered-claim](deletion-in-the-next-batch-retracts-a-renumbered-claim.md)
- [deletion-of-an-old-id-leaves-its-document-served](deletion-of-an-old-id-leaves-its-document-served.md)
- [A draft that was moved over the last edition was hidden](draft-moved-over-old-edition-is-hidden.md)
- [An earlier expiry with the same source_version was dropped](earlier-expiry-of-same-source-version-is-dropped.md)
- [An edit renewed an old id's restrictions](edit-renews-old-ids-restrictions.md)
- [A file that was renamed with an edit shed its revocation at its next move](edited-and-renamed-file-sheds-revocation.md)
- [edited-host-refuses-retraction](edited-host-refuses-retraction.md)
- [An expired claim that moves one place is served](expired-claim-moved-one-place-is-served.md)
- [An expired claim that another cites is served after a repeated move](expired-claim-that-another-cites-is-served.md)
- [An expiry missed a second merge between the same ids](expiry-misses-second-merge.md)
- [A date that came with a corrected word missed the new id](expiry-of-edited-old-id-misses-new-id.md)
- [A date that comes with a corrected name misses the new id](expiry-of-old-id-with-other-name-misses-new-id.md)
- [An expiry with an added note missed the new id](expiry-with-added-note-misses-new-id.md)
- [An expiry that came with new metadata missed the new id](expiry-with-new-metadata-misses-new-id.md)
- [An export forgot that a person had moved a document](export-forgets-move-by-hand.md)
- [An export lost a person's level beneath a feed's](export-lost-the-level-beneath-a-feeds.md)
- [A gateway's fast clock froze a feed's document](fast-gateway-clock-froze-a-document.md)
- [A wrong leader's clock made a release skip lost moves](fast-leader-makes-release-skip-lost-moves.md)
- [A folder's import withdrew a feed's document at a retracted file's id](feed-document-at-retracted-files-id-is-withdrawn.md)
- [feed-history-purges-namesake](feed-history-purges-namesake.md)
- [feed-move-on-old-id-protects-nothing](feed-move-on-old-id-protects-nothing.md)
- [Feed move out of revoked folder is served](feed-move-out-of-revoked-folder-is-served.md)
- [Feed moves folder and lifts its end](feed-moves-folder-and-lifts-its-end.md)
- [After an export and import, a feed postponed a person's end](feed-postpones-exported-hand-end.md)
- [A repeated move brought retracted text](feed-repeats-moved-at-with-retracted-text.md)
- [feed-that-follows-rename-cannot-resume](feed-that-follows-rename-cannot-resume.md)
- [A feed's deletion was recorded as made by hand](feeds-deletion-is-recorded-as-by-hand.md)
- [A feed's expiry on an old id missed the new id](feeds-expiry-on-old-id-misses-new-id.md)
- [feeds-move-keeps-no-superseded-version](feeds-move-keeps-no-superseded-version.md)
- [A feed's passing level erased a folder's kept one](feeds-passing-level-erases-kept-folder-level.md)
- [A feed's withdrawal waited behind its puts](feeds-withdrawal-waited-behind-its-puts.md)
- [A file that is moved by mistake and copied back stays hidden](file-moved-by-mistake-and-copied-back-is-hidden.md)
- [A file that moved during a walk lost its wall](file-moved-during-a-walk-is-served-without-its-wall.md)
- [A file that was renamed to a readable kind lost its wall](file-renamed-to-a-readable-kind-loses-its-wall.md)
- [filed-away-text-served-by-placed-host](filed-away-text-served-by-placed-host.md)
- [A flipped bit in a host's `cluster.json` could still undo a move everywhere](flipped-bit-in-unguarded-cluster-json-spreads.md)
- [folder-import-ends-hand-move](folder-import-ends-hand-move.md)
- [A folder's import withdrew a feed's document](folder-import-withdraws-feeds-document.md)
- [A folder's key locked itself out](folder-key-locks-itself-out.md)
- [A folder key's write in flight outruns a move](folder-keys-write-in-flight-outruns-move.md)
- [A folder that moved to another share lost its wall](folder-moved-to-another-share-loses-its-wall.md)
- [folder-retraction-misses-document-whose-move-failed](folder-retraction-misses-document-whose-move-failed.md)
- [A folder's retraction missed a file that was absent](folder-retraction-misses-file-that-returns.md)
- [A forwarded expiry closed a newcomer midway](forwarded-expiry-closes-newcomer-midway.md)
- [Moved text lost its walls when the permission store went back](going-back-sheds-walls-of-moved-text.md)
- [half-cent-is-rounded-down](half-cent-is-rounded-down.md)
- [hire-in-two-nights-is-walled-from-moved-files](hire-in-two-nights-is-walled-from-moved-files.md)
- [hold-ignores-moved-from](hold-ignores-moved-from.md)
- [A padded highlight split a word and a sum](html-padded-highlight-splits-word-and-sum.md)
- [An id that was loaded after a restore ignored its lost move](id-loaded-here-ignores-lost-move.md)
- [An identifier that starts like a sum was split](identifier-that-starts-like-currency-is-split.md)
- [A kept-out user's search stopped the gateway for all](kept-out-users-search-stops-the-gateway-for-all.md)
- [A lapsed id's new status expired its renewal](lapsed-ids-new-status-expires-renewal.md)
- [A large load judged a move by what had since become of the old place](large-load-judges-move-by-later-place.md)
- [A large put took gigabytes](large-put-takes-gigabytes.md)
- [The last of three drafts shed its restrictions when renamed](last-of-three-drafts-renamed-sheds-all.md)
- [late-catch-up-hold-misses-copy-of-renamed-file](late-catch-up-hold-misses-copy-of-renamed-file.md)
- [late-catch-up-misses-moved-file](late-catch-up-misses-moved-file.md)
- [late-catch-up-misses-renamed-leaver](late-catch-up-misses-renamed-leaver.md)
- [late-catch-up-misses-split-and-copy](late-catch-up-misses-split-and-copy.md)
- [late-clearance-undoes-lowering-of-old-name](late-clearance-undoes-lowering-of-old-name.md)
- [late-copy-ends-forwarding](late-copy-ends-forwarding.md)
- [A late expiry outlasts the feed's postponement](late-expiry-outlasts-feeds-postponement.md)
- [A move was linked to the old id's previous document](late-merge-into-retracted-host-links-wrong-version.md)
- [A late merge replaced a newcomer](late-merge-replaces-newcomer.md)
- [A late move left its old id without a wall](late-move-leaves-old-id-unwalled.md)
- [A late move took the old ids of its id's next document](late-move-takes-wall-of-later-old-id.md)
- [A late move through a reused id missed a retraction](late-move-through-reused-id-misses-retraction.md)
- [A late move undid a later edit](late-move-undid-a-later-edit.md)
- [A late move undoes a revocation on the thing that moves](late-move-undoes-own-revocation.md)
- [A merge that is named late misses a taker of part of the text](late-named-merge-misses-taker-of-part.md)
- [A late newcomer stays hidden](late-newcomer-stays-hidden.md)
- [A late night tied a newcomer to the id's last document](late-night-ties-newcomer-to-last-document.md)
- [A late postponement undid an expiry of the old id](late-postponement-undoes-expiry-of-old-id.md)
- [A late put revived a row that its feed had dropped again](late-put-revived-a-row-that-its-feed-had-dropped-again.md)
- [A late return left an old id open](late-return-leaves-old-id-open.md)
- [A move that was made twice hid the way of a late return](late-return-leaves-old-id-unwalled.md)
- [late-split-ends-its-rest-for-good](late-split-ends-its-rest-for-good.md)
- [late-split-takes-its-newer-rest-out-of-service](late-split-takes-its-newer-rest-out-of-service.md)
- [A late swap left a merged rest unwalled](late-swap-leaves-merged-rest-unwalled.md)
- [A late swap leaves an old id unwalled](late-swap-leaves-old-id-unwalled.md)
- [A later expiry on a retitled old id missed the new id](later-expiry-on-retitled-old-id-misses-new-id.md)
- [A link at the old name hid a move](link-at-old-name-hides-move.md)
- [A lost move closed its old id by the wrong document](lost-move-follows-another-document.md)
- [lowered-clearance-outlives-feed](lowered-clearance-outlives-feed.md)
- [manuals-feed-key-loses-a-move-and-its-retraction](manuals-feed-key-loses-a-move-and-its-retraction.md)
- [Many closed old ids made searches slow](many-closed-old-ids-make-search-slow.md)
- [mended-export-is-stale](mended-export-is-stale.md)
- [A merge into a part that was once split off kept that part's readers](merge-back-into-split-part-keeps-its-readers.md)
- [A merge beside a row that refiled the old id kept the host's readers](merge-beside-refiled-old-id-keeps-hosts-readers.md)
- [A merge of a reused id was linked to its former document](merge-of-reused-id-links-its-former-document.md)
- [Some merges kept the host's readers](merge-that-is-not-named-keeps-hosts-readers.md)
- [A merge and then a split held up retractions](merge-then-split-stalls-retractions.md)
- [A missed newcomer cut off a later merge](missed-newcomer-cuts-later-merge.md)
- [A missed rename undid a later split](missed-rename-undoes-later-split.md)
- [A move advised `picket lift --all` for nothing](move-advises-lift-all-for-nothing.md)
- [A move declared after a retraction left the old id served](move-after-retraction-leaves-old-id-served.md)
- [move-beside-bad-row-counts-held-back-viewers](move-beside-bad-row-counts-held-back-viewers.md)
- [A move beside a down shard hid an innocent title](move-beside-down-shard-hides-innocent-title.md)
- [Move by put sheds wall and level](move-by-put-sheds-wall-and-level.md)
- [move-carries-open-folder](move-carries-open-folder.md)
- [`move` counted on a witness that was stopped with the old side](move-counts-stopped-witness-as-staying.md)
- [`move` took a firewall's refusal for a stopped node](move-takes-reject-for-stopped-node.md)
- [Move through staging folder sheds until](move-through-staging-folder-sheds-until.md)
- [A move to a new folder hid documents for a moment](move-to-new-folder-hides-documents-from-search.md)
- [A moved file that is restored at its old place has its old readers](moved-file-restored-at-old-place-has-old-readers.md)
- [A moved file that is restored has its old readers](moved-file-restored-has-old-readers.md)
- [Moved folders multiplied their departures](moved-folders-multiplied-departures.md)
- [`moved_from` left walls behind](moved-from-drops-walls.md)
- [Naming only a first id brought back a folder that the document had left](moved-from-first-id-takes-left-folder.md)
- [moved-from-merge-opens-host](moved-from-merge-opens-host.md)
- [A document renumbered onto a used id kept its open folder](moved-from-onto-used-id-keeps-open-folder.md)
- [moved-from-two-ids-takes-open-folder](moved-from-two-ids-takes-open-folder.md)
- [A gateway that could not close its trail was moved without a warning](moved-gateway-leaves-trail-open-in-silence.md)
- [Moves from folder with many ends stall store](moves-from-folder-with-many-ends-stall-store.md)
- [A named claim that moved one place shed its wall](named-claim-moved-one-place-sheds-wall.md)
- [new-file-at-withheld-moves-name-is-hidden](new-file-at-withheld-moves-name-is-hidden.md)
- [A new file got the text of a deleted one](new-file-gets-text-of-deleted-file.md)
- [A new footer after a shift chained every id](new-footer-after-shift-chains-every-id.md)
- [A new state, or a recovery, shed the wall of a renamed folder](new-state-sheds-wall-of-renamed-folder.md)
- [A newcomer with a longer address expired the moved policy](newcomer-with-longer-address-expires-moved-policy.md)
- [A newcomer with ", flat 2" expires the moved policy](newcomer-with-lower-case-flat-expires-moved-policy.md)
- [A newcomer's split hid an unrelated old id](newcomers-split-hides-unrelated-old-id.md)
- [Nights that were loaded newest first left an old id open](nights-newest-first-leave-old-id-open.md)
- [A note that brought its own punctuation hid an expiry](note-after-unpunctuated-text-hides-expiry.md)
- [A noted folder's retraction missed a file that a load had moved](noted-folder-retraction-misses-moved-file.md)
- [A noted hold missed a moved document](noted-hold-misses-moved-document.md)
- [An old id that was first loaded with its new id, or after it, was not linked](old-and-new-id-first-loaded-together-are-not-linked.md)
- [An old edition at a file's former name is served](old-edition-at-former-name-is-served.md)
- [An old edition of a file that was cut and renamed is served](old-edition-of-file-cut-and-renamed-is-served.md)
- [An old edition of a file that was moved and redacted is served](old-edition-of-file-moved-and-redacted-is-served.md)
- [An old edition that comes on the day of the move is served](old-edition-on-day-of-move-is-served.md)
- [An old edition under a used name is served](old-edition-under-used-name-is-served.md)
- [An old id that was first loaded with its host closed the host](old-id-first-loaded-with-its-host-closes-the-host.md)
- [An earlier id ignored the rest of a split](old-id-ignores-rest-of-split.md)
- [An earlier id ignored a rest whose line came before the split](old-id-ignores-rest-whose-line-came-first.md)
- [old-id-moved-by-hand-opens-host](old-id-moved-by-hand-opens-host.md)
- [After a restore, a feed's old id that was put again shed its new id's restrictions](old-id-put-again-sheds-new-ids-wall.md)
- [old-id-reaches-the-wrong-file](old-id-reaches-the-wrong-file.md)
- [An older line revived a deleted old id](older-line-revives-deleted-document-that-was-split.md)
- [An older line revived a deleted newcomer](older-line-revives-deleted-newcomer.md)
- [One feed postponed an expiry that another had named](one-feed-postpones-anothers-expiry.md)
- [One night at level 0 undid a person's lowering](one-night-at-level-0-undoes-persons-lowering.md)
- [one-small-request-of-folder-moves-stops-all-revocations](one-small-request-of-folder-moves-stops-all-revocations.md)
- [A moved clause cost another file its footer](outside-retraction-takes-shared-footer.md)
- [overlapping-moves-are-refused-for-a-based-on-never-sent](overlapping-moves-are-refused-for-a-based-on-never-sent.md)
- [A patch of long documents made each running search take hundreds of megabytes](patch-of-long-documents-swamps-gateway.md)
- [A banded print moved a decimal point](pdf-banded-print-moves-decimal-point.md)
- [A plain put of an unchanged date expired a renewal](plain-put-of-unchanged-date-expires-renewal.md)
- [A preview was wrong for old ids](preview-is-wrong-for-old-ids.md)
- [purge-erases-refilled-feed-id](purge-erases-refilled-feed-id.md)
- [A put between two loads shed an old id's retraction](put-between-loads-sheds-old-ids-retraction.md)
- [put-refused-for-expected-version-has-ended-its-old-id](put-refused-for-expected-version-has-ended-its-old-id.md)
- [quoted-advice-merged-into-renumbered-host](quoted-advice-merged-into-renumbered-host.md)
- [Quoted advice of a split file counts as stock](quoted-advice-of-split-file-counts-as-stock.md)
- [A scan's known heir was passed over](recorded-heir-of-scan-is-passed-over.md)
- [refusal-says-nothing-was-done-but-old-id-has-ended](refusal-says-nothing-was-done-but-old-id-has-ended.md)
- [refused-move-leaves-its-grant-on-the-new-id](refused-move-leaves-its-grant-on-the-new-id.md)
- [A refused move was applied when it was repeated](refused-move-was-applied-when-repeated.md)
- [A refused put still carried its move](refused-put-still-carries-its-move.md)
- [`release` held back a later file of a retracted file's name](release-holds-back-later-file-of-that-name.md)
- [`release` held back another part of a split file, and didn't say so](release-holds-back-other-part-of-split-file.md)
- [`release` missed a retracted file that had then been renamed](release-misses-retracted-file-that-was-renamed.md)
- [The release of an edited new id opened its old one](release-of-edited-new-id-opens-old-id.md)
- [The release of a new id opened the old one](release-of-new-id-opens-old-id.md)
- [`release` retracted an earlier file of the same name](release-retracts-earlier-file-of-that-name.md)
- [`release` retracted a file that the lost writes had only renamed](release-retracts-renamed-file.md)
- [`release` served a retracted section from its first file](release-serves-retracted-section-from-its-first-file.md)
- [A release skipped a noted expiry](release-skips-noted-expiry.md)
- [removed-damaged-file-opens-renamed-folder](removed-damaged-file-opens-renamed-folder.md)
- [A rename between two releases served text whose purge was lost](rename-between-releases-serves-purged-text.md)
- [A feed's merge ended a person's move of the document that took the text in](rename-frees-withheld-merge.md)
- [rename-loses-level-beneath](rename-loses-level-beneath.md)
- [rename-refiles-in-open-folder](rename-refiles-in-open-folder.md)
- [rename-undoes-hand-move](rename-undoes-hand-move.md)
- [A renamed and mostly rewritten file lost its restrictions](rename-with-rewrite-drops-restrictions.md)
- [A renamed claim with a rewritten note shed its wall](renamed-claim-with-rewritten-note-sheds-wall.md)
- [A renamed file lost the rows that were like a retracted one](renamed-file-hides-rows-like-retracted-one.md)
- [A renamed folder of copied photos shed its wall](renamed-folder-of-copied-photos-sheds-wall.md)
- [Renamed folder with ends fails import](renamed-folder-with-ends-fails-import.md)
- [A renamed form letter shed its restrictions](renamed-form-letter-sheds-all.md)
- [A renamed giver counted as deleted](renamed-giver-counts-as-deleted.md)
- [renamed-last-row-blocks-feeds-move](renamed-last-row-blocks-feeds-move.md)
- [A renamed picture failed every import with a key for documents alone](renamed-picture-fails-every-import-of-documents-key.md)
- [The rest of a split took the other part's walls when it was renamed](renamed-rest-takes-other-parts-walls.md)
- [A file deleted from a renamed root stayed in service](renamed-root-keeps-deleted-file.md)
- [renumbered-document-stays-in-open-folder](renumbered-document-stays-in-open-folder.md)
- [reopened-claim-stays-expired-unlisted](reopened-claim-stays-expired-unlisted.md)
- [repeat-in-flight-hides-renamed-document-from-everybody](repeat-in-flight-hides-renamed-document-from-everybody.md)
- [The repeat of one lost move hid the next from its old id](repeat-of-first-lost-move-opens-old-id.md)
- [The repeat of a lost split serves a rest that was merged since](repeat-of-split-serves-rest-that-was-merged.md)
- [A repeated split closed its part at a later merge](repeated-move-closes-taker-at-later-merge.md)
- [A repeated move missed text that the newcomer had lost earlier](repeated-move-misses-text-cut-earlier.md)
- [A repeated move shed the newcomer's wall](repeated-move-sheds-newcomers-wall.md)
- [A repeated move takes the newcomer's wall](repeated-move-takes-newcomers-wall.md)
- [repeated-shift-retracts-edit-after-omitted-record](repeated-shift-retracts-edit-after-omitted-record.md)
- [A repeated shift spread a retraction night by night](repeated-shift-spreads-retraction-night-by-night.md)
- [A repeated shift spread walls night by night](repeated-shift-spreads-wall-night-by-night.md)
- [A replay from before a split outlasts a later retraction](replay-before-split-outlasts-later-retraction.md)
- [A line from before a split served a retracted part under the rest's id](replay-before-split-serves-retracted-part.md)
- [After `restore --to` before a swap, a feed's earlier night served a document that had since been closed](replay-of-lost-swap-sheds-later-closing.md)
- [A replayed feed put walled text at a reused id](replayed-feed-puts-walled-text-at-reused-id.md)
- [A restarted gateway opened old ids](restarted-gateway-opens-old-ids.md)
- [A restore to a time served closed text under a feed's old id](restore-to-time-serves-closed-text-under-old-id.md)
- [A restore to a time served closed text under an old id that was reused later](restore-to-time-serves-old-id-that-was-reused.md)
- [A folder's retraction erased a document by its old id](retract-folder-erases-by-old-id.md)
- [A folder's retraction passed over a released old id](retract-folder-passes-over-released-old-id.md)
- [A folder's retraction reached a document that had left it](retract-folder-reaches-document-that-left.md)
- [A retraction by selection went by an old id's metadata](retract-where-erases-by-old-ids-metadata.md)
- [A retracted figure was served at a named neighbour](retracted-figure-at-named-neighbour-is-served.md)
- [A retracted part was served under an id from before the split](retracted-part-is-served-under-id-before-split.md)
- [retracted-text-of-a-feeds-file-returns-after-upgrade](retracted-text-of-a-feeds-file-returns-after-upgrade.md)
- [Retracting a document's old ids stopped all retractions](retracting-a-documents-old-ids-stopped-retractions.md)
- [retraction-misses-moved-from](retraction-misses-moved-from.md)
- [A retraction missed the old id of a released move](retraction-misses-old-id-after-release.md)
- [retraction-of-old-id-misses-merged-text](retraction-of-old-id-misses-merged-text.md)
- [A retraction missed a feed's old ids](retraction-of-renamed-document-leaves-old-id-served.md)
- [retraction-stops-after-1000-moves](retraction-stops-after-1000-moves.md)
- [A restriction under the old cluster's id missed a file that both had moved](retraction-under-lost-id-misses-file.md)
- [retried-merge-serves-text-to-readers-of-the-other-document](retried-merge-serves-text-to-readers-of-the-other-document.md)
- [retried-move-sheds-revocation-made-in-between](retried-move-sheds-revocation-made-in-between.md)
- [Reusing an id after a release opened an earlier one](reuse-after-release-opens-first-id.md)
- [A saved file lost its wall when a folder above was renamed](saved-file-loses-its-wall-when-a-folder-above-is-renamed.md)
- [A scan that is renamed and resampled sheds its wall](scan-renamed-and-resampled-sheds-wall.md)
- [A scan that was renamed and run through OCR shed its wall](scan-renamed-with-ocr-sheds-wall.md)
- [scim-removal-misses-renamed-group](scim-removal-misses-renamed-group.md)
- [scim-rename-back-restores-clearance](scim-rename-back-restores-clearance.md)
- [second-feed-ends-clearance-pin](second-feed-ends-clearance-pin.md)
- [A second note on an old id expired the renewed new one](second-note-on-old-id-expires-renewal.md)
- [A second shift of ids served a retracted document](second-shift-serves-retracted-document.md)
- [The rest of a split takes another part's restrictions for a shared footer](shared-footer-hides-rest-of-split.md)
- [A shared logo gave a new folder another's readers](shared-logo-gives-new-folder-anothers-readers.md)
- [A shift that is named a night late spreads walls](shift-named-a-night-late-spreads-walls.md)
- [A shift over two nights closed an id with a shared footer](shift-over-two-nights-closes-id-with-shared-footer.md)
- [Shifted ids with a new footer were closed](shifted-ids-with-new-footer-are-closed.md)
- [A short sentence that moved over two nights shed its wall](short-sentence-moved-over-two-nights-sheds-wall.md)
- [A short shift past numbered places served a retracted record](short-shift-past-numbered-places-serves-retracted-record.md)
- [An id that `moved_from` skipped passed on no expiry, and closed no host](skipped-id-passes-no-expiry-and-closes-no-host.md)
- [A repeat of a lost move that brought no text ended the guard on its old id](skipped-repeat-of-move-lets-replay-in.md)
- [slow-move-sheds-wall-put-on-its-folder](slow-move-sheds-wall-put-on-its-folder.md)
- [split-before-rename-escapes-retraction](split-before-rename-escapes-retraction.md)
- [A split's feed renewed a lifted wall](split-feed-renews-lifted-wall.md)
- [A split of a third draft shed its restrictions](split-of-third-draft-sheds-all.md)
- [split-over-two-nights-escapes-purge](split-over-two-nights-escapes-purge.md)
- [A stale file brought back another host's text](stale-file-brings-back-other-hosts-text.md)
- [A stale file under a new name serves moved text](stale-file-under-new-name-serves-moved-text.md)
- [A stale file brought back a clause that had moved in two steps](stale-folder-returns-clause-moved-over-two-nights.md)
- [A stopped host was moved unasked, and woke with its witnesses](stopped-host-is-moved-unaffirmed-and-wakes.md)
- [A takeover hid files with decomposed names](takeover-hides-files-with-decomposed-names.md)
- [Text that was cut one night and pasted the next shed its restrictions](text-cut-one-night-and-pasted-the-next.md)
- [A merge by `text_from` took an open folder](text-from-merge-takes-open-folder.md)
- [A feed's third id missed what closed its second](third-id-misses-seconds-restrictions.md)
- [Two ends cancel when file moves](two-ends-cancel-when-file-moves.md)
- [An undated note on an old id made its date expire the renewal](undated-note-on-old-id-makes-same-date-news.md)
- [An undeleted file was hidden because somebody kept a copy](undeleted-file-with-private-copy-is-hidden.md)
- [An undo was skipped once a document had been renamed and renamed back](undo-at-returned-id-is-skipped.md)
- [An unread workbook opened a feed's document](unread-workbook-opens-feeds-document.md)
- [A file that was damaged for one night closed its copy](unreadable-night-closes-the-copy.md)
- [A damaged file hid its folder's rename](unreadable-night-opens-renamed-folder.md)
- [A retracted clause was served from a file that was damaged on the night of its move](unreadable-night-serves-moved-clause.md)
- [The rest of a split that 0.3.0 loaded was withdrawn with the other part](upgrade-forgets-that-rest-of-split-stays.md)
- [An upgrade missed a deactivated user's other form](upgrade-misses-deactivated-users-other-form.md)
- [upgrade-rename-refiles-in-open-folder](upgrade-rename-refiles-in-open-folder.md)
- [Retracting an old id closes a file that took a deleted name under 0.1.2](upgrade-retraction-closes-namesake.md)
- [A retraction missed a split whose record 0.1.2 had overwritten](upgrade-retraction-misses-overwritten-move.md)
- [An upgrade takes the rest of a split for an old id](upgrade-takes-rest-of-split-for-old-id.md)
- [user-renamed-in-both-reported-once](user-renamed-in-both-reported-once.md)
- [A wall missed an old id from before the upgrade](wall-misses-old-id-from-before-upgrade.md)
- [A wall missed an old id that had a line of its own](wall-misses-old-id-that-had-a-line.md)
- [An empty folder lost its wall when it was renamed](wall-on-new-folder-misses-its-rename.md)
- [A wall on a renamed document's new folder missed its old id](wall-on-new-folder-misses-old-id.md)
- [wall-on-old-id-wedges-store](wall-on-old-id-wedges-store.md)
- [A wall on one part closed the rest of a split](wall-on-part-closes-rest-of-split.md)
- [`audit who` missed a renamed file](who-saw-misses-a-renamed-file.md)
- [A Word box that was placed off the page from its column was served](word-box-off-page-from-column-is-served.md)

## Imports and review

- [An email address matched longer ones](address-matches-other-addresses.md)
- [attached-mail-shows-its-bcc](attached-mail-shows-its-bcc.md)
- [attachment-labelled-us-ascii-is-destroyed](attachment-labelled-us-ascii-is-destroyed.md)
- [bad-row-keeps-deleted-and-expired-documents](bad-row-keeps-deleted-and-expired-documents.md)
- [Blurred, collapsed and unfilled text was served](blurred-and-unfilled-text-is-served.md)
- [A merge through an id that was left as a stub kept the last host's readers](chained-merge-through-stub-keeps-last-hosts-readers.md)
- [Two merges in one import kept the last host's readers](chained-merges-in-one-import-keep-last-hosts-readers.md)
- [clause-cut-beside-held-back-edit-is-served](clause-cut-beside-held-back-edit-is-served.md)
- [A confined key confirms a guess at another's file](confined-key-confirms-guess-at-other-files.md)
- [The console said "Kept" of a file that stayed in question](console-says-kept-of-file-in-question.md)
- [A converted file kept its old reading](converted-file-keeps-its-old-reading.md)
- [A restore left the marks that say that all records are upgraded](copied-upgrade-mark-leaves-old-ids-open.md)
- [A copy of a served file is hidden](copy-of-live-sibling-is-hidden.md)
- [A corrected figure before a capital was held back](corrected-figure-before-capital-is-held-back.md)
- [A corrected rate was held back](corrected-rate-is-held-back.md)
- [correction-after-abbreviation-is-held-back](correction-after-abbreviation-is-held-back.md)
- [correction-after-doubtful-stop-is-held-back](correction-after-doubtful-stop-is-held-back.md)
- [correction-after-list-or-hard-space-is-held-back](correction-after-list-or-hard-space-is-held-back.md)
- [correction-after-sign-within-prose-is-held-back](correction-after-sign-within-prose-is-held-back.md)
- [A cut-off sentence was served if it touched the word before](cut-off-sentence-glued-to-a-word-is-served.md)
- [dated-file-names-skip-cut-checks](dated-file-names-skip-cut-checks.md)
- [deleted-copies-make-a-retracted-sentence-a-form](deleted-copies-make-a-retracted-sentence-a-form.md)
- [A draft from before an upgrade is hidden](draft-from-before-upgrade-is-hidden.md)
- [The edition of a file that had returned under 0.3.0 was served](edition-after-upgrade-of-returned-file.md)
- [The edition of a retracted file that had once been absent was served](edition-of-returned-retracted-file-is-served.md)
- [An emptied imported file keeps a rehired user out](emptied-imported-file-keeps-rehire-out.md)
- [An exact copy of a form letter inherited nothing](exact-copy-of-form-letter-drops-all.md)
- [An export never withdrew a row that the API had loaded first](export-never-withdrew-a-row-first-loaded-by-the-api.md)
- [A file that moved during an import lost everything](file-moved-during-import-drops-all.md)
- [A bulk retraction skipped a document in question](folder-retraction-skips-document-in-question.md)
- [footnote-mark-joins-figure-on-slide](footnote-mark-joins-figure-on-slide.md)
- [A form from an older template is closed](form-from-older-template-is-closed.md)
- [A form whose placeholder was replaced is hidden](form-with-filled-placeholder-is-hidden.md)
- [A fourth draft served a retracted clause](fourth-draft-serves-retracted-clause.md)
- [A garbled closing quotation mark freed a retracted sentence](garbled-closing-quote-frees-retracted-sentence.md)
- [greater-than-sign-is-taken-for-quotation](greater-than-sign-is-taken-for-quotation.md)
- [One file that a person moved stopped a folder key's imports](hand-move-stops-folder-keys-import.md)
- [A pale "not" took only part of its sentence](hidden-not-leaves-rest-after-abbreviation.md)
- [A picture over 100 pixels wide left no gap in its sentence](html-wide-picture-in-sentence-leaves-no-gap.md)
- [A gateway whose disk hung answered no retraction](hung-gateway-disk-stops-retractions.md)
- [A first parent shed an imported `viewer_until`](imported-lone-end-is-shed-by-first-parent.md)
- [importing-feed-cannot-place-guessed-file](importing-feed-cannot-place-guessed-file.md)
- [interrupted-import-hides-for-good](interrupted-import-hides-for-good.md)
- [An interrupted import served a retracted file's new edition, if some of its text had moved too](interrupted-import-serves-edition-beside-moved-text.md)
- [An interrupted import served what had replaced a retracted file](interrupted-import-serves-edition-of-retracted-file.md)
- [An interrupted import shed a hold](interrupted-import-sheds-hold.md)
- [killed-import-sheds-folders-wall-at-next-plain-line](killed-import-sheds-folders-wall-at-next-plain-line.md)
- [A large question could not be released](large-question-cannot-be-released.md)
- [large-retraction-never-marked](large-retraction-never-marked.md)
- [A late put served a deleted file](late-import-serves-deleted-file.md)
- [A merge that was named late closed a taker with the same footer](late-named-merge-closes-taker-with-same-footer.md)
- [A late put served a singly imported file that had been emptied](late-put-serves-emptied-single-file.md)
- [A late withdrawal removed a file that had returned](late-withdrawal-removes-returned-file.md)
- [Later files waited beside one that waited](later-files-wait-beside-one-that-waits.md)
- [later-import-revives-overtaken-import](later-import-revives-overtaken-import.md)
- [Letters that quoted a retracted manual stopped every import](letters-that-quote-a-retracted-manual-stop-every-import.md)
- [load-beside-fingerprinting-serves-retracted-value](load-beside-fingerprinting-serves-retracted-value.md)
- [Each load in a recovery stalled for half a minute](load-in-recovery-stalls-half-a-minute.md)
- [A renamed and purged file returned if its trace was lost](lost-trace-lets-purged-file-return.md)
- [mentioned-title-is-withheld-after-its-heading-changes](mentioned-title-is-withheld-after-its-heading-changes.md)
- [A merge of over 100 files dropped retractions](merge-of-many-drops-retraction.md)
- [Merges imported in reverse kept the last host's readers](merges-imported-in-reverse-keep-last-hosts-readers.md)
- [moved-sentence-without-space-after-mr-sheds-wall](moved-sentence-without-space-after-mr-sheds-wall.md)
- [much-retracted-document-serves-retracted-value](much-retracted-document-serves-retracted-value.md)
- [name-refilled-in-one-import](name-refilled-in-one-import.md)
- [An unrelated namesake was born expired](namesake-is-born-expired.md)
- [A namesake's letter took a retraction](namesakes-letter-takes-retraction.md)
- [The next letter of a series takes the wall or retraction of one that was deleted some imports earlier](next-letter-takes-restrictions-of-one-deleted-earlier.md)
- [A note without a full stop hid an expiry](note-without-full-stop-hides-expiry.md)
- [A numbered reference linked strangers](numbered-reference-links-strangers.md)
- [numbered-sentence-purges-history](numbered-sentence-purges-history.md)
- [An old edition beside an annotated copy passes for a form](old-edition-beside-annotated-copy-passes-for-form.md)
- [An old edition of a redacted file is served](old-edition-of-redacted-file-is-served.md)
- [An old edition with one other word is served](old-edition-with-one-other-word-is-served.md)
- [old-edition-with-todays-date-is-served](old-edition-with-todays-date-is-served.md)
- [Retracted old letters hid new ones](oldest-letters-retracted-hide-new-ones.md)
- [One name stopped the import of a folder](one-file-name-stops-folder-import.md)
- [One file stopped an import](one-readable-file-stops-the-import.md)
- [one-retracted-mail-blanks-every-later-mail-with-its-standard-subject](one-retracted-mail-blanks-every-later-mail-with-its-standard-subject.md)
- [One retracted thread made the review take minutes](one-retracted-thread-makes-review-take-minutes.md)
- [One retraction hid every new letter on a share](one-retraction-hides-every-new-letter.md)
- [An overlapping import failed a slow one](overlapping-import-fails-slow-import.md)
- [An overtaken import lifted an expiry](overtaken-import-lifts-expiry.md)
- [overtaken-import-still-grants](overtaken-import-still-grants.md)
- [A part that was copied first and deleted later was served](part-of-retracted-file-is-served.md)
- [A patch beside an import kept a deleted file served](patch-beside-import-keeps-deleted-file-served.md)
- [Legible sentences of a PDF were left out](pdf-plain-sentences-are-doubted.md)
- [A redaction scrambled its sentence](pdf-redaction-scrambles-sentence.md)
- [Struck words scrambled their sentence](pdf-struck-words-scramble-sentence.md)
- [Photos of one name stopped every import](photos-of-one-name-stop-imports.md)
- [Policies from a clause library were imported slowly](policies-from-clause-library-import-slowly.md)
- [A few private copies made a secret count as a footer](private-copies-make-a-secret-common.md)
- [Quoted advice counted as a stock sentence](quoted-advice-counts-as-stock-sentence.md)
- [quoted-figure-becomes-greater-than](quoted-figure-becomes-greater-than.md)
- [A recovery served a copy of retracted text](recovery-served-a-copy-of-retracted-text.md)
- [A source_version kept --reinstate from working](reinstate-ignored-with-source-version.md)
- [reinstated-file-is-retracted-again](reinstated-file-is-retracted-again.md)
- [A release covered what its reviewer never saw](release-covers-what-was-not-shown.md)
- [`release` held back later edits though a retraction had been repeated](release-holds-back-edits-after-repeated-retraction.md)
- [A folder's release opened files that nobody was shown](release-of-folder-opens-unlisted-files.md)
- [A release served a whole retracted sentence](release-serves-retracted-sentence-between-doubtful-stops.md)
- [`release` took one repeat for all the retractions of a document](release-takes-one-repeat-for-all-retractions.md)
- [A retracted remark returned beside a long label](remark-beside-long-label-returns.md)
- [A retraction that was repeated on erased content stopped imports](repeated-chunk-retraction-stops-imports.md)
- [repeated-import-brings-back-deleted-row](repeated-import-brings-back-deleted-row.md)
- [reply-before-finalize-serves-subject-that-the-release-retracted](reply-before-finalize-serves-subject-that-the-release-retracted.md)
- [A reply served a short retracted subject](reply-serves-short-retracted-subject.md)
- [A reply served a subject that was retracted before the upgrade](reply-serves-subject-retracted-before-the-upgrade.md)
- [A retraction by condition missed a file that returned](retract-where-misses-file-that-returns.md)
- [A retracted clause that was cut beside an edit was served elsewhere](retracted-clause-cut-beside-an-edit-is-served.md)
- [retracted-figure-returns-in-changed-row](retracted-figure-returns-in-changed-row.md)
- [Retracted form letters stalled every import](retracted-form-letters-stall-every-import.md)
- [A retracted remark returned beside an edit](retracted-remark-returns-beside-an-edit.md)
- [retracted-sentence-returns-before-abbreviation](retracted-sentence-returns-before-abbreviation.md)
- [retracted-sentence-returns-before-no-break-space](retracted-sentence-returns-before-no-break-space.md)
- [retracted-sentence-returns-before-touching-street](retracted-sentence-returns-before-touching-street.md)
- [retracted-sentence-returns-below-a-greeting](retracted-sentence-returns-below-a-greeting.md)
- [retracted-sentence-returns-in-latin1-reply](retracted-sentence-returns-in-latin1-reply.md)
- [retracted-sentence-returns-in-rewrapped-reply](retracted-sentence-returns-in-rewrapped-reply.md)
- [A retracted sentence returned past two caps](retracted-sentence-returns-past-caps.md)
- [retracted-sentence-returns-with-its-link-rewritten](retracted-sentence-returns-with-its-link-rewritten.md)
- [retracted-sentence-returns-with-its-link-spelt-out](retracted-sentence-returns-with-its-link-spelt-out.md)
- [A retracted sentence returned without the footnote on its small number](retracted-sentence-returns-without-footnote-on-small-number.md)
- [retracted-table-cell-is-served-again](retracted-table-cell-is-served-again.md)
- [retracted-table-spins-gateways](retracted-table-spins-gateways.md)
- [retracted-workbook-is-served-when-mailed-twice](retracted-workbook-is-served-when-mailed-twice.md)
- [A retraction in a large document slowed every search](retraction-in-large-document-slows-every-search.md)
- [A retraction of release 0.1.0 hides a new file of the same length](retraction-of-010-hides-new-file-of-same-length.md)
- [retried-import-of-merge-serves-text-to-later-reader](retried-import-of-merge-serves-text-to-later-reader.md)
- [A file that came back stopped every import](returning-file-blocks-every-import.md)
- [Merges in reverse kept the last host's readers if one was named late](reversed-merges-named-late-keep-readers.md)
- [Merges in reverse missed a retraction if one was named late](reversed-merges-named-late-miss-retraction.md)
- [Merges in reverse kept the last host's readers after an edit](reversed-merges-with-edit-between-keep-readers.md)
- [Answers in review were missing from the history](review-answers-are-missing-from-the-history.md)
- [Several answers stopped midway](review-stops-midway.md)
- [rows-are-slow-to-import-after-a-retraction](rows-are-slow-to-import-after-a-retraction.md)
- [The same file in two shares kept serving](same-file-in-two-shares-keeps-serving.md)
- [The second form on the day of a rewording is hidden](second-form-on-day-of-rewording-is-hidden.md)
- [A second import served a file that waited for an answer](second-import-serves-file-that-waits.md)
- [A sentence that was added to a retracted file was served](sentence-added-to-retracted-file-is-served.md)
- [A sentence that a retracted file gained as it was renamed was served](sentence-added-with-rename-is-served.md)
- [sentence-below-a-greeting-returns-inside-another](sentence-below-a-greeting-returns-inside-another.md)
- [A shift with a footer closed the document after a retracted one](shift-with-footer-after-retracted-id-closes-next.md)
- [A short retracted cell returned](short-retracted-cell-returns.md)
- [short-retracted-sentence-in-metadata](short-retracted-sentence-in-metadata.md)
- [short-value-served-after-slow-retraction](short-value-served-after-slow-retraction.md)
- [stale-import-serves-superseded-text](stale-import-serves-superseded-text.md)
- [A stock sentence closed a renumbered claim](stock-sentence-closes-renumbered-claim.md)
- [stock-sentence-retracts-innocent-letter](stock-sentence-retracts-innocent-letter.md)
- [Text that crossed roots stopped a confined import](text-across-roots-stops-confined-import.md)
- [text-file-is-taken-for-permissions](text-file-is-taken-for-permissions.md)
- [Two renumberings in one import served retracted text](two-renumberings-in-one-import-serve-retracted-text.md)
- [An unchecked value made a right guess partial](unchecked-value-makes-right-guess-partial.md)
- [undone-edit-stops-nightly-import](undone-edit-stops-nightly-import.md)
- [An import that didn't put a reworded file shed its retraction or expiry](unfinished-import-sheds-retraction-or-expiry.md)
- [A file that was damaged for one night blocked every later import](unreadable-night-blocks-every-import.md)
- [unreadable-subfolder-stops-every-import](unreadable-subfolder-stops-every-import.md)
- [Text of a long file that was deleted under 0.1.2 returns without its walls](upgrade-forgets-deleted-files-sentences.md)
- [Retracting a held file that 0.1.2 had deleted freed its text](upgrade-forgets-held-file-that-is-retracted.md)
- [upgrade-holds-back-new-text-of-corrected-document](upgrade-holds-back-new-text-of-corrected-document.md)
- [The upgrade held back plain prose](upgrade-holds-back-plain-prose.md)
- [A retraction that 0.1.1 forgot stayed forgotten](upgrade-keeps-forgotten-retraction.md)
- [A plain put brought back a cell that 0.1.2 retracted](upgrade-put-serves-retracted-cell-as-prose.md)
- [After the upgrade, innocent puts were refused](upgrade-refuses-innocent-puts.md)
- [The remark of a long row that 0.1.2 retracted returned as prose](upgrade-serves-remark-of-long-row-as-prose.md)
- [A cell that 0.1.2 retracted returned as a sentence, or by a put](upgrade-serves-retracted-cell-as-sentence.md)
- [A cell that 0.1.2 retracted was served after the upgrade](upgrade-serves-retracted-cell.md)
- [A sentence that 0.1.1 retracted returned respelt](upgrade-serves-retracted-sentence-respelt.md)
- [upgrade-serves-retracted-sentence-with-four-footnotes](upgrade-serves-retracted-sentence-with-four-footnotes.md)
- [A withheld excerpt returned](withheld-excerpt-returns.md)
- [withheld-title-served-as-metadata](withheld-title-served-as-metadata.md)
- [withheld-title-served-in-url](withheld-title-served-in-url.md)
- [A tracked join in Word could cut a term](word-join-cuts-a-term.md)
- [Word text that was squeezed flat or thin was served](word-squeezed-text-is-served.md)
- [Transparent letters, and those that a table's style strikes out, were served](word-transparent-text-is-served.md)

## Reading files

- [Dark grey text under a black highlighter was served](black-highlight-on-dark-grey-is-served.md)
- [Bootstrap's tables were left out](bootstrap-tables-are-left-out.md)
- [A scan's PDF got no wall unless it came later, with its text](conversion-that-is-not-new-with-text-is-no-heir.md)
- [Covered text was served](covered-text-is-served.md)
- [Covered text was still served](covered-text-is-still-served.md)
- [Decorated files were refused](decorated-files-are-refused.md)
- [A digest served its messages' Bcc and hidden HTML](digest-serves-bcc-and-hidden-html.md)
- [A bound control served its old value](docx-bound-control-serves-old-value.md)
- [A bound date of the same day was left out](docx-bound-date-of-same-day-is-left-out.md)
- [A bound tick or date served its old value](docx-bound-tick-serves-old-value.md)
- [A flat row was served](docx-flat-row-is-served.md)
- [Paragraphs that a tracked change had joined had their number in the middle](docx-joined-clause-has-number-in-its-middle.md)
- [Pale grey on the grey highlighter was served](docx-pale-grey-on-grey-highlighter-is-served.md)
- [docx-set-and-ask-fields-are-served](docx-set-and-ask-fields-are-served.md)
- [Text in its highlighter's colour was served](docx-text-in-highlighters-colour-is-served.md)
- [grouped-shape-beside-slide-is-served](grouped-shape-beside-slide-is-served.md)
- [A badge with a symbol hides the line beside it](html-badge-with-symbol-hides-text.md)
- [Text under a shadow without a colour was served](html-bar-of-colourless-shadow-is-served.md)
- [A `<base>` hid the sheet beside its page](html-base-loses-sheet-beside-page.md)
- [A page's `<base>` was ignored](html-base-reads-wrong-sheet.md)
- [Black on black was served](html-black-on-black-is-served.md)
- [A black row over a shaded column was served](html-black-row-over-shaded-column-is-served.md)
- [Bootstrap's dark tables, shadow roots, and text under styles without effect were left out](html-bootstrap-dark-table-is-dropped.md)
- [Text under a bar of its own colour was served](html-currentcolor-bar-is-served.md)
- [Floated numbers fused](html-floated-numbers-fuse.md)
- [Text beside a grey badge was left out](html-grey-badge-hides-its-text.md)
- [Text under a grey bar or in a black column was served](html-grey-bar-or-black-column-is-served.md)
- [HTML that newer styles hide was served](html-hidden-by-newer-styles-is-served.md)
- [Shut accordions, drawers and the backs of cards were served](html-hidden-by-ordinary-styles-is-served.md)
- [html-hidden-text-is-served](html-hidden-text-is-served.md)
- [html-nudged-redacted-bar-passes-for-badge](html-nudged-redacted-bar-passes-for-badge.md)
- [Numbers that a margin parts fused](html-numbers-parted-by-margin-fuse.md)
- [A page's rule cut a word out of a shadow root](html-page-style-hides-word-in-shadow-root.md)
- [Symbols set by a style were misread](html-symbols-by-style-are-misread.md)
- [Text beside a sidebar that a gradient draws is left out](html-text-beside-gradients-sidebar-is-dropped.md)
- [A child of a shadow host that fits no slot was served](html-unslotted-child-is-served.md)
- [Words in an ignored Parquet column ended nothing](ignored-parquet-words-end-nothing.md)
- [Struck text was served from indented Markdown](indented-markdown-serves-struck-text.md)
- [mail-with-long-line-is-called-damaged](mail-with-long-line-is-called-damaged.md)
- [Markdown served struck and hidden text](markdown-hidden-and-struck-text-is-served.md)
- [Markdown prose was cut](markdown-prose-is-cut.md)
- [Markdown served a picture's bytes as text](markdown-serves-base64-pictures.md)
- [Markdown was cut in silence](markdown-shown-text-is-silently-cut.md)
- [A tilde undid a strike](markdown-struck-text-with-tilde-is-served.md)
- [Struck text that starts with a tilde was served after a word](markdown-struck-tilde-after-word-is-served.md)
- [A Markdown table was cut within a row](markdown-table-is-cut-within-a-row.md)
- [masked-result-of-formula-is-served](masked-result-of-formula-is-served.md)
- [A moved clause shed its restrictions with its footnote](moved-clause-with-footnote-sheds-restrictions.md)
- [DuckDB's version 2 files with large unsigned ids were refused](parquet-duckdb-unsigned.md)
- [16-bit floats were refused as metadata](parquet-half-floats.md)
- [An end in a Parquet column of decimals was ignored](parquet-ignored-decimal-end-is-dropped.md)
- [A map whose only value is null failed an import](parquet-lone-null-in-map-is-refused.md)
- [A long note hid a document's end](parquet-long-note-hides-end-date.md)
- [Parquet's months and durations were stored as bare integers](parquet-month-becomes-a-count.md)
- [Of two Parquet columns with one name, the last won](parquet-repeated-column-last-wins.md)
- [A partitioned Parquet export lost its expiry](partitioned-parquet-lost-its-expiry.md)
- [Arabic words in a PDF were stored backwards](pdf-arabic-words-are-reversed.md)
- [A black box on a scan hid nothing](pdf-black-box-on-ocr-scan-is-served.md)
- [Close cells of a PDF's table ran together](pdf-close-cells-run-together.md)
- [A corrected amount lost digits](pdf-corrected-amount-loses-digits.md)
- [A label over a line was taken for struck out](pdf-label-over-a-line-is-dropped.md)
- [A long PDF page lost words](pdf-long-page-drops-words.md)
- [A merged cell in a PDF's table fused the rows beside it](pdf-merged-cell-fuses-rows.md)
- [A narrow black box hid nothing](pdf-narrow-black-box-is-served.md)
- [A pink line through large type struck nothing out](pdf-pale-strike-is-taken-for-marker.md)
- [A printed radio button's dot, and a word printed as a picture, vanished](pdf-radio-answer-and-pictured-word-vanish.md)
- [A raised digit of full size joined its number](pdf-raised-digit-joins-its-number.md)
- [Red on green was dropped](pdf-red-on-green-is-dropped.md)
- [Brackets in a PDF's right-to-left text were mirrored](pdf-right-to-left-brackets-are-mirrored.md)
- [Two rows in one frame of a PDF were served as one](pdf-rows-in-one-frame-are-fused.md)
- [A slanting line struck out only part of a clause](pdf-slanted-strike-serves-part-of-clause.md)
- [A PDF's spaced letters were served one by one](pdf-spaced-letters.md)
- [pdf-struck-clause-is-served](pdf-struck-clause-is-served.md)
- [The cells beside a struck column fused](pdf-struck-column-fuses-its-neighbours.md)
- [A table that was drawn upwards lost its empty cells](pdf-table-drawn-upwards.md)
- [A table's columns shifted on its next page](pdf-table-shifts-columns-on-next-page.md)
- [A header over two columns of a PDF's table made them one](pdf-two-level-header-merges-columns.md)
- [White digits and a false ActualText were served](pdf-unseen-text-is-served.md)
- [A narrow yellow marker struck a clause out](pdf-yellow-marker-drops-clause.md)
- [renumbered-footnote-lifts-retraction](renumbered-footnote-lifts-retraction.md)
- [retracted-cell-returns-in-csv-or-html-row](retracted-cell-returns-in-csv-or-html-row.md)
- [retracted-paragraph-returns-under-new-heading](retracted-paragraph-returns-under-new-heading.md)
- [A raised footnote lifted a retraction](sup-footnote-lifts-retraction.md)
- [Text was served from behind a tall picture, and from under a distant box](text-behind-tall-picture-is-served.md)
- [Text in a dark frame was left out](text-in-dark-frame-is-left-out.md)
- [Text in a box off the page, or in a cell that is merged away, was served](word-box-off-the-page-is-served.md)
- [A tracked deletion over a paragraph's end split a word](word-deletion-across-paragraphs-splits-word.md)
- [An empty element swallowed text](xhtml-empty-element-swallows-text.md)

## Search by words

- [A test raced the comparison of titles](a-test-raced-the-comparison-of-titles.md)
- [A Chinese synonym had "no word"](chinese-synonym-has-no-word.md)
- [A common grade had a search refused](common-grade-is-refused.md)
- [Filters were ignored or replaced](console-filters-ignored.md)
- [Old results stood under new filters](console-old-search-under-new-filters.md)
- [A count included documents that the filter excludes](count-included-documents-that-the-filter-excludes.md)
- [Damaged postings were searched until a restart](damaged-postings-go-unnoticed.md)
- [An excluded number came first](excluded-number-comes-first.md)
- [Expired documents slowed every search by words](expired-documents-slow-every-search-by-words.md)
- [A facet was said to be partial beside puts](facet-is-partial-beside-puts.md)
- [A facet on long lists exhausted the gateway](facet-on-long-lists-exhausts-gateway.md)
- [A few words of a deleted file shed its wall](few-words-of-deleted-file-shed-wall.md)
- [A filter missed a document whose fingerprints were owed](filter-misses-document-in-debt.md)
- [The first search by words started the warm-up](first-search-by-words-starts-the-warm-up.md)
- [Garbled or truncated postings ended the node](garbled-postings-crash-the-node.md)
- [A hidden code took a result from a prefix](hidden-code-took-a-result-from-a-prefix.md)
- [Hidden documents decide a refusal for cost](hidden-document-decides-refusal-for-cost.md)
- [Initials miss their other spelling](initials-miss-their-other-spelling.md)
- [A key ignored the sign of a number](key-ignores-sign-of-number.md)
- [Search missed a sum after its code, and a date before its time](keyword-misses-glued-sum-and-date.md)
- [Sums, lists and twice-broken phrases were missed](keyword-search-misses-numbers-and-phrases.md)
- [last-releases-command-leaves-dropped-rows-unfenced](last-releases-command-leaves-dropped-rows-unfenced.md)
- [A late write of synonyms undid a later one](late-synonyms-undo-later-write.md)
- [A later page named a correction that was hidden by then](later-page-names-hidden-correction.md)
- [A long corrected query left a second typo](long-corrected-query-left-a-second-typo.md)
- [A long identifier was missed in a file's name](long-identifier-is-missed-in-file-name.md)
- [A long query dropped short identifiers](long-query-drops-identifier.md)
- [A minus before a grade excluded nothing](minus-grade-is-not-excluded.md)
- [negative-figure-loses-its-sign](negative-figure-loses-its-sign.md)
- [An operator between brackets became a phrase](operator-between-brackets-becomes-phrase.md)
- [A search that corrects a typo misses what a patch makes match](patch-during-correction-is-missed.md)
- [A search misses what a patch makes match while it runs](patch-during-search-is-missed.md)
- [A prefix made a phrase optional](prefix-makes-phrase-optional.md)
- [A prefix missed a word with a digit](prefix-misses-word-with-digit.md)
- [A price in a row of prices was missed](price-in-row-of-prices-is-missed.md)
- [A query with a glued currency misses its sum](query-with-glued-currency-misses-sum.md)
- [A query with a glued sum misses another case](query-with-glued-sum-misses-other-case.md)
- [A query with a table of prices was refused](query-with-table-of-decimals-is-refused.md)
- [A quoted cell was split into synonyms](quoted-cell-splits-into-synonyms.md)
- [quoted-snippet-is-served-in-metadata](quoted-snippet-is-served-in-metadata.md)
- [A quoted value matched across a list's items](quoted-value-matches-across-list-items.md)
- [Postings that were made again lacked a chunk](remade-postings-lose-a-chunk.md)
- [A restart after postings were made again hid live chunks](restart-after-remade-postings-hides-live-chunks.md)
- [A condition took withheld values for absent](retract-where-takes-unchecked-values-for-absent.md)
- [retracted-promise-of-cover-passes-for-stub](retracted-promise-of-cover-passes-for-stub.md)
- [Retracted words stayed in metadata](retracted-words-stay-in-metadata.md)
- [The retriever dropped a filter, and hid `partial`](retriever-drops-filter-and-partial.md)
- [scim-dropped-filter-lists-everyone](scim-dropped-filter-lists-everyone.md)
- [scim-filter-takes-gigabytes](scim-filter-takes-gigabytes.md)
- [A search before the scrub missed matches](search-before-scrub-misses-matches.md)
- [A second shift past fixed words served a retracted record](second-shift-past-fixed-words-serves-retracted-record.md)
- [short-snippet-is-served-in-metadata](short-snippet-is-served-in-metadata.md)
- [A sorted search keeps a worse chunk beside a patch](sorted-patch-keeps-worse-chunk.md)
- [A star in a phrase was dropped in silence](star-in-phrase-is-dropped-silently.md)
- [A stop word beside OR emptied a search](stop-word-beside-or-empties-search.md)
- [A synonym missed initials with dots](synonym-misses-initials-with-dots.md)
- [A synonym that is a code lost documents](synonym-that-is-a-code-loses-documents.md)
- [A synonym that was typed elsewhere was dropped](synonym-typed-elsewhere-is-dropped.md)
- [A total lacks a result that was put and patched during the search](total-lacks-patched-result.md)
- [A cell of two words hid its category](two-word-cell-hides-category.md)
- [A cell of two words returned in its own row](two-word-cell-returns-in-row-with-same-first-cell.md)
- [The word as typed counted only in short queries](typed-form-counts-only-in-short-queries.md)
- [A typo stayed after a correction was withdrawn](typo-stayed-after-a-correction-was-withdrawn.md)
- [An unrelated row of the same category was held back](unrelated-row-of-same-category-is-held-back.md)
- [During an upgrade, searches dropped chunks with a glued label](upgrade-drops-chunks-with-glued-label.md)
- [A withheld name crowds out another](withheld-name-crowds-out-another.md)
- [Words missed what runs together](words-miss-what-runs-together.md)
- [Numbers and addresses took a wrong meaning from what stood beside them](words-take-a-meaning-from-their-neighbors.md)

## Vectors and embedding

- [A user who sees a few huge documents had too low a recall](aimed-scans-miss-huge-documents.md)
- [A change of model under one name embedded nothing](change-of-model-under-one-name-embedded-nothing.md)
- [A damaged record of the embedding stopped a node](damaged-embedding-record-stops-node.md)
- [A dead connection kept the embedding endpoint away](dead-connection-keeps-embedding-endpoint-away.md)
- [The key couldn't go in `api-key`](embed-azure-key-header.md)
- [A batch wasn't halved if its limit was worded in an unknown way](embed-batch-limit-wording.md)
- [`init` gave a model 64 dimensions in silence](embed-default-dimensions.md)
- [Under a quota, an import paid for the same vectors without end](embed-quota-livelock.md)
- [With a slow service, every import failed](embed-slow-service.md)
- [A throttle was taken for a text that is too long](embed-throttle-taken-for-size.md)
- [expiry-waits-for-embedding-quota](expiry-waits-for-embedding-quota.md)
- [Hybrid search gave up among many matches](hybrid-gives-up-on-many-matches.md)
- [Chunks just under `min_similarity` hid hybrid matches](hybrid-near-miss-hides-matches.md)
- [A hybrid search without words ignored its vector](hybrid-without-words-ignores-the-vector.md)
- [The helpers of a wide search shared an unguarded memo](limited-folder-memo-is-shared.md)
- [Searches of long vectors missed rare topics](long-vectors-miss-rare-topics.md)
- [A merge copied damaged long vectors under good checksums](merge-vouches-for-damaged-vectors.md)
- [After a change of model, a feed couldn't bring its vectors](model-change-skips-vectors-of-versioned-feed.md)
- [Purges kept damaged vectors from being made again](purges-keep-damaged-vectors-unmended.md)
- [A recovery as written dropped the embedding model](recovery-as-written-drops-embedding-model.md)
- [refused-put-sends-retracted-text](refused-put-sends-retracted-text.md)
- [A repeated load replaced its documents with copies that had no vectors](repeated-load-erases-vectors.md)
- [Searches of 64 dimensions missed rare topics](short-vectors-miss-rare-topics.md)
- [A put that waited for slow vectors was copied, and never ended](slow-put-is-embedded-many-times.md)
- [Unchanged loads starved a slow put](unchanged-loads-starve-slow-put.md)
- [A vector that 0.1.2 retracted was served after a change of model](upgrade-serves-retracted-vector.md)

## The index and its content

- [A save is taken for damage](a-save-is-taken-for-damage.md)
- [all-chunks-retracted-keeps-title](all-chunks-retracted-keeps-title.md)
- [A bad sector in the newest content file stopped every start](bad-sector-stopped-every-start.md)
- [Bare numbers in `where` and in lists were rounded](bare-numbers-are-rounded.md)
- [catch-up-ignores-found-index-disk](catch-up-ignores-found-index-disk.md)
- [A change during a shard's search dropped a result](change-during-search-drops-result.md)
- [A sorted search lacked a document whose chunk had just been retracted](chunk-retraction-drops-document-from-sort.md)
- [A chunk's retraction hid the document's other chunks for a moment](chunk-retraction-hides-other-chunks-from-search.md)
- [Retracted text in a chunk's metadata is not erased](chunks-metadata-keeps-retracted-text-on-disk.md)
- [A cleared title made searches wait for a lagging shard](cleared-title-waits-for-a-lagging-shard.md)
- [Closings stopped while a shard was away](closings-stop-while-a-shard-is-away.md)
- [A correction beside a down shard served an excerpt](correction-beside-down-shard-serves-excerpt.md)
- [A small count is refused beside a large patch](count-refused-beside-large-patch.md)
- [A crash during an erasure hid live chunks from words](crash-while-erasing-hides-live-chunks-from-words.md)
- [Damage during a merge or an erasure crashed the node](damage-during-a-merge-crashes-node.md)
- [An answer without an index of 0 was refused](embed-index-zero-omitted.md)
- [A failed erasure saved a segment again from its damaged file](failed-erase-saves-damage.md)
- [A full disk of small documents was never reclaimed](full-disk-of-small-documents-is-never-reclaimed.md)
- [A full index disk was never reclaimed](full-index-disk-is-never-reclaimed.md)
- [A gateway kept memory after names had gone](gateway-keeps-memory-of-dead-names.md)
- [Text held back for a debt stayed so](held-for-a-debt-stays-held.md)
- [A hold said that an erased version was kept](hold-hides-erased-version.md)
- [One shard's hung disk stopped the verdicts on all](hung-disk-of-one-shard-stops-verdicts-on-all.md)
- [An index node with a hung disk passed status](hung-index-disk-passes-status.md)
- [One hung index disk stopped all puts of a key](hung-index-disk-stops-all-puts-of-a-key.md)
- [A hex dump filled the memory, and held up its shard](identifier-chains-fill-index-memory.md)
- [A node that almost fitted its memory slowed every search, in silence](index-nodes-short-of-memory-slow-every-search.md)
- [keep-superseded-put-never-fits](keep-superseded-put-never-fits.md)
- [Content that every replica had lost could not be put again](lost-content-cannot-be-loaded-again.md)
- [A replica's start erased the note of a neighbour whose disk was being put back](neighbours-start-erases-note.md)
- [A noted hold kept nothing until the release](noted-hold-keeps-nothing-until-release.md)
- [A document that was saved again and again was never found](often-saved-document-is-never-found.md)
- [one-failed-erasure-ends-all-erasing-of-a-segment](one-failed-erasure-ends-all-erasing-of-a-segment.md)
- [A store that one of two shards knew to have gone back served](one-shard-of-two-remembers-revocation.md)
- [A store that only index nodes knew to have gone back served](only-index-nodes-remember-revocation.md)
- [Pages never ended after patches](pages-never-end-after-patches.md)
- [passing-read-error-makes-searches-partial-for-good](passing-read-error-makes-searches-partial-for-good.md)
- [A patch hid its document at a serving copy](patch-hides-document-at-serving-copy.md)
- [A patched document left searches until it was indexed again](patched-document-leaves-searches.md)
- [Patches outran the index](patches-outrun-the-index.md)
- [paused-shard-retracts-whole-host](paused-shard-retracts-whole-host.md)
- [A purged segment came back after a power cut](purged-segment-returns-after-power-cut.md)
- [Retracting what `document_ids` listed erased a document in another folder](python-listing-erases-by-deleted-id.md)
- [A reinstatement beside a shard that is down is undone by the next load](reinstatement-beside-down-shard-is-undone.md)
- [`release` gave up the copy of a held document's latest version](release-gives-up-copy-of-latest-version.md)
- [release-retracts-and-erases-unlisted-new-ids](release-retracts-and-erases-unlisted-new-ids.md)
- [release-with-one-voter-down-erases-held-version](release-with-one-voter-down-erases-held-version.md)
- [An unchanged reload hid an innocent title](reload-hides-innocent-title.md)
- [An interrupted `gateway remove` never ended](removing-two-gateways-never-ends.md)
- [A repeated load erased retracted text before it had fingerprints](repeated-load-erases-unmarked-text.md)
- [A repeated patch sealed retracted text](repeated-patch-seals-retracted-text.md)
- [repeating-lost-writes-erases-held-text](repeating-lost-writes-erases-held-text.md)
- [A replaced host that had one of two shards acknowledged a lost revocation](replaced-host-with-a-shard-acknowledges.md)
- [A repeated `shard add` blamed another command](rerun-shard-add-blames-another-command.md)
- [A restarted gateway answered partial for a moment](restarted-gateway-answers-partial.md)
- [A folder's retraction erased what had left since its listing](retract-folder-erases-what-has-left.md)
- [A folder's retraction gave up on a document that was often rewritten](retract-folder-misses-busy-document.md)
- [retract-then-purge-erases-file-saved-over](retract-then-purge-erases-file-saved-over.md)
- [A retraction by condition erased a version that never matched](retract-where-erases-what-no-longer-matches.md)
- [retracted-cell-returns-in-spaced-row](retracted-cell-returns-in-spaced-row.md)
- [A retracted clause made everybody's searches partial](retracted-clause-makes-everybodys-searches-partial.md)
- [A retraction erased a field whose name its chunk used](retraction-erases-field-by-its-name.md)
- [A search of titles or keys missed innocent documents, and was not partial](search-misses-label-that-is-being-compared.md)
- [A shard that came back from a storm overloaded the gateway](shard-back-from-a-storm-overloads-the-gateway.md)
- [A shard between a retraction and its check miscounted](shard-between-retraction-and-its-check-miscounts.md)
- [`shard retire` hung on a standby](shard-retire-hangs-on-standby.md)
- [A shard that was ahead made an answer short](short-answer-from-shard-ahead.md)
- [A shorter staging epoch waited out the old one](shorter-staging-epoch-waits-out-the-old-one.md)
- [An index node could erase committed content that had been staged again](stale-follower-condemns-restaged-content.md)
- [A shard that was far behind passed for complete at a gateway that had been away](stale-shard-passes-for-complete-after-pause.md)
- [A stale shard passed for complete after a restart](stale-shard-passes-for-complete-after-restart.md)
- [Status retired a shard that was back in service](status-retires-shard-that-is-back-in-service.md)
- [Steady patches made searches partial](steady-patches-make-searches-partial.md)
- [Beside puts, a total exceeded its results](total-exceeds-results-beside-puts.md)
- [A winner that didn't match waited for its title](unmatched-winner-waits-for-its-title.md)
- [A shard that had never run held up every index repair](unstarted-shard-stops-index-repair.md)
- [A patch that was never synced counted as done](unsynced-patch-counts-as-erased.md)
- [An erasure of 0.1.2 made its document unreadable after the upgrade](upgrade-erasure-breaks-seal.md)
- [upgrade-forgets-retracted-heading-as-title](upgrade-forgets-retracted-heading-as-title.md)
- [upgrade-hides-lost-held-version](upgrade-hides-lost-held-version.md)

## Load and overload

- [A clause beside a wordier cell shed its restrictions](clause-beside-wordier-cell-sheds-restrictions.md)
- [A clause pasted under a label shed its restrictions](clause-pasted-under-label-sheds-restrictions.md)
- [A confined key shed another's level under a folder of its own](confined-key-sheds-level-under-own-folder.md)
- [An empty replacement shed a retraction](empty-replacement-sheds-retraction.md)
- [file-merged-into-served-one-sheds-end](file-merged-into-served-one-sheds-end.md)
- [A locked file that moved with its folder shed its own end](locked-file-sheds-end.md)
- [Many keys of metadata took memory that no lane counted](metadata-keys-are-not-charged.md)
- [A note after the word "building" shed an expiry](note-after-word-building-sheds-expiry.md)
- [one-of-three-missing-drafts-redated-sheds-wall](one-of-three-missing-drafts-redated-sheds-wall.md)
- [A search that queued behind a lost store was refused for overload](queued-search-blames-overload.md)
- [A part that was pasted back into the rest of its file shed its restrictions](rejoined-file-sheds-its-parts-retraction.md)
- [A clause shed its restrictions with its number](renumbered-clause-sheds-restrictions.md)
- [Searches of kept-out users overloaded the cluster](searches-of-kept-out-users-overload-the-cluster.md)
- [A shift of long numbered records shed walls](shift-of-long-numbered-records-sheds-wall.md)
- [A slight overload refused a third of all searches](slight-overload-refuses-a-third.md)
- [A storm of reissues starved puts](storm-of-reissues-starves-puts.md)
- [A bracketed sentence that followed a heading on one line shed its retraction](word-joined-bracket-sheds-retraction.md)

## Backups and recovery

- [A catch-up could not repeat the hold of an id without a version](a-catch-up-could-not-repeat-a-recovered-hold.md)
- [A store that went back didn't wait for a gateway that its disks lacked](added-gateway-that-is-down-is-not-awaited.md)
- [`upgrade finalize` on a restored cluster counted as a client's write](advised-finalize-drops-later-writes.md)
- [An archive that 0.3.0 started forgot its `--keep`](archive-of-old-release-forgets-its-keep.md)
- [The losers of a race for a name timed out](archive-race-of-eight-writers.md)
- [A restore served retracted text in metadata](archive-restore-serves-retracted-value.md)
- [`archive start` left an archive without the mark of a stop](archive-start-left-an-archive-without-a-mark.md)
- [An archive whose log ended before its newest snapshot couldn't be restored at all](archive-without-its-last-log-is-unrestorable.md)
- [An archive without its periods passes for sound](archive-without-periods-is-sound-and-pruned.md)
- [An auditor's copy spoils the archive](auditors-copy-spoils-the-archive.md)
- [backup-during-catch-up-loses-retractions](backup-during-catch-up-loses-retractions.md)
- [A backup of 0.3.0 forgets the folder that something has left](backup-forgets-folder-left-under-last-release.md)
- [backup-forgets-what-was-retracted](backup-forgets-what-was-retracted.md)
- [backup-holds-retracted-heading](backup-holds-retracted-heading.md)
- [The backup of a draft is hidden when part of the draft is published](backup-of-draft-is-hidden-when-part-is-published.md)
- [The backup of a file that was moved by a copy is served](backup-of-file-moved-by-copy-is-served.md)
- [A backup by an unreleased build is refused](backup-of-restored-cluster-with-hold-is-refused.md)
- [A backup taken during an upgrade was refused](backup-taken-during-upgrade-cannot-be-restored.md)
- [catch-up-after-a-write-leaves-newer-versions](catch-up-after-a-write-leaves-newer-versions.md)
- [catch-up-after-a-write-makes-folder-stale](catch-up-after-a-write-makes-folder-stale.md)
- [catch-up-batch-too-large](catch-up-batch-too-large.md)
- [A catch-up dated a hold's release by the operator's clock](catch-up-dates-release-by-slow-clock.md)
- [A catch-up deleted the record of the new model](catch-up-deletes-record-of-new-model.md)
- [catch-up-drops-correction-of-earlier-retraction](catch-up-drops-correction-of-earlier-retraction.md)
- [catch-up-ends-backed-up-memberships](catch-up-ends-backed-up-memberships.md)
- [catch-up-fails-on-lost-and-found](catch-up-fails-on-lost-and-found.md)
- [catch-up-forgets-hand-placement](catch-up-forgets-hand-placement.md)
- [A catch-up forgot the time that the stores had recorded](catch-up-forgets-recorded-time.md)
- [A catch-up from 0.3.0 left a moved id in service if it had been held](catch-up-from-old-release-keeps-held-moved-id.md)
- [catch-up-from-store-that-went-back-destroys-backup](catch-up-from-store-that-went-back-destroys-backup.md)
- [catch-up-from-versions-alone-sheds-walls](catch-up-from-versions-alone-sheds-walls.md)
- [A late catch-up hid an edited rest of a split for good](catch-up-hides-edited-rest-for-good.md)
- [A late catch-up hid the rest of a split whose other part changed folder](catch-up-hides-rest-whose-part-changed-folder.md)
- [catch-up-hold-misses-copy](catch-up-hold-misses-copy.md)
- [A catch-up kept a retracted chunk for auditors](catch-up-keeps-retracted-chunk-for-auditors.md)
- [catch-up-leaves-newer-version-on-old-disks](catch-up-leaves-newer-version-on-old-disks.md)
- [catch-up-leaves-out-grant-and-exits-0](catch-up-leaves-out-grant-and-exits-0.md)
- [catch-up-leaves-retracted-metadata](catch-up-leaves-retracted-metadata.md)
- [A catch-up locked out a user whom both clusters had renamed](catch-up-locks-out-user-both-renamed.md)
- [catch-up-lowers-a-withdrawn-source-version-twice](catch-up-lowers-a-withdrawn-source-version-twice.md)
- [catch-up-makes-folder-stale](catch-up-makes-folder-stale.md)
- [catch-up-omits-corrected-document](catch-up-omits-corrected-document.md)
- [catch-up-picks-older-folder](catch-up-picks-older-folder.md)
- [catch-up-releases-renewed-hold](catch-up-releases-renewed-hold.md)
- [A section that was retracted here was served from where the old cluster had put it](catch-up-serves-retracted-section-that-was-cut-out.md)
- [catch-up-silent-on-purged-held-version](catch-up-silent-on-purged-held-version.md)
- [A catch-up skipped a version under a second hold](catch-up-skips-version-under-second-hold.md)
- [catch-up-trusts-store-that-lost-writes](catch-up-trusts-store-that-lost-writes.md)
- [A catch-up served text that a later import had found gone](catch-up-undoes-later-import.md)
- [A catch-up without an index disk exited with 0](catch-up-without-index-disk-exits-0.md)
- [An unchanged folder was refused after a catch-up without index disks](catch-up-without-index-disks-makes-folder-stale.md)
- [cell-hidden-by-conditional-format-is-served](cell-hidden-by-conditional-format-is-served.md)
- [Clocks that went back just after an expiry brought the text back](clocks-go-back-just-after-expiry.md)
- [A cluster served though its archive was ahead](cluster-served-though-its-archive-was-ahead.md)
- [A copied archive skipped the test of conditional writes](copied-archive-skips-test-of-conditional-writes.md)
- [correction-after-struck-figure-vanishes](correction-after-struck-figure-vanishes.md)
- [A damaged last entry stopped the archive, but not the writes](damaged-last-entry-stops-archive.md)
- [A release wrote over a list of restrictions that it couldn't read](damaged-list-is-dropped-by-release.md)
- [A dated backup is hidden when part of the draft is published](dated-backup-is-hidden-when-part-is-published.md)
- [Deleting a group never ended after a catch-up](deleting-a-group-never-ended-after-a-catch-up.md)
- [The directory could not remove a member after a late catch-up](directory-could-not-remove-a-member-after-a-catch-up.md)
- [A shard that was down kept revocations out of the archive](down-shard-keeps-revocations-out-of-archive.md)
- [A gateway's fast clock hid the archive's gap](fast-clock-hides-the-archives-gap.md)
- [A gateway's fast clock made a restore to a time lose writes](fast-clock-makes-restore-to-lose-writes.md)
- [A gateway's fast clock stopped the restored cluster](fast-clock-stops-restored-cluster.md)
- [A fast leader dates a backlog, and hides part of an archive's gap](fast-leader-dates-backlog-and-hides-gap.md)
- [A leader's fast clock hid a catch-up's gap](fast-leader-hides-catch-ups-gap.md)
- [A fast leader hides part of the gap of a store that went back](fast-leader-hides-gap-of-store-that-went-back.md)
- [A hand-over couldn't be undone without its archive](fence-cannot-be-undone-without-archive.md)
- [A fenced cluster served while its archive was away](fenced-cluster-serves-while-archive-is-away.md)
- [The first time that `archive verify` printed couldn't be restored](first-time-that-verify-prints-cant-be-restored.md)
- [A lost hold's text was erased, and nothing named holds or the directory](going-back-drops-holds-unsaid.md)
- [Going back past a retirement stranded the shard's partitions](going-back-past-retire-strands-partitions.md)
- [Going back twice used version numbers again](going-back-twice-reuses-version-numbers.md)
- [Held versions that waited for a list were never copied from the archive](held-versions-wait-for-list-for-ever.md)
- [Text that a hold by a fast clock had kept outlasted its release](hold-by-fast-clock-outlasts-release.md)
- [A floated picture, or cancelled generated text, left a gap in a sentence](html-floated-picture-leaves-gap.md)
- [A minus or a "not" that `::before` added was dropped without a gap](html-generated-word-is-dropped-without-gap.md)
- [An idle cluster missed that its clocks went back](idle-cluster-misses-clocks-going-back.md)
- [import-after-catch-up-closes-innocent-file](import-after-catch-up-closes-innocent-file.md)
- [An interrupted repeat of `restore --standby` ended the standby unseen](interrupted-rerun-ends-standby-unseen.md)
- [A catch-up took its own writes for a client's](interrupted-restore-takes-own-writes-for-clients.md)
- [kept-versions-block-puts-after-going-back](kept-versions-block-puts-after-going-back.md)
- [A restore from an archive that was killed in its last step couldn't be run again](killed-archive-restore-cant-be-repeated.md)
- [A killed backup could leave a directory that every rerun refused](killed-backup-blocks-its-directory.md)
- [A killed backup couldn't be run again](killed-backup-cannot-be-repeated.md)
- [A killed catch-up left its copies of the stores behind](killed-catch-up-leaves-copies.md)
- [What 0.3.0 archived with a fast clock keeps its dates](last-releases-fast-clock-misdates-archive.md)
- [A late catch-up retracted a section that both clusters had cut out](late-catch-up-closes-section-split-in-both.md)
- [late-catch-up-erases-correction](late-catch-up-erases-correction.md)
- [late-catch-up-expires-renewed-document](late-catch-up-expires-renewed-document.md)
- [A late catch-up forgets a walled scan](late-catch-up-forgets-walled-scan.md)
- [A late catch-up forgot the folder that a staged document had left](late-catch-up-forgets-where-text-has-been.md)
- [A late catch-up hid a scan that had gained text](late-catch-up-hides-scan-that-gained-text.md)
- [late-catch-up-keeps-superseded-source-version](late-catch-up-keeps-superseded-source-version.md)
- [A late catch-up kept a version that was retracted and replaced](late-catch-up-keeps-version-retracted-and-replaced.md)
- [A late catch-up kept what a stale load had granted](late-catch-up-kept-what-a-stale-load-granted.md)
- [late-catch-up-leaves-deleted-row-served-for-good](late-catch-up-leaves-deleted-row-served-for-good.md)
- [A late catch-up left an ended admin key working](late-catch-up-leaves-ended-admin-key.md)
- [A late catch-up missed the conversion of a new scan](late-catch-up-misses-converted-new-scan.md)
- [A late catch-up missed a scan that had left a folder](late-catch-up-misses-scan-that-left-folder.md)
- [A late catch-up missed what had entered a walled place and left it again](late-catch-up-misses-what-came-and-left.md)
- [late-catch-up-retracts-host-unsaid](late-catch-up-retracts-host-unsaid.md)
- [A late catch-up spared a group whose end had passed](late-catch-up-spares-group-whose-end-has-passed.md)
- [late-catch-up-undoes-placement-made-here](late-catch-up-undoes-placement-made-here.md)
- [A kept copy without content stopped all backups](lost-kept-copy-stops-backups.md)
- [A restore sent purged text to an embedding endpoint](model-change-from-archive-sends-purged-text.md)
- [Moving a running gateway left a false gap](moved-gateway-reports-false-gap.md)
- [A new edition is hidden after the old one was archived](new-edition-after-archiving-is-hidden.md)
- [A file that took a purged file's id needed `--reinstate`](newcomer-after-backup-needs-reinstate.md)
- [A newcomer to an old id was never served after a late catch-up](newcomer-is-never-put-again-after-catch-up.md)
- [A note barred an exact catch-up](note-bars-the-catch-up.md)
- [A restore dropped the recent kept versions of a backup of 0.1.2](old-backup-loses-recent-kept-versions.md)
- [A backup of 0.1.2 is refused just after a hold's release](old-backup-refused-after-released-hold.md)
- [Listing a day's log outlasted the first look](paged-listing-outlasts-first-look.md)
- [0.3.0 restored a finalized cluster's records, and served what that had walled off](previous-release-serves-upgraded-archive.md)
- [A receipt after a restore omitted a later backup](receipt-after-restore-omits-later-backup.md)
- [A reinstatement that catch-up recovered was undone by the next load](recovered-reinstatement-is-undone-by-next-load.md)
- [A renewal that catch-up recovered kept the old expiry](recovered-renewal-keeps-old-expiry.md)
- [A version that catch-up recovered lost an innocent title](recovered-version-loses-innocent-title.md)
- [A recovery in the manual's order served a retracted file](recovery-in-manuals-order-serves-retracted-file.md)
- [A recovery cut an archive's `--keep` to seven days](recovery-shortens-archives-keep.md)
- [A recovery unlinked a user's other spelling](recovery-unlinked-a-users-other-spelling.md)
- [A release applied a list that waited for the operator](release-applied-a-list-that-waited.md)
- [A release found no gap, though the old cluster had run on](release-finds-no-gap-though-archive-outran-catch-up.md)
- [A release revived an ended admin key](release-revives-ended-admin-key.md)
- [A released standby denied earlier readings](released-standby-denies-earlier-readings.md)
- [The archive kept stray pieces of a lost gateway's trail](removed-gateway-leaves-holed-pieces.md)
- [repeated-catch-up-skips-lost-revocations](repeated-catch-up-skips-lost-revocations.md)
- [repeated-lowering-pins-nothing-after-restore](repeated-lowering-pins-nothing-after-restore.md)
- [repeated-retraction-keeps-catch-up-from-copy](repeated-retraction-keeps-catch-up-from-copy.md)
- [repeated-wall-keeps-catch-up-from-split](repeated-wall-keeps-catch-up-from-split.md)
- [A replay after a late catch-up shed the wall of a shifted id](replay-after-catch-up-sheds-wall-of-shifted-id.md)
- [A restart reset the archive's lag](restart-resets-archive-lag.md)
- [A restore's advice moved the time forward](restore-advice-moves-time-forward.md)
- [restore-drops-kept-versions](restore-drops-kept-versions.md)
- [A restore dropped the versions that had been kept since its snapshot](restore-drops-versions-kept-since-snapshot.md)
- [A restore kept the damaged records of one bad read](restore-keeps-record-of-bad-read.md)
- [A restore into the old bundles revived an ended admin key](restore-revives-ended-admin-key.md)
- [An empty `--to` restored everything](restore-to-empty-time-restores-everything.md)
- [restore-to-time-leaves-deleted-row-served-for-good](restore-to-time-leaves-deleted-row-served-for-good.md)
- [A restore to a time lost text that came late](restore-to-time-loses-text-that-came-late.md)
- [A restore withheld an innocent title](restore-to-time-withholds-innocent-title.md)
- [A restored receipt named a clean backup](restored-receipt-named-a-clean-backup.md)
- [A restored state served one file's text as another's](restored-state-serves-one-files-text-as-another.md)
- [A restored trail dropped all after a missing piece](restored-trail-drops-all-after-missing-piece.md)
- [Stopping a second archive forgot the first](second-archive-stop-forgets-first-fence.md)
- [A second restore could never take the archive](second-restore-can-never-take-archive.md)
- [second-restore-loses-held-version](second-restore-loses-held-version.md)
- [Two released standbys both served](second-standby-serves-unfenced.md)
- [A site without its archive serves past a fence (open)](site-without-its-archive-serves-past-fence.md)
- [A slow gateway reports no lag](slow-gateway-reports-no-lag.md)
- [A standby that was finalized first shed ends at the next move](standby-finalized-first-sheds-later-ends.md)
- [A standby ignored the end of sign-in](standby-ignored-the-end-of-sign-in.md)
- [A standby kept credentials that had ended](standby-keeps-ended-credentials.md)
- [A standby whose archive had lost its log couldn't be released](standby-of-archive-without-log-cant-be-released.md)
- [A standby refused what its release advised](standby-refuses-what-its-release-advises.md)
- [A standby served what its source held back](standby-serves-what-its-source-holds-back.md)
- [`status` never passed on a standby](status-never-passed-on-a-standby.md)
- [A release called a cluster fenced that had stopped its archive](stopped-archive-is-called-fenced.md)
- [A stopped archive still held revocations back](stopped-archive-still-blocks-revocations.md)
- [Releasing a store ignored what the archive had](store-release-ignores-archived-revocation.md)
- [The stores' one host misdates a backup](stores-host-misdates-backup.md)
- [total-without-stored-value-vanishes](total-without-stored-value-vanishes.md)
- [An upgrade while the archive was away stopped every gateway](upgrade-without-archive-stops-cluster.md)
- [An upgrade while the archive was away stopped a lone gateway](upgrade-without-archive-stops-lone-gateway.md)
- [`archive verify` called an archive sound that lacked text](verify-calls-archive-sound-that-lacks-text.md)
- [After a restore, `audit who` passed over a trail file that the archive had lost](who-passes-over-lost-archived-trail.md)
- [A whole catch-up turned sign-in off](whole-catch-up-turned-sign-in-off.md)

## Audit and holds

- [`archive verify` missed a damaged trail](archive-verify-misses-damaged-trail.md)
- [`archive verify` missed a trail's file that was gone](archive-verify-misses-trail-file.md)
- [`audit changes` hid a renumbered claim's past](audit-changes-hid-a-renumbered-claims-past.md)
- [`audit changes` said nothing of lost history](audit-changes-hides-lost-history.md)
- [`audit who` missed the readers of a merged claim](audit-who-missed-readers-of-a-merged-claim.md)
- [automatic-reply-serves-subject-of-purged-mail](automatic-reply-serves-subject-of-purged-mail.md)
- [A catch-up purged the file that had taken an old name](catch-up-purges-file-that-took-old-name.md)
- [catch-up-undoes-purge](catch-up-undoes-purge.md)
- [Confirming a purge erased the replacement](confirming-purge-destroys-replacement.md)
- [S3's conflict was taken for a stored object](conflict-taken-for-stored-loses-trail.md)
- [A kept version stayed on show after its purge](console-keeps-purged-version-on-show.md)
- [A copied segment could bring purged rows back under a receipt](copied-segment-outlives-receipt.md)
- [A crash left purged metadata in a catalog](crash-leaves-purged-metadata.md)
- [damaged-manifest-verifies](damaged-manifest-verifies.md)
- [deleting-purged-mail-retracts-all-new-mail](deleting-purged-mail-retracts-all-new-mail.md)
- [An edit and a purge waited for a dead directory](edit-waits-for-dead-directory.md)
- [An export of 0.1.1 granted again if the key lacked `audit`](export-of-011-regrants-without-audit-scope.md)
- [One full node kept a trail's lost copy from being made again](full-node-blocks-second-copy-of-trail.md)
- [A disk that the trail had filled never freed itself](full-trail-disk-never-freed-itself.md)
- [A gateway too slow for its callers never stepped aside](gateway-too-slow-for-its-callers-never-steps-aside.md)
- [A feed brought purged text back after the version store went back](going-back-serves-purged-text.md)
- [A large minute stopped every sweep of kept versions](kept-versions-never-expire-after-bulk-put.md)
- [A late purge erased a later put](late-purge-erases-later-put.md)
- [A later hold blocks an earlier purge in a list](later-hold-blocks-earlier-purge.md)
- [long-footer-purges-file-saved-over](long-footer-purges-file-saved-over.md)
- [A lost purge left no trace if the document was then replaced](lost-purge-before-replacement-leaves-no-trace.md)
- [One lost trail file made `audit who` fail for every range](lost-trail-file-fails-every-range.md)
- [A new hold lets a release copy purged text](new-hold-lets-release-copy-purged-text.md)
- [A noted purge erased the correction](noted-purge-erased-the-correction.md)
- [An old purge erased held text that was put after the restore](old-purge-erases-held-text-put-here.md)
- [old-purge-erases-text-under-hold-of-same-reason](old-purge-erases-text-under-hold-of-same-reason.md)
- [A gateway on an older disk vouched for its traces](older-gateway-disk-lets-purged-file-return.md)
- [A directory whose name isn't UTF-8 ended all receipts, or wedged a catch-up](paths-in-latin-1.md)
- [purge-destroys-another-document](purge-destroys-another-document.md)
- [purge-erases-file-saved-over](purge-erases-file-saved-over.md)
- [purge-erases-history-over-one-sentence](purge-erases-history-over-one-sentence.md)
- [A purge leaves the text of searches in the slow log](purge-leaves-text-in-slow-log.md)
- [purge-misses-file-that-was-split](purge-misses-file-that-was-split.md)
- [purge-of-newcomer-erases-predecessor](purge-of-newcomer-erases-predecessor.md)
- [A receipt forgot the backups whose records were lost](purge-receipt-forgets-backups-after-loss.md)
- [A purge's receipt missed copies that no record named](purge-receipt-misses-dropped-copies.md)
- [A purge's receipt omitted the import's cache and the slow log](purge-receipt-omits-cache-and-log.md)
- [purge-receipt-vouches-for-replica-whose-disk-hangs](purge-receipt-vouches-for-replica-whose-disk-hangs.md)
- [purged-text-lands-after-receipt-when-link-heals](purged-text-lands-after-receipt-when-link-heals.md)
- [purged-text-stays-behind-failed-write](purged-text-stays-behind-failed-write.md)
- [Purged text stayed in the blocks of unlinked files](purged-text-stays-on-the-disk.md)
- [A reading during a step of the clock was misdated](reading-during-a-clock-step-was-misdated.md)
- [A purged document's old id was called unpurged](receipt-denies-purge-of-old-id.md)
- [A purge's receipt forgot the first place of an archive that had been copied](receipt-forgets-archives-first-place.md)
- [A purge's receipt omitted retired nodes](receipt-omits-retired-nodes.md)
- [refused-puts-keep-purge-from-ending](refused-puts-keep-purge-from-ending.md)
- [A release copied in a held version whose document had been purged here](release-copies-back-purged-text.md)
- [`hold --release` said "Released" where there was no hold](release-of-no-hold-says-released.md)
- [A voter that had missed a lost purge brought its text back](release-with-voter-down-forgets-lost-purge.md)
- [A removed gateway lets a purged file return](removed-gateway-lets-purged-file-return.md)
- [A removed gateway's trail was never archived](removed-gateways-trail-is-never-archived.md)
- [A trail stayed with one copy for 30 s after its keeper was removed](removed-keeper-leaves-trail-with-one-copy.md)
- [Repair gave up an audit trail](repair-gives-up-audit-trail.md)
- [The repeat of an applied patch was refused](repeat-of-applied-patch-is-refused.md)
- [A repeated hold or purge got another answer](repeated-hold-or-purge-answers-differently.md)
- [A repeated load got other outcomes](repeated-load-answers-differently.md)
- [A repeated purge hit an earlier file of its name](repeated-purge-hit-an-earlier-file-of-its-name.md)
- [reply-serves-subject-of-purged-mail](reply-serves-subject-of-purged-mail.md)
- [A restored cluster explained a time in which it never served](restored-cluster-explains-time-it-never-served.md)
- [`shard retire` discarded the only copy of an audit trail](shard-retire-drops-only-trail-copy.md)
- [A gateway with an old `cluster.json` declared a new one's trail lost](stale-gateway-declares-trail-lost.md)
- [stalled-put-restages-purged-text](stalled-put-restages-purged-text.md)
- [`status` ignored a removed gateway's trail](status-ignores-trail-of-removed-gateway.md)
- [`status` didn't say which node had refused a trail's copy](status-omits-which-node-refused-a-trail.md)
- [`status` passed just after `gateway remove --lost`, with a trail on one node](status-passes-with-one-copy-of-lost-gateways-trail.md)
- [`status` passed while a trail had one copy](status-passes-with-one-copy-of-trail.md)
- [A thousand purges were never confirmed](thousand-purges-were-never-confirmed.md)
- [trail-stays-on-one-host-after-a-hiccup](trail-stays-on-one-host-after-a-hiccup.md)
- [An unmounted archive swallowed the audit trail](unmounted-archive-swallows-audit-trail.md)
- [A purge missed a file that 0.1.2 had rotated into a name, and then lost](upgrade-purge-misses-rotated-file.md)
- [A purge missed the file that a part had been split off under 0.1.2](upgrade-purge-misses-split.md)
- [After an upgrade from 0.1.1, `audit verify` said that a gateway had crashed](upgrade-reports-crashed-gateways.md)
- [`audit verify` called honest responses stale](verify-calls-honest-responses-stale.md)
- [`audit verify` failed on a quiet day](verify-failed-on-a-quiet-day.md)
- [`archive verify` took pruning for damage](verify-takes-pruning-for-damage.md)
- [`audit who` cleared a misspelt id](who-clears-a-misspelt-id.md)
- [`audit who` found nobody behind a busy old name](who-finds-nobody-behind-busy-old-name.md)
- [`audit who` listed the readers of renumbered neighbours](who-lists-readers-of-renumbered-neighbours.md)
- [`audit who` listed readings outside its range](who-lists-readings-outside-its-range.md)

## Keys and interfaces

- [A client said that an applied put was not done](client-says-nothing-was-done.md)
- [A new client's letter takes the wall of a deleted one whose client had the same first name](client-with-same-first-name-takes-wall.md)
- [A confined key couldn't add a namesake of a retracted file that had gone](confined-key-cannot-add-namesake-of-vanished-file.md)
- [The repeat of a confined key's write was denied](confined-keys-repeat-is-denied.md)
- [A confined key lowered a level that was kept from another's folder](confined-lift-key-lowers-kept-level.md)
- [One row about another's folder kept a confined key's leavers reading](confined-sync-keeps-leaver-beside-foreign-row.md)
- [An audit answer was dated by the browser](console-audit-time-is-the-browsers.md)
- [Troubles that went on were listed as past](console-earlier-lists-present-troubles.md)
- [Nodes stayed green while the cluster couldn't be seen](console-green-lights-on-unknown-nodes.md)
- [An incomplete audit download looked complete](console-incomplete-download.md)
- [The console's list kept a hold that had been released](console-keeps-released-hold-in-list.md)
- [A result's link in the console opened another file](console-link-opens-another-file.md)
- [The console misled confined and audit keys](console-misled-confined-and-audit-keys.md)
- [A grant's preview hid its losses](console-preview-hides-losses.md)
- [The console's preview of a move said that nobody would gain](console-preview-keeps-walls.md)
- [A release in the console said "nothing was done" after it had lifted a retraction](console-release-is-half-done.md)
- [A tab that showed the sign-in form was still signed in](console-reload-seems-signed-out.md)
- [The console said more, or less, than had happened](console-says-what-it-did.md)
- [Signing out left results on the screen](console-sign-out-waits.md)
- [Small untruths of the console](console-small-untruths.md)
- [A test of the console failed on a host whose disk was 80% full](console-test-needs-an-empty-disk.md)
- [Exactly 1,000 changes were "over 1,000"](console-thousand-is-over-a-thousand.md)
- [A name was called unknown after it had been named](console-unknown-name-stays-unknown.md)
- [Text that crosses a confined key's root waits for another key](crossing-text-waits-for-unconfined-key.md)
- [A drained gateway hid a lost rotation](drained-gateway-hides-lost-rotation.md)
- [Finishing a change of CA locked out an operator who was cut off](finishing-a-ca-locked-out-the-operator.md)
- [A gateway ignored the deposit of a rotated secret](gateway-ignored-the-deposit-of-a-secret.md)
- [The Go client denied a write that it had resent](go-client-denied-a-write-that-it-had-resent.md)
- [The Go client stayed with a dead path](go-client-stays-at-dead-path.md)
- [`--keep-old` revived an ended admin key](keep-old-revives-ended-admin-key.md)
- [A key that was made across a rotation was unknown](key-made-across-a-rotation-is-unknown.md)
- [A key's request id could be used again after a rotation](key-request-id-is-reusable-after-rotation.md)
- [A gateway that never saw a lost rotation took the ended admin key](lost-rotation-revives-admin-key.md)
- [MCP's challenge named the previous scope](mcp-challenge-names-previous-scope.md)
- [MCP's results lacked lists](mcp-drops-list-metadata.md)
- [MCP named no scope](mcp-no-scope-named.md)
- [MCP rounded a long number in `where`](mcp-rounds-number-in-where.md)
- [A namesake in another root stopped a confined import](namesake-elsewhere-stops-confined-import.md)
- [A cut-off gateway denied a new scope](new-scope-denied-by-cut-off-gateway.md)
- [`check` hung the Python client](python-check-hangs-client.md)
- [python-client-drops-warnings](python-client-drops-warnings.md)
- [Closing the Python client hung other threads](python-close-hangs-other-threads.md)
- [A forked Python process could inherit a held lock](python-fork-inherits-held-lock.md)
- [`document_ids` listed retracted documents, so a program's patch failed](python-listing-breaks-patch.md)
- [A release kept an admin key whose end was lost](release-keeps-admin-key-whose-end-was-lost.md)
- [A removed gateway's key passes for the load balancer](removed-gateways-key-passes-for-balancer.md)
- [A replaced host keeps the admin key](replaced-host-keeps-admin-key.md)
- [A restore into the old bundles revived an ended admin key](restore-into-old-bundles-revives-admin-key.md)
- [A running command never trusted a new CA](running-command-never-trusted-a-new-ca.md)
- [A setting or a rotation on a restored cluster cost it the old one's later puts and grants](setting-or-rotation-costs-later-puts.md)
- [Two folders with like names closed a share](two-alike-folders-close-the-whole-share.md)

## Tests and checks

- [A test's pile of puts was too small by chance](a-pile-of-puts-was-too-small-by-chance.md)
- [Chaos took a woken gateway's old snapshot for a new one](chaos-dates-woken-snapshot-by-its-time.md)
- [A run of chaos left its stale file unchecked](chaos-leaves-stale-file-unchecked.md)
- [A hold missed the parts of a file that had a twin](hold-misses-file-that-has-a-twin.md)
- [An interrupted list of restrictions ended differently](interrupted-apply-ends-differently.md)
- [A test failed now and then with "context canceled"](never-outlives-its-test.md)
- [retracted-heading-stays-title-after-its-twin-goes](retracted-heading-stays-title-after-its-twin-goes.md)
- [A seed of the simulation seemed never to end](simulated-gateway-reloads-without-end.md)
- [A small flood can pass for its victim](small-flood-passes-for-its-victim.md)
- [Status waited for a retired node](status-waits-for-retired-node.md)
- [Tests of whole clusters that could fail on a correct cluster](tests-race-with-the-index-and-the-client.md)
- [Tests of 0.3.0 that had failed, or were quieted](tests-that-failed-or-were-quieted.md)
- [The tests of whole clusters could hang on a small machine](tests-wait-for-each-others-room.md)
