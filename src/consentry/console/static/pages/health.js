import { createActionButton } from "../components/forms.js";
import { createNotice } from "../components/notices.js";
import { createUpgradeCard } from "../components/upgrade.js";
import {
  createBadge,
  createCard,
  createPageHeader,
  createStatistics,
  createSubtext,
  createTime,
} from "../components/widgets.js";
import { tags } from "../core/dom.js";
import { formatBytes } from "../core/format.js";
import { createLiveView } from "../core/polling.js";
import { callApi, session } from "../core/session.js";

const { div, li, span, strong, ul } = tags;

function createMemberTile({ member, node_count: nodeCount, suspected_nodes: suspectedNodes }) {
  const tone =
    suspectedNodes.length === 0
      ? "success"
      : 2 * suspectedNodes.length < nodeCount
        ? "warning"
        : "danger";
  const indicators = Array.from({ length: nodeCount }, (_, index) =>
    span({ class: `indicator ${suspectedNodes.includes(index) ? "danger" : "success"}` }, index),
  );
  return li(
    { class: tone },
    strong(member === session.member ? `${member} (ours)` : member),
    div({ class: "row", "aria-hidden": "true" }, indicators),
    createSubtext(
      suspectedNodes.length
        ? `No answer from node ${suspectedNodes.join(", ")}`
        : "No node suspected",
    ),
  );
}

function renderHealth(health) {
  const nodeCount = health.peers.reduce((sum, peer) => sum + peer.node_count, 0);
  const suspectedCount = health.peers.reduce((sum, peer) => sum + peer.suspected_nodes.length, 0);
  const getRank = (peer) =>
    peer.member === session.member ? Infinity : peer.suspected_nodes.length;
  return [
    health.state !== "ready" &&
      createNotice("danger", `Node ${health.node} is not ready`, health.message),
    createStatistics({
      [`Node ${health.node}`]: createBadge(health.state),
      "Suspected nodes": `${suspectedCount} of ${nodeCount}`,
      "Free disk": health.freeDisk,
      "Certificate expires": createTime(health.certificate_expires_at),
      "Key created": health.key_created_at ? createTime(health.key_created_at) : "Before 0.6.0",
    }),
    createCard(
      "Members",
      createSubtext(
        "A node suspects only the nodes that it has called. Probing calls all of them.",
      ),
      ul(
        { class: "tiles" },
        health.peers
          .toSorted((first, second) => getRank(second) - getRank(first))
          .map(createMemberTile),
      ),
    ),
  ];
}

export async function renderPage({ signal }) {
  async function loadHealth() {
    // Rounded here, so that a few written bytes do not count as a change of the view.
    const { disk_free_bytes: freeBytes, ...health } = await callApi("GET", "health", { signal });
    return { ...health, freeDisk: formatBytes(freeBytes) };
  }
  const view = await createLiveView({
    load: loadHealth,
    render: renderHealth,
    getDelaySeconds: () => 2,
    signal,
  });
  const probePeers = () =>
    callApi("GET", "health", { query: { probe_peers: true }, signal }).then(view.refresh);
  return [
    createPageHeader(
      "Health",
      "This node, and the alliance as this node sees it.",
      createActionButton("Probe all nodes", probePeers),
    ),
    view,
    createUpgradeCard(signal),
  ];
}
