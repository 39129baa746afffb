// Keeps a part of the page true: it shows only the latest answer, and takes down one that it can't confirm.

import { byId, failure, waiting } from "./dom.js";

/** How long an answer stays on show while its repeat is unanswered. */
const graceMs = 3000;

/**
 * @param {(notice: HTMLElement) => void} takeDown puts a notice in the place of the answer
 * @param {() => number} periodMs how long to pause between repeats, which run only while the tab is in view
 * @param {string} [view] the id of the view that has the answer, if it is asked for again when that is opened
 */
export function live(takeDown, periodMs, view) {
  /** @typedef {(grant?: string) => Promise<() => void>} Question calls the gateway, and returns what draws the answer */
  /** @type {Question | undefined} */
  let question;
  let [latest, pause] = [0, 0];

  /** @param {string} [grant] the token of a grant that the answer must reflect */
  async function repeat(grant) {
    if (!question) return;
    clearTimeout(pause);
    const mine = ++latest;
    const slow = setTimeout(() => mine === latest && takeDown(waiting("Waiting for the gateway…")), graceMs);
    const draw = await question(grant).catch((error) => () => takeDown(failure(error)));
    clearTimeout(slow);
    if (mine !== latest) return;
    draw();
    pause = setTimeout(() => (document.hidden ? takeDown(waiting("Checking…")) : repeat()), periodMs());
  }

  /** What comes back into view may have been revoked or purged meanwhile. */
  function recheck() {
    if (question && view) takeDown(waiting("Checking…"));
    repeat();
  }

  document.addEventListener("visibilitychange", () => document.hidden || recheck());
  if (view) byId(view).addEventListener("shown", recheck);
  return {
    repeat,
    /** @param {Question} [next] none ends the repeats */
    ask(next) {
      question = next;
      latest++;
      takeDown(waiting("Asking…"));
      return repeat();
    },
  };
}
