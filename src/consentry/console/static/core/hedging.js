// Repeats an unanswered operation, since the page's origin may be a load balancer with a paused node.

const DELAY_SECONDS = 1.5; // It doubles with each copy. A run's status waits 1 s at the node.
const COPY_COUNT_MAX = 4; // A browser opens six connections to an origin.
const PROBE_TIMEOUT_SECONDS = 1.5; // The node probes its peers for 0.5 s.

let pendingProbe = null; // Concurrent operations share it.
let isProbeUnanswered = false;

/** Return whether a node answers through a proxy while another one of its member does not. */
async function probeMember(token) {
  const followsUnansweredProbe = isProbeUnanswered;
  isProbeUnanswered = false;
  try {
    const response = await fetch("/v1/health?probe_member=true", {
      cache: "no-store",
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(1000 * PROBE_TIMEOUT_SECONDS),
    });
    const { node, url, peers } = await response.json();
    if (new URL(url).origin === location.origin) return false; // A copy would reach the same node.
    const own = peers.find((peer) => node.startsWith(`${peer.member}/`));
    return own.node_count > 1 && (own.suspected_nodes.length > 0 || followsUnansweredProbe);
  } catch (error) {
    isProbeUnanswered = error.name === "TimeoutError";
    return false;
  } finally {
    pendingProbe = null;
  }
}

/**
 * Return the outcome of the first `startCopy(signal)`, or an earlier answer to a further copy. The
 * signals of the other copies then abort. With `token`, a copy starts only if a node is silent.
 */
export function runHedged(startCopy, token) {
  const { promise, resolve, reject } = Promise.withResolvers();
  const controllers = [];
  let isSettled = false;
  let timer;

  function settle(controller, callback, value) {
    if (isSettled) return;
    isSettled = true;
    clearTimeout(timer);
    for (const other of controllers) if (other !== controller) other.abort();
    callback(value);
  }

  async function checkMember() {
    const hasSilentNode = !token || (await (pendingProbe ??= probeMember(token)));
    if (isSettled) return;
    if (hasSilentNode) addCopy();
    else timer = setTimeout(checkMember, isProbeUnanswered ? 0 : 1000 * DELAY_SECONDS);
  }

  function addCopy() {
    const controller = new AbortController();
    const index = controllers.push(controller) - 1;
    startCopy(controller.signal).then(
      (value) => settle(controller, resolve, value),
      (error) => {
        // These errors do not say whether the first copy takes effect.
        const isInconclusive = error.isRetryable || error.code === "unauthenticated";
        if (index === 0 || !isInconclusive) settle(controller, reject, error);
      },
    );
    if (controllers.length < COPY_COUNT_MAX)
      timer = setTimeout(checkMember, 1000 * DELAY_SECONDS * 2 ** index);
  }

  addCopy();
  return promise;
}
