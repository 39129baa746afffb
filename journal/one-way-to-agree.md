# One way for a source to agree to a revocation

## The problem

[A revoked row waits 30 days](a-revoked-row-waits-thirty-days.md) after a sync lacks it. But a source can drop a row in three more ways, and each agreed at once: a removal through the API, a leave in SCIM,
and a clearance no higher than the person's. A directory that empties a group and fills it again thus undid every revocation in it, with nothing listed.

## The rule

`slot.lack` alone decides that a source has agreed, whatever it sent. It takes 30 days, or files that are declared complete.

| choice | why |
| --- | --- |
| A removal stands, so time alone ends the pin after one | A directory says "leave" once. Otherwise every rehire of a revoked leaver would take a `picket lift`, years later. A missing row or a low clearance must still be repeated after the 30 days, since a monthly file may be wrong once |
| A source that never had the row starts the time too | It could remove and add the row just as well |
| A source that makes the pin, against other feeds, agrees at once, unless an earlier pin stood against it | It only takes back its own word |
| A feed that names the folder which a person chose agrees at once, as before | That takes nothing back, and a claim that is closed a week later must move |
| A load in doubt takes a dropped row off the list, and starts no time | `picket lift --all` had let in a leaver whom nobody asked for |
| A grant by hand goes back only to the feeds that still have the row | The next sync had removed it |

## Wrong guesses

A feed that lowered a clearance below the person's could no longer give the person's level back. The twin of renames showed it, since a renamed user got more than one who wasn't.
I first kept that level as the person's own allowance. That failed when two feeds shared the clearance: one's lowering would have been undone by the other. It is now kept for the source that lowered it.
The property test of claims then showed that a person's later raise must cap it too.

## Cost

Three fields in a pin, from protocol 9. Someone whom a person revoked, and whom the directory removes and adds again within 30 days, takes one `picket lift`. So does a promotion within 30 days of a person's lowering.
A pin that release 0.4.0 ended by a removal has no date, and stays ended.
