// Builds the page. A string only ever becomes a text node, never markup.

/** @typedef {Node | string | false | undefined} Child */

/** @param {Child[]} children */
const present = (children) => children.filter((child) => child !== false && child !== undefined);

/**
 * Makes an element from a tag and its classes, as in "p.notice.bad".
 * @param {string} spec
 * @param {...Child} children
 */
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...present(children));
  return element;
}

/** Timers still look for the page's parts after a sign-out has taken it off the screen. */
const page = document.body;

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (page.querySelector(`#${id}`));

/** @param {string} id */
export const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/**
 * Changes only what differs, so that a repeat keeps the focus, the selection and the scroll position.
 * @param {string} id
 * @param {...Child} children
 */
export const fill = (id, ...children) => update(byId(id), el("div", ...children));

/** What the person has done to an element, and the one attribute that is updated in place. */
const changeable = ["open", "title"];

/**
 * An element is kept only if it has just the attributes of the wanted one, so that no link keeps an earlier address.
 * @param {HTMLElement} shown
 * @param {HTMLElement} wanted
 */
function isAlike(shown, wanted) {
  const names = [...shown.getAttributeNames(), ...wanted.getAttributeNames()].filter((each) => !changeable.includes(each));
  return shown.tagName === wanted.tagName && names.every((each) => shown.getAttribute(each) === wanted.getAttribute(each));
}

/**
 * @param {HTMLElement} shown
 * @param {HTMLElement} wanted
 */
function update(shown, wanted) {
  const [had, children] = [[...shown.childNodes], [...wanted.childNodes]];
  for (const extra of had.slice(children.length)) extra.remove();
  children.forEach((child, i) => {
    const old = had[i];
    if (!old) shown.append(child);
    else if (old instanceof HTMLElement && child instanceof HTMLElement && isAlike(old, child)) {
      Object.assign(old, { title: child.title, onclick: child.onclick });
      update(old, child);
    } else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
}

/**
 * @param {string} classes
 * @param {Child} label
 * @param {(event: MouseEvent) => unknown} press
 */
export const button = (classes, label, press) => Object.assign(el(`button.${classes}`, label), { onclick: press });

/** A press redraws the page, so the second click of a double click would press whichever button has come under the pointer. */
export function ignoreSecondClicks() {
  document.addEventListener("click", (event) => {
    if (event.detail < 2 || !(event.target instanceof Element && event.target.closest("button"))) return;
    event.preventDefault();
    event.stopPropagation();
  }, { capture: true });
}

/** Brings a part of the page into view, and the focus with it, so that Tab goes on from there. @param {string} id */
export function reveal(id) {
  byId(id).focus({ preventScroll: true });
  byId(id).scrollIntoView({ block: "nearest" });
}

/**
 * @param {string} id of a form
 * @param {(event: SubmitEvent) => void} handle
 */
export function onSubmit(id, handle) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handle(event);
  });
}

/**
 * @param {string} tip
 * @param {HTMLElement} element
 */
export const titled = (tip, element) => Object.assign(element, { title: tip });

/** An id, isolated so that its writing direction can't reorder the words around it. @param {string} text */
export const name = (text) => el("bdi.id", text);

/** @param {unknown} error */
export const failure = (error) => el("p.notice.bad", error instanceof Error ? error.message : String(error));

/** @param {string} text */
export const waiting = (text) => el("p.empty.waiting", text);

/** @param {string | number | Date} time */
export const utc = (time) => new Date(time).toISOString().replace("T", " ").replace("Z", " UTC");

/** @param {string | number | undefined} n */
export const count = (n) => Number(n ?? 0).toLocaleString("en");

/**
 * @param {number} n
 * @param {string} noun
 */
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds >= 1) return `${seconds.toFixed(1)} s`;
  return `${(seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
}
