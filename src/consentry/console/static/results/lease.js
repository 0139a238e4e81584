// The lease of a download. Outside it, bytes may have left a proxy after a revocation.

import { createTransferError, encodePath, sendRequest } from "../core/http.js";

// Before the first renewal, which a short download never needs, and after a failed one
const RENEWAL_DELAY_MILLISECONDS = 100;
const RENEWAL_TIMEOUT_MILLISECONDS = 10_000;
const RENEWAL_ATTEMPT_COUNT = 4;

/** Return a function that returns the seconds since this call. */
export function startTimer() {
  // The first clock can stop during suspend, and the second can be set back.
  const [monotonicStart, wallStart] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - monotonicStart, Date.now() - wallStart) / 1000;
}

function delayRenewal() {
  return new Promise((resolve) => setTimeout(resolve, RENEWAL_DELAY_MILLISECONDS));
}

/**
 * Return a copy of `response` whose body passes bytes only during its lease. `getElapsedSeconds`
 * counts from before the request. The end of the lease aborts `controller`, and the reverse.
 */
export function enforceLease({ body, headers }, getElapsedSeconds, controller) {
  const { signal } = controller;
  const [leaseId, firstSeconds] = ["Consentry-Lease-Id", "Consentry-Lease-Seconds"].map((name) => {
    if (headers.has(name)) return headers.get(name);
    throw new Error(`The response lacks the header ${name}. A proxy must forward it.`);
  });
  let isValid = () => getElapsedSeconds() < Number(firstSeconds);
  let notifyReader = () => {};
  let output;
  let chunkCount = 0;
  // Reading continues without a valid lease, since the renewal may be queued behind these bytes.
  const unacceptedChunks = [];

  function acceptChunks() {
    if (signal.aborted || !isValid()) return false;
    for (const chunk of unacceptedChunks.splice(0)) output.enqueue(chunk);
    return true;
  }

  async function renewLease() {
    const getAgeSeconds = startTimer();
    const response = await sendRequest(null, "POST", encodePath`leases/${leaseId}/renewal`, {
      query: { pause: !isValid() },
      signal: AbortSignal.timeout(RENEWAL_TIMEOUT_MILLISECONDS),
    });
    const grant = await response.json();
    isValid = () => getAgeSeconds() < grant.lease_seconds;
    if (!isValid()) throw new Error("The lease arrived after it had expired.");
  }

  /** Keep one renewal pending, which the node fails as soon as it stops the download. */
  async function runRenewals() {
    await delayRenewal();
    for (let failureCount = 0; failureCount < RENEWAL_ATTEMPT_COUNT && !signal.aborted;) {
      const earlierChunkCount = chunkCount;
      try {
        await renewLease();
        failureCount = 0;
        acceptChunks();
        notifyReader();
      } catch (error) {
        if (error.code === "not_found") break;
        failureCount = chunkCount === earlierChunkCount ? failureCount + 1 : 0;
        await delayRenewal();
      }
    }
    controller.abort();
    notifyReader();
  }

  runRenewals();
  const gate = new TransformStream({
    start(streamController) {
      output = streamController;
    },
    transform(chunk) {
      chunkCount++;
      unacceptedChunks.push(chunk);
      acceptChunks();
    },
    async flush() {
      while (!acceptChunks()) {
        if (signal.aborted) throw createTransferError();
        await new Promise((resolve) => (notifyReader = resolve));
      }
    },
  });
  return new Response(body.pipeThrough(gate), { headers });
}
