// Shows a whole document, as one user may see it now.

import { call } from "./api.js";
import { byId, el, fill } from "./dom.js";
import { live } from "./live.js";

const dialog = /** @type {HTMLDialogElement} */ (byId("reader"));
const reader = live((notice) => {
  fill("reader-title", "Document");
  fill("reader-text", notice);
}, () => 60_000, "view-search");
dialog.addEventListener("close", () => dialog.open || reader.ask());

/**
 * Opens the document at the passage that was found.
 * @param {string} user
 * @param {Result} result
 */
export async function read(user, { documentId, version, chunk = 0, matches, text: found, title }) {
  dialog.showModal();
  let agreed = true;
  /** Has the search asked again when the document first contradicts its result. @param {boolean} agrees */
  const compare = (agrees) => {
    if (agreed && !agrees) dispatchEvent(new Event("verdict"));
    agreed = agrees;
  };
  await reader.ask(async () => {
    const whole = await call("SearchService/GetDocument", { user, documentId }).catch((error) => {
      compare(false);
      throw error;
    });
    compare(whole.version === version && whole.document.title === title && whole.document.chunks?.[chunk]?.text === found && !whole.metadataWithheld);
    const passages = (whole.document.chunks ?? []).map(({ text }, i) => {
      if (!text) return el("p.faint", "A passage here has been retracted, or has no text.");
      return whole.version === version && i === chunk ? el("p.text.found", ...marked(text, matches)) : el("p.text", text);
    });
    return () => {
      fill("reader-title", el("bdi", whole.document.title || documentId), " ", el("span.tag", `version ${whole.version}`));
      fill("reader-text",
        whole.version !== version && el("p.notice.warn", `The search found version ${version}, which this replaces.`),
        whole.titleWithheld && el("p.faint", "The title is withheld, since it may repeat retracted text."),
        ...passages);
    };
  });
  dialog.querySelector(".found")?.scrollIntoView({ block: "center" });
}

/**
 * Splits a text at its matches, which count code points, and marks them.
 * @param {string} text
 * @param {Match[]} [matches]
 */
export function marked(text, matches = []) {
  const points = [...text];
  const pieces = [];
  let done = 0;
  for (const { start = 0, end } of matches) {
    pieces.push(points.slice(done, start).join(""), el("mark", points.slice(start, end).join("")));
    done = end;
  }
  return [...pieces, points.slice(done).join("")];
}
