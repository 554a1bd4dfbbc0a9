// Calls to the root or depot that served the page, and the token that they carry.

const TOKEN = "tiertrack.token";
const TIMEOUT_MS = 30_000;

export const isDepot = "depot" in document.documentElement.dataset;
/** The address of the archive's reader, if the root has been given one. */
export const reader = document.documentElement.dataset.reader;
export const NO_ANSWER = `the ${isDepot ? "depot" : "root"} does not answer`;

/** A token that is pasted from a message may come with quotes, spaces, unseen characters or the name of its scheme. */
const bare = (pasted) => pasted.replace(/\p{Cf}/gu, "").replace(/^[\s'"`‘’“”„«»]*(Bearer\s+)?|[\s'"`‘’“”«»]+$/gi, "");

/** A depot needs only the end of a token, which is no good at the roots. */
const needed = (whole) => (isDepot ? whole.replace(/^[0-9a-f]{32}\.(?=depots-)/, "") : whole);

/** The page uses one token for as long as it is loaded, so that nothing which that one fetched is shown to the next. */
let first = null;

export const token = {
  get() {
    first ??= localStorage.getItem(TOKEN);
    return localStorage.getItem(TOKEN) === first ? first : null;
  },
  /** Someone has signed in with another, in this tab or any other. */
  isReplaced: () => token.get() !== localStorage.getItem(TOKEN),
  /** Tells one token from another of the same name, and is too short to give it away. */
  mark: () => [...(token.get() ?? "")].reduce((hash, it) => Math.imul(hash ^ it.charCodeAt(0), 16_777_619) >>> 0, 0).toString(36),
  set: (value) => localStorage.setItem(TOKEN, needed(bare(value))),
  forget: () => localStorage.removeItem(TOKEN),
};

/** Its `status` is 0 if no answer came. */
export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

function unanswered() {
  throw new Refusal(0, NO_ANSWER);
}

/**
 * The response to a request under /api/v1. Throws a Refusal unless it succeeded.
 * @param {string} path
 * @param {{method?: string, body?: object, headers?: object, signal?: AbortSignal, at?: string}} options
 */
export async function request(path, { method = "GET", body, headers, signal = AbortSignal.timeout(TIMEOUT_MS), at = "." } = {}) {
  // The browser would refuse to send it, in the same words as if the root were down.
  if (/[^ -~]/.test(token.get())) throw new Refusal(401, "that token has a character that no token has; copy it again");
  headers = { ...headers, authorization: `Bearer ${token.get()}`, "content-type": "application/json" };
  const options = { method, headers, signal, body: body instanceof ArrayBuffer ? body : body && JSON.stringify(body) };
  const response = await fetch(`${at}/api/v1/${path}`, options).catch(unanswered);
  if (response.ok) return response;
  const stated = await response.json().catch(() => ({}));
  throw new Refusal(response.status, stated.error ?? `HTTP ${response.status}`);
}

export async function get(path, parameters, stop) {
  const signal = stop && AbortSignal.any([stop, AbortSignal.timeout(TIMEOUT_MS)]);
  const response = await request(parameters ? `${path}?${new URLSearchParams(parameters)}` : path, { signal });
  return response.json().catch(unanswered);
}

/** The data of each server-sent event. `EventSource` cannot send a token, so this reads the body itself. */
export async function* events(path, signal) {
  const reader = (await request(path, { signal })).body.pipeThrough(new TextDecoderStream()).getReader();
  let line = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const [rest, ...starts] = chunk.value.split("\n");
    line += rest;
    for (const start of starts) {
      if (line.startsWith("data:")) yield JSON.parse(line.slice("data:".length));
      line = start;
    }
  }
}
