// Writing notes on excursions. Saving a note twice is the same as saving it once, so one that got no answer is sent again
// until it does, from whichever view is on show.

import { NO_ANSWER, Refusal, request } from "../api.js";
import { Drafts } from "../drafts.js";
import { clock, duration, moment } from "../format.js";
import { link, pollExcursions } from "../live.js";
import { store } from "../store.js";
import { html, useEffect, useRef } from "../vendor/htm-preact.js";

/**
 * @typedef {object} Draft
 * @property {string[]} ids They are fixed first, so that no excursion which arrives meanwhile is acknowledged unseen.
 * @property {string} subject
 * @property {string} note
 * @property {string[]} [said] The words of its author's earlier notes.
 * @property {boolean} [isQueued] Its author has pressed Save, and the root has not yet answered.
 * @property {number} [seenAt] When the list was current that they then had before them.
 * @property {string} [problem]
 */

/** By the excursion's id, or for a whole list by its name. @type {Drafts<Draft>} */
export const noteDrafts = new Drafts("note");
/** The keys of those that are on their way. @type {Set<string>} */
const sending = new Set();

/** As the roots have it. */
const LONGEST_NOTE = 1000;
/** The form that was last used, until the keyboard has been given somewhere else to be. @type {{key: string, id: string} | null} */
let used = null;

/** @typedef {{by: string, at: number, note: string}} Note */

/** One that may be another customer's has no name. @param {Note} note */
export const author = ({ by }) => by || "someone else";

/** @type {(key: string, ids: string[], subject: string, earlier?: Note[]) => void} */
export function beginNote(key, ids, subject, earlier = []) {
  const caller = /** @type {{name: string} | null} */ (store.caller);
  const said = earlier.filter(({ by }) => by === caller?.name).map(({ note }) => note);
  noteDrafts.set(key, { ids, subject, said, note: "" });
}

/**
 * When the excursions were last fetched, by the clock of the node that gave them. A note may reach that long afterwards,
 * and must stop no page that has fallen due meanwhile.
 * @returns {number | undefined}
 */
function listedAsOf() {
  const time = (store.time ?? Number.NaN) + link.excursionsAt - link.currentAt;
  return Number.isFinite(time) ? Math.round(time) : undefined;
}

export async function sendNotes() {
  const due = noteDrafts.entries().filter(([key, draft]) => draft.isQueued && !sending.has(key));
  await Promise.all(due.map(([key, draft]) => send(key, draft)));
}

/** @type {(key: string, draft: Draft) => Promise<void>} */
async function send(key, draft) {
  /** @type {Draft | null} */
  let left = null;
  sending.add(key);
  try {
    await request("excursions/acknowledge", { method: "POST", body: { ids: draft.ids, note: draft.note, seen_at: draft.seenAt } });
    store.notesSaved += 1;
    // So that its row does not ask for a note again. If this fails, the list says that it is not current.
    await pollExcursions().catch(() => {});
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    left = { ...draft, isQueued: error.status === 0 || error.status >= 500, problem: error.message };
  } finally {
    sending.delete(key);
  }
  // Its author may have typed on meanwhile.
  if (noteDrafts.get(key)?.note === draft.note) noteDrafts.set(key, left);
}

/** Call after each redraw. A form takes the focus with it as it goes, and its row may have moved to another list. */
export function returnFocus() {
  if (used === null || noteDrafts.get(used.key) !== null) return;
  const places = [`[data-excursion="${CSS.escape(used.id)}"] button`, ".excursion a", "main a"];
  const place = places.map((selector) => document.querySelector(selector)).find((it) => it !== null);
  if (document.activeElement === document.body && place instanceof HTMLElement) place.focus({ preventScroll: true });
  used = null;
}

/** @param {string} note */
function flawOf(note) {
  if (note.trim() === "") return "write what was found, and what was done";
  return [...note].length > LONGEST_NOTE ? `write up to ${LONGEST_NOTE} characters, where this has ${[...note].length}` : null;
}

/** One sentence for each note that was saved and has not arrived. */
export function unsentNotes() {
  const stuck = noteDrafts.entries().filter(([, it]) => it.isQueued && (it.problem || !link.isLive()));
  return stuck.map(
    ([, { subject, problem = NO_ANSWER }]) =>
      `Your note for ${subject} is not saved yet: ${problem}. This browser keeps it, and will go on trying.`,
  );
}

/** @param {{of: string}} props */
export function NoteForm({ of }) {
  const draft = noteDrafts.get(of);
  /** @type {{current?: HTMLInputElement}} */
  const input = useRef();
  // A form that moves with its row must not take the keys from another field.
  useEffect(() => {
    if (document.activeElement?.tagName !== "INPUT") input.current?.focus({ preventScroll: true });
  }, []);
  if (draft === null) return null;
  const { ids, subject, said, note, isQueued, problem } = draft;
  /** @param {{target: HTMLInputElement}} event */
  const type = ({ target }) => noteDrafts.set(of, { ids, subject, said, note: target.value });
  /** @param {Event} event */
  const submit = (event) => {
    event.preventDefault();
    const flaw = flawOf(note);
    if (flaw !== null) return noteDrafts.set(of, { ...draft, problem: flaw });
    used = { key: of, id: ids[0] };
    // The same words would be taken for the earlier note, sent again.
    const words = said?.includes(note) ? `${note} (again at ${clock(store.time)} UTC)` : note;
    noteDrafts.set(of, { ids, subject, said, note: words, isQueued: true, seenAt: listedAsOf() });
    sendNotes();
  };
  const cancel = () => {
    used = { key: of, id: ids[0] };
    noteDrafts.set(of, null);
  };
  return html`
    <form class="controls answer" onSubmit=${submit}>
      <input name="note" required placeholder="What was found, and what was done?" aria-label="Note" autocomplete="off"
        ref=${input} value=${note} onInput=${type} />
      <button class="primary" disabled=${isQueued}>${isQueued ? "Saving…" : "Save"}${ids.length > 1 && ` for ${ids.length}`}</button>
      <button type="button" onClick=${cancel}>Cancel</button>
      ${problem && !isQueued && html`<p class="problem" role="alert">Not saved: ${problem}.</p>`}
    </form>
  `;
}

/** @param {{notes: Note[]}} props Oldest first. */
export function Notes({ notes }) {
  if (notes.length === 0) return null;
  const lines = notes.map(
    ({ by, at, note }) => html`
      <li><b>${author({ by, at, note })}</b> <small title="${moment(at)} UTC">${duration((store.time ?? at) - at)} ago</small> <span>${note}</span></li>
    `,
  );
  return html`<ol class="notes">${lines}</ol>`;
}
