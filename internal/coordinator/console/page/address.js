// The address says all that is shown, as #VIEW/DETAIL?NAME=VALUE, so a link, a reload and Back keep it.

/** A mangled detail is taken as none. */
export function address() {
  const [path = "", ...rest] = location.hash.slice(1).split("?");
  const [name = "", detail = ""] = path.split("/");
  const query = new URLSearchParams(rest.join("?"));
  try {
    return { name, detail: decodeURIComponent(detail), query };
  } catch {
    return { name, detail: "", query };
  }
}

/**
 * @param {string} name
 * @param {string} detail
 * @param {Iterable<[string, string]>} values Empty ones are left out.
 */
export function hashOf(name, detail, values) {
  const query = new URLSearchParams([...values].filter(([, value]) => value)).toString();
  return `#${name}${detail && `/${encodeURIComponent(detail)}`}${query && `?${query}`}`;
}

/**
 * Changes one value in the address, without a new step in the history.
 * @param {string} key
 * @param {string} value
 */
export function remember(key, value) {
  const { name, detail, query } = address();
  query.set(key, value);
  history.replaceState(history.state, "", hashOf(name, detail, query));
}

/**
 * What the console has noted in this step of the history, if it has shown it.
 * @param {{ state: { user: string, step: string } | null }} of
 */
function noted(of = history) {
  return of.state;
}

/** Marks this step of the history as belonging to whoever is signed in, and returns its id. */
export function claimStep() {
  const [user, step] = [sessionStorage.getItem("user") ?? crypto.randomUUID(), noted()?.step ?? crypto.randomUUID()];
  sessionStorage.setItem("user", user);
  history.replaceState({ user, step }, "");
  return step;
}

/** Lets this step's address outlast a sign-out. */
export function releaseStep() {
  history.replaceState(null, "");
}

/** Empties the address of a step that belongs to an earlier sign-in, since its search may name a subject. */
export function forgetOthersStep() {
  if (noted() && noted()?.user !== sessionStorage.getItem("user")) history.replaceState(null, "", location.pathname);
}

/**
 * How many rows of a list the address asks for.
 * @param {number} least
 */
export function rowsWanted(least) {
  return Math.max(least, parseInt(address().query.get("rows") ?? "") || 0);
}
