// Which queries this browser shows on its overview.

import { byName } from "../format.js";
import { store } from "../store.js";

const DEFAULT_COUNT = 3;

/** A query's name may be that of a customer, so tokens share pins only if they see the same. */
const item = () => `tiertrack.pins${store.seesAll ? "" : `/${JSON.stringify(store.caller.only)}`}`;

/** Those with alarms, and those with the shortest names, which tend to be the broadest. */
function suggested() {
  const rank = (name) => name.length - (store.texts.get(name)?.alarm ? 1000 : 0);
  return store.queryNames().sort((a, b) => rank(a) - rank(b) || byName(a, b)).slice(0, DEFAULT_COUNT);
}

/** The first suggestion is kept, so that a screen on a wall changes only when someone there changes it. */
function names() {
  if (store.caller === null) return [];
  if (localStorage.getItem(item()) === null && store.hasTexts && store.queryNames().length > 0) {
    localStorage.setItem(item(), JSON.stringify(suggested()));
  }
  return JSON.parse(localStorage.getItem(item())) ?? [];
}

export const pins = {
  names,
  has: (name) => names().includes(name),
  missing: () => names().filter((name) => !store.queryNames().includes(name)),
  answers: () => names().flatMap((name) => store.answers.get(name) ?? []),
  toggle(name) {
    const others = names().filter((other) => other !== name);
    localStorage.setItem(item(), JSON.stringify(pins.has(name) ? others : [...others, name]));
  },
};
