// Requests to the node that served this page.

const TOKEN_KEY = "consentry.token";
const SINGLE_SIGN_ON_KEY = "consentry.single_sign_on";
const RETRY_DELAYS_MILLISECONDS = [200, 500, 1000, 2000];

export const session = {
  member: "",
  user: "",
  roles: [],
  hasRole: (...roles) => roles.some((role) => session.roles.includes(role)),
  getToken: () => sessionStorage.getItem(TOKEN_KEY),
  setToken: (token) => sessionStorage.setItem(TOKEN_KEY, token),
  isSingleSignOn: () => sessionStorage.getItem(SINGLE_SIGN_ON_KEY) === "true",
  setSingleSignOn: (isEnabled) => sessionStorage.setItem(SINGLE_SIGN_ON_KEY, isEnabled),
};

/** `info` is the API's error object: code, message, and for a refusal reason and member. */
export class ApiError extends Error {
  constructor(info) {
    super(info.message);
    this.info = info;
  }

  get isRetryable() {
    return ["unavailable", "overloaded"].includes(this.info.code);
  }
}

export function createId() {
  return crypto.randomUUID().replaceAll("-", "");
}

/** A template tag that encodes each value as one path segment. */
export function path(strings, ...values) {
  return String.raw(strings, ...values.map(encodeURIComponent));
}

export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** Send one request and return its successful response. A string `body` is sent as is. */
export async function openResponse(method, url, { query = {}, body, signal } = {}) {
  const parameters = Object.entries(query).filter(([, value]) => value != null && value !== "");
  const headers = session.getToken() ? { Authorization: `Bearer ${session.getToken()}` } : {};
  const target = new URL(`/v1${url}`, location.origin);
  target.search = new URLSearchParams(parameters);
  let response;
  try {
    response = await fetch(target, {
      method,
      headers,
      signal,
      body: typeof body === "object" ? JSON.stringify(body) : body,
    });
  } catch (error) {
    if (signal?.aborted) throw error;
    throw new ApiError({
      code: "unavailable",
      message: "This node does not answer. Try again, or open the console at another node.",
    });
  }
  if (response.ok) return response;
  const error = new ApiError((await response.json()).error);
  if (response.status === 401) dispatchEvent(new CustomEvent("unauthenticated", { detail: error }));
  throw error;
}

/** Send an idempotent request, with retries, and return its JSON. */
export async function request(method, url, options) {
  for (let attempt = 0; ; attempt++) {
    try {
      const response = await openResponse(method, url, options);
      return response.status === 204 ? null : await response.json();
    } catch (error) {
      if (!error.isRetryable || attempt === RETRY_DELAYS_MILLISECONDS.length) throw error;
      await sleep(RETRY_DELAYS_MILLISECONDS[attempt]);
    }
  }
}
