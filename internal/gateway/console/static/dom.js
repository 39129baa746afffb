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

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/**
 * @param {string} id
 * @param {...Child} children
 */
export function fill(id, ...children) {
  byId(id).replaceChildren(...present(children));
}

/**
 * @param {string} classes
 * @param {string} label
 * @param {() => void} press
 */
export function button(classes, label, press) {
  const element = el(`button.${classes}`, label);
  element.addEventListener("click", press);
  return element;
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
