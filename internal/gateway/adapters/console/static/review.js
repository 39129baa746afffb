// Lists the open questions, and answers them.

import { call, may } from "./api.js";
import { button, byId, count, el, failure, fill, name, plural, utc, waiting } from "./dom.js";

const mostQuestions = 100;
const mostHeld = 20;
/** A sentence is taken down after this long, since it may have been retracted. */
const quoteMs = 60_000;

/** @type {Record<string, string>} */
const reasons = {
  REASON_MOVED_TEXT: "has a sentence that the giver has lost",
  REASON_COPIED_TEXT: "has a copy of the giver's text",
  REASON_MISSING_FILE: "is new, and may be the giver, which has vanished",
  REASON_OLD_EDITION: "may be an old edition, with text that has moved to the giver",
  REASON_NEW_FOLDER: "is a new folder with a file of the giver",
  REASON_REVOKED_FOLDER: "has left the giver, which has a standing revocation",
  REASON_UNCHECKED_FILE: "has text of the giver, whose file can't be checked",
  REASON_OLD_ID: "is a new id of the giver, which was closed after the move",
  REASON_NEW_ID: "is an old id of the giver, which was closed after the move",
  REASON_DOUBTED_TEXT: "has text that may have been retracted from it",
  REASON_EARLIER_GUESS: "was closed by a guess that recorded no giver",
};

/** @type {Caller} */
let caller;

/** @param {Caller} signedIn */
export function startReview(signedIn) {
  caller = signedIn;
  const showIfCurrent = () => location.hash === "#review" && list();
  addEventListener("hashchange", showIfCurrent);
  byId("review-refresh").addEventListener("click", list);
  document.addEventListener("visibilitychange", () => document.querySelectorAll(".traces").forEach((quoted) => quoted.replaceChildren()));
  showIfCurrent();
}

/** @returns {Promise<Question[] | undefined>} nothing if the queue can't be read */
async function list() {
  byId("questions").replaceChildren(waiting("Reading the queue…"));
  try {
    const { questions = [] } = await call("ReviewService/ListQuestions", {});
    fill("review-total", questions.length > 0 ? plural(questions.length, "open question") : "No question is open");
    byId("questions").replaceChildren(...questions.slice(0, mostQuestions).map((question) => drawQuestion(question, mostHeld)));
    if (questions.length > mostQuestions) byId("questions").append(el("p.faint", `These are the oldest ${mostQuestions}.`));
    return questions;
  } catch (error) {
    byId("questions").replaceChildren(failure(error));
    return undefined;
  }
}

/**
 * A whole question can be answered only once all of its rows are on the page.
 * @param {Question} question
 * @param {number} rows
 * @returns {HTMLElement}
 */
function drawQuestion(question, rows) {
  const { name: id, giver, opened, held, state } = question;
  const card = el("section.card.question",
    el("div.bar", el("h2", "From ", name(giver)), el("span.faint", el("code", id), !!opened && ` · since ${utc(opened)}`)),
    el("ul", ...held.slice(0, rows).map((item) => drawHeld(id, item, held.length > 1))),
    held.length > rows
      ? button("link.more", `Show all ${count(held.length)}, to answer them together`, () => card.replaceWith(drawQuestion(question, held.length)))
      : drawAnswers({ name: id, expectedState: state }, held.length > 1 ? ` all ${count(held.length)}` : ""));
  return card;
}

/** @param {string[]} objects */
const names = (objects) => objects.flatMap((object, i) => (i > 0 ? [", ", name(object)] : [name(object)]));

/**
 * @param {string} question
 * @param {HeldItem} item
 * @param {boolean} hasOthers
 */
function drawHeld(question, item, hasOthers) {
  const { object, passedTo = [], suspicion: { taker, reason = "", name: file, folder } } = item;
  return el("li",
    el("p", name(object), ...(taker === object ? [] : [" got it through ", name(taker), ", which"]), ` ${reasons[reason] ?? "may come from the giver"}`),
    el("p.effects", ...effects(item).map((effect) => el("span.tag", effect))),
    !!file && el("p.faint", "shares the name ", name(file)),
    !!folder && el("p.faint", "shares the folder ", name(folder)),
    reason !== "REASON_DOUBTED_TEXT" && drawTraces(item),
    drawContents(item),
    passedTo.length > 0 && el("p.notice.warn.passed", "An answer for this one also settles what has passed on to ", ...names(passedTo), "."),
    hasOthers && drawAnswers({ name: question, holder: object, expectedState: item.state }, " this one"));
}

/** @param {HeldItem} item */
function drawContents({ contents }) {
  if (!contents) return false;
  const { documents = [], count: all = 0 } = contents;
  if (all === 0) return el("p.faint.contents", "It has no documents.");
  return el("p.notice.warn.contents", `An answer also covers the ${plural(all, "document")} in it: `, ...names(documents),
    all > documents.length ? `, and ${count(all - documents.length)} more.` : ".");
}

/** @param {HeldItem} item */
function effects({ keptOut = [], limits = [], level, withheld, expiresAt, retracted, textHeldBack, waits, suspicion: { chunks } }) {
  return [
    ...keptOut.map((principal) => `keeps out ${principal}`),
    ...limits,
    level && `needs level ${level}`,
    withheld && "withheld from its folder's readers",
    expiresAt && `expires ${utc(expiresAt)}`,
    retracted ? "retracted" : textHeldBack && (chunks ? `holds back the chunks ${chunks.join(", ")}` : "holds back the giver's retracted text"),
    waits && "not loaded",
  ].filter((effect) => typeof effect === "string");
}

/**
 * The sentences are read only on request, since the audit trail records each reading.
 * @param {HeldItem} item
 */
function drawTraces({ object, moreTraces = 0, suspicion: { traces = [] } }) {
  if (traces.length === 0) return false;
  const shown = el("div.traces");
  const summary = el("p.faint", `${plural(traces.length + moreTraces, "shared trace")}, the rarest in ${plural(traces[0].files ?? 0, "file")} `,
    may(caller, "admin") && object.startsWith("doc:") && button("link.quote", "Show the text", quote));
  async function quote() {
    try {
      const { quotes = [] } = await call("ReviewService/QuoteTraces", { documentId: object.slice("doc:".length), traces: traces.map(({ hash }) => hash) });
      shown.replaceChildren(...traces.map(({ hash, files }) =>
        el("p", el("q", quotes.find(({ trace }) => trace === hash)?.text ?? "not served"), el("span.faint", ` in ${plural(files ?? 0, "file")}`))));
    } catch (error) {
      shown.replaceChildren(failure(error));
    }
    clearTimeout(takeDown);
    takeDown = setTimeout(() => shown.replaceChildren(), quoteMs);
  }
  let takeDown = 0;
  return el("div", summary, shown);
}

/**
 * An answer takes two presses, since it can't be taken back.
 * @param {Shown} shown
 * @param {string} what follows the verb in each label
 */
function drawAnswers(shown, what) {
  if (!may(caller, "permissions")) return false;
  const row = el("div.pair");
  /**
   * @param {string} classes
   * @param {string} label
   * @param {string} effect
   * @param {Omit<Answer, keyof Shown>} answer
   */
  const choice = (classes, label, effect, answer) => button(classes, label, () => {
    const cancel = button("quiet", "Cancel", () => {
      offer();
      row.querySelector("button")?.focus();
    });
    row.replaceChildren(el("span.faint", effect), cancel, button("primary.confirm", "Confirm", () => send({ ...shown, ...answer })));
    cancel.focus();
  });
  function offer() {
    row.replaceChildren(choice("keep", `Keep${what}`, "The restrictions become permanent.", { verdict: "VERDICT_KEEP" }));
    if (!may(caller, "lift")) return;
    row.append(
      choice("danger.release", `Release${what}`, "Those who are kept out can read it again.", { verdict: "VERDICT_RELEASE" }),
      choice("danger.stock", `Release${what} as stock`, "It opens, and what is shared links no files from now on.", { verdict: "VERDICT_RELEASE", stock: true }));
  }
  offer();
  return row;
}

/** @param {Question[]} questions */
const holdersOf = (questions) => new Set(questions.flatMap(({ held }) => held.map(({ object }) => object)));

/**
 * An answer settles only the holders that no question lists afterwards.
 * @param {Answer} answer
 * @param {Question[]} answered
 * @param {Question[] | undefined} open
 */
function drawOutcome(answer, answered, open) {
  const subject = name(answer.holder ?? answer.name);
  if (answered.length === 0) return el("p.notice", "Nothing is open under ", subject, ". It has been answered already, and that answer stands.");
  if (!open) return el("p.notice", "Answered ", subject, ". Refresh to see what is still open.");
  const released = answer.verdict === "VERDICT_RELEASE";
  const needsImport = released && answered.some(({ held }) => held.some((item) => item.retracted || item.textHeldBack || item.waits));
  const stillHeld = holdersOf(open);
  const objects = [...holdersOf(answered)];
  const settled = objects.filter((object) => !stillHeld.has(object));
  const unsettled = objects.filter((object) => stillHeld.has(object));
  return el("p.notice.good",
    ...(settled.length > 0 ? [released ? "Released " : "Kept ", ...names(settled), "."] : ["Answered ", subject, "."]),
    ...(unsettled.length > 0 ? [" Another question is still open for ", ...names(unsettled), "."] : []),
    needsImport && " Text that was retracted, held back or not loaded is served after the next import.");
}

/** @param {Answer} answer */
async function send(answer) {
  try {
    await call("CredentialService/WhoAmI", {}); // for a fresh basis, since an answer that is overtaken may be left half done
    const { answered = [] } = await call("ReviewService/AnswerQuestion", answer);
    fill("review-outcome", drawOutcome(answer, answered, await list()));
  } catch (error) {
    fill("review-outcome", failure(error));
    await list();
  }
  byId("review-refresh").focus();
}
