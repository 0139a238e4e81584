// Builds DOM nodes. A string always becomes a text node; nothing here parses markup.

// The set in model/text.py: controls except tab and line feed, and the bidirectional overrides,
// which could make a title or SQL read differently from what it is.
const CONTROL_CHARACTERS = /[\x00-\x08\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]/g;

export function escapeCharacter(character) {
  return `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`;
}

function createNodes(children) {
  return children
    .flat(Infinity)
    .filter((child) => child != null && child !== false)
    .map((child) =>
      child instanceof Node ? child : String(child).replace(CONTROL_CHARACTERS, escapeCharacter),
    );
}

/** Replace the children of `element`. Arrays are flattened; null, undefined and false are skipped. */
export function setChildren(element, ...children) {
  const fragment = document.createDocumentFragment();
  for (const node of createNodes(children)) fragment.append(node);
  element.replaceChildren(fragment);
  return element;
}

function createElement(tagName, ...children) {
  const element = document.createElement(tagName);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value != null && value !== false)
      element.setAttribute(name, value === true ? "" : value);
  }
  return setChildren(element, children);
}

/** `tags.p({class: "note"}, "text")` creates an element. The attributes are optional. */
export const tags = new Proxy({}, { get: (_, tagName) => createElement.bind(null, tagName) });

export function saveFile(blob, fileName) {
  const url = URL.createObjectURL(blob);
  tags.a({ href: url, download: fileName }).click();
  URL.revokeObjectURL(url);
}
