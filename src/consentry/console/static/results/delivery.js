// Fetches a result through the gated delivery, and confirms each fetch with a receipt.

import { createRandomId, createTransferError, encodePath, sendRequest } from "../core/http.js";
import { enforceLease, startTimer } from "./lease.js";

const ATTEMPT_COUNT = 3;

async function fetchOnce(token, runId, consume) {
  const fetchId = createRandomId();
  const controller = new AbortController();
  try {
    const query = { fetch_id: fetchId, wait_seconds: 10, lease: true };
    const options = { query, signal: controller.signal };
    const getElapsedSeconds = startTimer();
    const response = await sendRequest(token, "GET", encodePath`runs/${runId}/result`, options);
    return await consume(enforceLease(response, getElapsedSeconds, controller));
  } catch (error) {
    throw error.name === "AbortError" ? createTransferError() : error; // The lease has ended.
  } finally {
    // A receipt states that no more bytes are accepted, so the transfer and its lease end first.
    controller.abort();
    // Without a receipt, a revocation waits until the lease has expired.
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
