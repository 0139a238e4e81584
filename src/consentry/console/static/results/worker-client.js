// The page's handle on a result worker.

import { runHedged } from "../core/hedging.js";
import { ApiError, createTransferError, watchNode } from "../core/http.js";
import { getToken } from "../core/session.js";

const WORKER_URL = "/console/results/worker.js";
let replacementCount = 0;
// A terminated worker's unanswered request blocks later requests for the same URL.
const getWorkerUrl = () => `${WORKER_URL}${replacementCount ? `?copy=${replacementCount}` : ""}`;
// The only Trusted Types policy that the Content-Security-Policy allows. It ignores its input.
const policy = globalThis.trustedTypes?.createPolicy("result-worker", {
  createScriptURL: getWorkerUrl,
});

export class ResultWorker {
  #isTerminated = false;
  #worker = null;
  #failure = Promise.withResolvers();
  #loading = runHedged(() => this.#loadWorker(), getToken());

  /** Replace the worker, since a second one would wait for the same requests for scripts. */
  #loadWorker() {
    if (this.#worker) replacementCount++;
    this.#worker?.terminate();
    return new Promise((resolve) => {
      if (this.#isTerminated) return resolve();
      this.#worker = new Worker(policy?.createScriptURL("") ?? getWorkerUrl(), { type: "module" });
      this.#worker.onmessage = resolve;
      this.#worker.onerror = () => resolve(this.#failure.resolve()); // Its script did not load
    });
  }

  /** Call an operation of worker.js, and return its result. */
  async call(operation, ...args) {
    const { port1, port2 } = new MessageChannel();
    const reply = new Promise((resolve) => (port1.onmessage = (event) => resolve(event.data)));
    await watchNode(this.#loading);
    this.#worker.postMessage({ operation, args }, [port2]);
    const failure = this.#failure.promise.then(() => Promise.reject(createTransferError()));
    const { value, error } = await watchNode(Promise.race([reply, failure]));
    port1.close();
    if (error) throw new ApiError(error);
    return value;
  }

  terminate() {
    this.#isTerminated = true;
    this.#worker.terminate();
  }
}
