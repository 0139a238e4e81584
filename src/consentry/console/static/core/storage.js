// Values of the signed-in user that outlast a navigation and a reload, until the tab closes.

import { session } from "./session.js";

const getStorageKey = (name) => `${name}/${session.name}`;

/** Return null if no value is stored. */
export function loadValue(name) {
  return JSON.parse(sessionStorage.getItem(getStorageKey(name)));
}

export function storeValue(name, value) {
  if (!session.name) return; // A page can finish rendering between the sign-out and the unload.
  sessionStorage.setItem(getStorageKey(name), JSON.stringify(value));
}
