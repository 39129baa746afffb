# A reply served a short retracted subject

- **Found by:** A tester, which was a model.
- **It showed:** A message about "Novakovic HIV positive" was retracted, and its reply had that as its title. A forward served a subject of under 40 letters from its quoted header.
- **Cause.** Subjects of under four words got no mark, and a short match counted only as the file's own title. The second search, which leaves out stock and forms,
  has no title, so any declared stock also freed a short subject.
- **Fix.** Every subject is marked, unless it is one word of under 12 letters or has under six. A short match also counts in an envelope, or after the label of a line,
  in any language. A mark of under 12 letters counts nowhere else in other files.
- **Test.** `TestAShortRetractedSubjectIsHeldBackWhereverItIsASubject`, and the shortest subject of `TestRepliesDoNotServeTheSubjectOfARetractedMessage`.
- **Cost.** Unrelated mail with the very subject, such as "Team meeting", loses its title and first chunk unless a message that begins a thread serves it. That is listed as a question.
