// The page's handle on a result worker.

import { ApiError, createTransferError, watchNode } from "../core/http.js";

const WORKER_URL = "/console/results/worker.js";
// The only Trusted Types policy that the Content-Security-Policy allows. It ignores its input.
const policy = globalThis.trustedTypes?.createPolicy("result-worker", {
  createScriptURL: () => WORKER_URL,
});

export class ResultWorker {
  #worker = new Worker(policy?.createScriptURL("") ?? WORKER_URL, { type: "module" });
  #failure = new Promise((_, reject) => {
    this.#worker.onerror = () => reject(createTransferError()); // Its script did not load
  });

  /** Call an operation of worker.js, and return its result. */
  async call(operation, ...args) {
    const { port1, port2 } = new MessageChannel();
    const reply = new Promise((resolve) => (port1.onmessage = (event) => resolve(event.data)));
    this.#worker.postMessage({ operation, args }, [port2]);
    const { value, error } = await watchNode(Promise.race([reply, this.#failure]));
    port1.close();
    if (error) throw new ApiError(error);
    return value;
  }

  terminate() {
    this.#worker.terminate();
  }
}
