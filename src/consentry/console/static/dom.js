// Builds the DOM. Strings become text nodes, so text from other members is never parsed as HTML.

// As in consentry.model.text: control characters, and overrides that could reorder what is shown.
const CONTROL_CHARACTERS = /[\x00-\x08\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]/g;

function escapeControlCharacters(text) {
  return text
    .replaceAll("\r\n", "\n")
    .replace(
      CONTROL_CHARACTERS,
      (match) => `\\u${match.charCodeAt(0).toString(16).padStart(4, "0")}`,
    );
}

/** Replace the children of `element`. Arrays are flattened; null and false are skipped. */
export function setChildren(element, ...children) {
  element.replaceChildren(
    ...children
      .flat(Infinity)
      .filter((child) => child != null && child !== false)
      .map((child) => (child instanceof Node ? child : escapeControlCharacters(String(child)))),
  );
  return element;
}

/** `selector` is "tag.class.class". A plain object as the first argument sets DOM properties. */
export function createElement(selector, ...children) {
  const [tag, ...classNames] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classNames);
  if (children[0]?.constructor === Object) Object.assign(element, children.shift());
  return setChildren(element, children);
}

export function saveFile(name, parts, type) {
  const url = URL.createObjectURL(new Blob(parts, { type }));
  createElement("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}
