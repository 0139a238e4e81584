// Fetches a result through the gated delivery, and confirms each fetch with a receipt.

import { runHedged } from "../core/hedging.js";
import {
  createRandomId,
  createTransferError,
  encodePath,
  sendRequest,
  sendSingleRequest,
} from "../core/http.js";
import { enforceLease, startTimer } from "./lease.js";

const ATTEMPT_COUNT = 3;

async function fetchOnce(token, runId, consume) {
  const fetchIds = [];
  const controller = new AbortController();
  // Each copy is a fetch with its own id and lease.
  async function openCopy(copySignal) {
    fetchIds.push(createRandomId());
    const query = { fetch_id: fetchIds.at(-1), wait_seconds: 10, lease: true };
    const options = { query, signal: AbortSignal.any([controller.signal, copySignal]) };
    const path = encodePath`runs/${runId}/result`;
    const getElapsedSeconds = startTimer();
    return { getElapsedSeconds, response: await sendSingleRequest(token, "GET", path, options) };
  }
  try {
    const { response, getElapsedSeconds } = await runHedged(openCopy, token);
    return await consume(enforceLease(response, getElapsedSeconds, controller));
  } catch (error) {
    throw error.name === "AbortError" ? createTransferError() : error; // The lease has ended.
  } finally {
    // A receipt states that no more bytes are accepted, so the transfer and its lease end first.
    controller.abort();
    // Without a receipt, a revocation waits until the lease has expired.
    const sendReceipt = (id) => sendRequest(token, "POST", `fetches/${id}/receipt`);
    await Promise.all(fetchIds.map((id) => sendReceipt(id).catch(console.warn)));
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
