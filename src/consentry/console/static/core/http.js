// Requests to the node that served the page. The result worker imports this module too.

export class ApiError extends Error {
  constructor(info) {
    super(info.message);
    this.code = info.code;
    this.reason = info.reason;
    this.member = info.member;
    this.isRecorded = info.recorded;
  }

  get isRetryable() {
    return ["unavailable", "overloaded", "unreachable", "run_pending"].includes(this.code);
  }
}

export function createRandomId() {
  return crypto.randomUUID().replaceAll("-", "");
}

/** Template tag that percent-encodes each interpolated value as one path segment. */
export function encodePath(strings, ...values) {
  return String.raw(strings, ...values.map(encodeURIComponent));
}

export function encodeQuery(query) {
  const entries = Object.entries(query).filter(([, value]) => value != null && value !== "");
  return entries.length ? `?${new URLSearchParams(entries)}` : "";
}

/** Return the successful `Response`, or throw `ApiError`. A `body` that is no string becomes JSON. */
export async function sendRequest(token, method, path, { query = {}, body, signal } = {}) {
  // A browser sends a request again by itself if its connection closes without a response.
  const headers = method === "GET" ? {} : { "Consentry-Request-Id": createRandomId() };
  if (token) headers.Authorization = `Bearer ${token}`;
  const request = new Request(`/v1/${path}${encodeQuery(query)}`, {
    method,
    signal,
    headers,
    body: typeof body === "object" ? JSON.stringify(body) : body,
  });
  const response = await fetch(request).catch(throwTransferError);
  if (!response.ok) throw new ApiError((await response.json()).error);
  return response;
}

export function throwTransferError(error) {
  if (error.name === "AbortError") throw error;
  throw createTransferError();
}

export function createTransferError() {
  const message = "The node did not answer, or the connection broke.";
  return new ApiError({ code: "unreachable", message });
}
