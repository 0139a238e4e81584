// Requests to the node that served the page. The result worker imports this module too.

import { runHedged } from "./hedging.js";

const PROBE_INTERVAL_SECONDS = 15;
const READ_ONLY_POST_PATHS = ["explanations", "draft-forms", "policy/preview"];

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

/** Return the successful `Response`, or throw `ApiError`. A `body` that is no text or file becomes JSON. */
export function sendRequest(token, method, path, { signal, ...options } = {}) {
  const requestId = createRandomId(); // All requests with this id have one outcome.
  const sendCopy = (copySignal) =>
    sendSingleRequest(token, method, path, {
      ...options,
      requestId,
      signal: AbortSignal.any([signal, copySignal].filter(Boolean)),
    });
  // A copy of an upload would share its link.
  return options.body instanceof Blob ? sendCopy() : runHedged(sendCopy, token);
}

/** Like `sendRequest`, without hedging. */
export async function sendSingleRequest(token, method, path, options) {
  const { query = {}, body, signal, requestId } = options;
  // A browser sends a request again by itself if its connection closes without a response.
  const headers = method === "GET" ? {} : { "Consentry-Request-Id": requestId };
  if (token) headers.Authorization = `Bearer ${token}`;
  const request = new Request(`/v1/${path}${encodeQuery(query)}`, {
    method,
    signal,
    headers,
    cache: "no-store", // Otherwise a copy waits for the cache entry of the first request.
    body: typeof body === "object" && !(body instanceof Blob) ? JSON.stringify(body) : body,
  });
  try {
    const response = await fetch(request).catch(throwTransferError);
    // A proxy reports the failure of its connection to the node in HTML.
    if (!response.ok) throw new ApiError((await response.json().catch(throwTransferError)).error);
    return response;
  } catch (error) {
    error.isOutcomeUnknown =
      method !== "GET" &&
      !READ_ONLY_POST_PATHS.includes(path) &&
      ["unavailable", "unreachable", "internal"].includes(error.code);
    throw error;
  }
}

/** Return the value of `promise`, which may take any time, unless the node stops answering. */
export async function watchNode(promise) {
  let timer;
  const failure = new Promise((_, reject) => {
    timer = setInterval(() => {
      const signal = AbortSignal.timeout(1000 * PROBE_INTERVAL_SECONDS);
      sendRequest(null, "GET", "health/live", { signal }).catch(reject);
    }, 1000 * PROBE_INTERVAL_SECONDS);
  });
  return Promise.race([promise, failure]).finally(() => clearInterval(timer));
}

export function throwTransferError(error) {
  if (error.name === "AbortError") throw error;
  throw createTransferError();
}

export function createTransferError() {
  const message = "The node did not answer, or the connection broke.";
  return new ApiError({ code: "unreachable", message });
}
