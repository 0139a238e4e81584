// Fetches a result through the gated delivery, and confirms each fetch with a receipt.

import { createRandomId, encodePath, sendRequest } from "../core/http.js";

const ATTEMPT_COUNT = 3;

async function fetchOnce(token, runId, consume) {
  const fetchId = createRandomId();
  const controller = new AbortController();
  try {
    const options = { query: { fetch_id: fetchId, wait_seconds: 10 }, signal: controller.signal };
    return await consume(
      await sendRequest(token, "GET", encodePath`runs/${runId}/result`, options),
    );
  } finally {
    // A receipt states that no more bytes can arrive, so an unfinished transfer is closed first.
    controller.abort();
    // Without a receipt the delivery stays open, and a revocation resets its connection instead.
    await sendRequest(token, "POST", `fetches/${fetchId}/receipt`).catch(console.warn);
  }
}

/**
 * Return `consume(response)`. A broken transfer starts again from the first byte: a revocation
 * only resets the connection, and the next request then receives the refusal.
 */
export async function fetchResult(token, runId, consume) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await fetchOnce(token, runId, consume);
    } catch (error) {
      if (!error.isRetryable || attempt === ATTEMPT_COUNT) throw error;
      await new Promise((resolve) => setTimeout(resolve, 200 * attempt));
    }
  }
}
