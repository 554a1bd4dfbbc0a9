// Which queries this browser shows on its overview.

import { byName } from "../format.js";
import { store } from "../store.js";

const PINS = "tiertrack.pins";
const DEFAULT_COUNT = 3;

/** Those with alarms, and those with the shortest names, which tend to be the broadest. */
function suggested() {
  const rank = (name) => name.length - (store.texts.get(name)?.alarm ? 1000 : 0);
  return store.queryNames().sort((a, b) => rank(a) - rank(b) || byName(a, b)).slice(0, DEFAULT_COUNT);
}

/** The first suggestion is kept, so that a screen on a wall changes only when someone there changes it. */
function names() {
  if (localStorage.getItem(PINS) === null && store.hasTexts && store.queryNames().length > 0) {
    localStorage.setItem(PINS, JSON.stringify(suggested()));
  }
  return JSON.parse(localStorage.getItem(PINS)) ?? [];
}

export const pins = {
  names,
  has: (name) => names().includes(name),
  missing: () => names().filter((name) => !store.queryNames().includes(name)),
  answers: () => names().flatMap((name) => store.answers.get(name) ?? []),
  toggle(name) {
    const others = names().filter((other) => other !== name);
    localStorage.setItem(PINS, JSON.stringify(pins.has(name) ? others : [...others, name]));
  },
};
